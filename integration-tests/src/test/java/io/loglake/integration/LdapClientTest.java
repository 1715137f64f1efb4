package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.unboundid.ldap.sdk.LDAPException;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.server.auth.LdapClient;
import io.loglake.server.auth.LdapOptions;
import io.loglake.server.config.Configuration;
import io.loglake.testing.TestCertificates;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the LDAP client against OpenLDAP. */
final class LdapClientTest {
  @TempDir static Path directory;
  private static Slapd slapd;

  @BeforeAll
  static void startDirectory() throws IOException, LDAPException {
    slapd = new Slapd(directory);
    slapd.addUser("alice", "pässword", "analysts", "Sales (EU)");
  }

  @AfterAll
  static void stopDirectory() {
    slapd.close();
  }

  private static LdapOptions parseOptions(Map<String, String> overrides) {
    Map<String, String> values = new HashMap<>(slapd.getSettings());
    values.putAll(overrides);
    return LdapOptions.parse(Configuration.validate(values)).orElseThrow();
  }

  private static Optional<Set<String>> authenticateUser(
      Map<String, String> overrides, String userName, String password) {
    try (LdapClient client = new LdapClient(parseOptions(overrides))) {
      return client.authenticateUser(userName, password);
    }
  }

  private static void assertUnavailable(LdapClient client) {
    assertThatThrownBy(() -> client.authenticateUser("alice", "pässword"))
        .isInstanceOfSatisfying(
            LogLakeException.class,
            error -> assertThat(error.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  private static void assertUnavailable(Map<String, String> overrides) {
    try (LdapClient client = new LdapClient(parseOptions(overrides))) {
      assertUnavailable(client);
    }
  }

  @ParameterizedTest
  @CsvSource({"ldaps, true", "ldap, true", "ldap, false"})
  void returnsGroupsOnlyForTheRightPassword(String scheme, boolean usesTls) {
    Map<String, String> overrides =
        Map.of(
            "auth.ldap_url",
            slapd.getUrl(scheme, "127.0.0.1"),
            "auth.ldap_tls_ca_file",
            usesTls ? slapd.getCertificateFile() : "");

    assertThat(authenticateUser(overrides, "alice", "pässword"))
        .contains(Set.of("analysts", "Sales (EU)"));
    assertThat(authenticateUser(overrides, "alice", "password")).isEmpty();
    assertThat(authenticateUser(overrides, "alice", "")).isEmpty();
    assertThat(authenticateUser(overrides, "nobody", "pässword")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ldaps", "ldap"})
  void sendsNoPasswordToAnUntrustedCertificateOrAnotherHost(String scheme) throws IOException {
    String otherCertificate = directory.resolve("other.pem").toString();
    TestCertificates.createCertificate(
        "other", otherCertificate, directory.resolve("other.key").toString());
    String url = slapd.getUrl(scheme, "127.0.0.1");
    int logLength = slapd.readLog().length();

    assertUnavailable(Map.of("auth.ldap_url", url, "auth.ldap_tls_ca_file", otherCertificate));
    assertUnavailable(Map.of("auth.ldap_url", slapd.getUrl(scheme, "127.0.0.2")));
    assertUnavailable(Map.of("auth.ldap_url", slapd.getUrl(scheme, "localhost")));
    assertUnavailable(Map.of("auth.ldap_tls_ca_file", ""));

    assertThat(slapd.readLog().substring(logLength)).contains("ACCEPT").doesNotContain("BIND");
  }

  @ParameterizedTest
  @ValueSource(strings = {"*", "a*)(cn=*", "o'neil, j+r=\"<x>\";\\", "#1", "{user}", "jürgen"})
  void treatsNameAsText(String name) throws LDAPException {
    assertThat(authenticateUser(Map.of(), name, "pässword")).isEmpty();

    slapd.addUser(name, "secret", "special");

    assertThat(authenticateUser(Map.of(), name, "secret")).contains(Set.of("special"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"alice ", " alice", "ａlice", "\\61lice", "alice,ou=people"})
  void refusesAnotherSpellingOfAName(String name) {
    assertThat(authenticateUser(Map.of(), name, "pässword")).isEmpty();
  }

  @Test
  void failsIfTheGroupsCannotBeRead() {
    assertUnavailable(Map.of("auth.ldap_group_base", "ou=missing,dc=example,dc=com"));
    assertThat(authenticateUser(Map.of("auth.ldap_group_base", ""), "alice", "pässword"))
        .contains(Set.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"ldaps", "ldap"})
  void timesOutWhileTheDirectoryIsPausedAndRecovers(String scheme) {
    var overrides =
        Map.of("auth.ldap_url", slapd.getUrl(scheme, "127.0.0.1"), "auth.ldap_timeout", "2s");
    try (LdapClient client = new LdapClient(parseOptions(overrides));
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      slapd.sendSignal("STOP");
      try {
        IntStream.range(0, 100)
            .mapToObj(_ -> executor.submit(() -> assertUnavailable(client)))
            .toList()
            .forEach(Futures::await);
      } finally {
        slapd.sendSignal("CONT");
      }

      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .until(() -> client.authenticateUser("alice", "pässword").isPresent());
    }
  }

  @Test
  void requiresTlsToARemoteDirectory() {
    var overrides = Map.of("auth.ldap_url", "ldap://ldap.example.com", "auth.ldap_tls_ca_file", "");

    assertThat(parseOptions(overrides).tlsSocketFactory()).isNotNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "auth.ldap_url|http://127.0.0.1|auth.ldap_url",
        "auth.ldap_url|ldap://127.0.0.1/dc=example|auth.ldap_url",
        "auth.ldap_url|ldap://127.0.0.1:port|auth.ldap_url",
        "auth.ldap_user_dn|uid=alice,dc=example|auth.ldap_user_dn",
        "auth.ldap_user_dn|uid={user},example|auth.ldap_user_dn",
        "auth.ldap_group_base|groups|auth.ldap_group_base",
        "auth.ldap_tls_ca_file|missing.pem|auth.ldap_tls_ca_file",
        "node.bind_host|0.0.0.0|tls.certificate_file"
      })
  void refusesInvalidSetting(String key, String value, String expectedKey) {
    assertThatThrownBy(() -> parseOptions(Map.of(key, value)))
        .isInstanceOf(LogLakeException.class)
        .hasMessageContaining(expectedKey);
  }
}
