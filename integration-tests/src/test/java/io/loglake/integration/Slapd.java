package io.loglake.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.RDN;
import io.loglake.server.local.PortRange;
import io.loglake.testing.TestCertificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * An OpenLDAP server on loopback ports, with a self-signed certificate for 127.0.0.1. Like Active
 * Directory, it accepts a bind with a name and an empty password.
 */
final class Slapd implements AutoCloseable {
  private static final Path INSTALLATION = Programs.REPOSITORY_ROOT.resolve(".tools/slapd");
  private static final String SUFFIX = "dc=example,dc=com";
  private static final String MANAGER_DN = "cn=manager," + SUFFIX;
  private static final String PEOPLE_DN = "ou=people," + SUFFIX;
  private static final String GROUPS_DN = "ou=groups," + SUFFIX;

  private final PortRange ports = PortRange.reserve();
  private final Path directory;
  private Process process;

  Slapd(Path directory) throws IOException, LDAPException {
    this.directory = Files.createDirectories(directory);
    TestCertificates.createCertificate(
        "directory", getCertificateFile(), directory.resolve("key.pem").toString());
    Files.writeString(
        directory.resolve("slapd.conf"),
        """
        include "%1$s/etc/ldap/schema/core.schema"
        include "%1$s/etc/ldap/schema/cosine.schema"
        include "%1$s/etc/ldap/schema/inetorgperson.schema"
        modulepath "%1$s/usr/lib/ldap"
        moduleload back_mdb
        TLSCertificateFile "%2$s/certificate.pem"
        TLSCertificateKeyFile "%2$s/key.pem"
        allow bind_anon_dn
        database mdb
        directory "%2$s"
        suffix "%3$s"
        rootdn "%4$s"
        rootpw manager
        access to attrs=userPassword by * auth
        access to * by * read
        """
            .formatted(INSTALLATION, directory, SUFFIX, MANAGER_DN),
        UTF_8);
    startServer();
    try (LDAPConnection connection = connectAsManager()) {
      connection.add(SUFFIX, new Attribute("objectClass", "domain"));
      connection.add(PEOPLE_DN, new Attribute("objectClass", "organizationalUnit"));
      connection.add(GROUPS_DN, new Attribute("objectClass", "organizationalUnit"));
    }
  }

  void startServer() throws IOException {
    process =
        new ProcessBuilder(
                INSTALLATION.resolve("slapd").toString(),
                "-d",
                "stats",
                "-f",
                directory.resolve("slapd.conf").toString(),
                "-h",
                String.join(
                    " ",
                    getUrl("ldap", "127.0.0.1"),
                    getUrl("ldaps", "127.0.0.1"),
                    getUrl("ldap", "127.0.0.2"),
                    getUrl("ldaps", "127.0.0.2")))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("slapd.log").toFile())
            .start();
    await()
        .atMost(TestCluster.TIMEOUT)
        .failFast(() -> !process.isAlive())
        .ignoreExceptions()
        .untilAsserted(() -> connectAsManager().close());
  }

  void stopServer() {
    process.destroyForcibly().onExit().join();
  }

  void sendSignal(String signalName) {
    Programs.run(List.of("bash", "-c", "kill -%s %d".formatted(signalName, process.pid())), "")
        .requireSuccess();
  }

  String getUrl(String scheme, String host) {
    return "%s://%s:%d"
        .formatted(scheme, host, ports.getBasePort() + (scheme.equals("ldap") ? 0 : 1));
  }

  String getCertificateFile() {
    return directory.resolve("certificate.pem").toString();
  }

  /** Returns the settings of a node that uses this server over TLS. */
  Map<String, String> getSettings() {
    return Map.of(
        "auth.ldap_url",
        getUrl("ldaps", "127.0.0.1"),
        "auth.ldap_user_dn",
        "uid={user}," + PEOPLE_DN,
        "auth.ldap_group_base",
        GROUPS_DN,
        "auth.ldap_tls_ca_file",
        getCertificateFile());
  }

  /** Returns the operations since the last start. */
  String readLog() throws IOException {
    return Files.readString(directory.resolve("slapd.log"));
  }

  void addUser(String name, String password, String... groupNames) throws LDAPException {
    try (LDAPConnection connection = connectAsManager()) {
      connection.add(
          formatUserDn(name),
          new Attribute("objectClass", "inetOrgPerson"),
          new Attribute("cn", name),
          new Attribute("sn", name),
          new Attribute("userPassword", password));
    }
    for (String groupName : groupNames) {
      changeMembership(ModificationType.ADD, groupName, name);
    }
  }

  void deleteUser(String name) throws LDAPException {
    try (LDAPConnection connection = connectAsManager()) {
      connection.delete(formatUserDn(name));
    }
  }

  /** Creates the group if it is absent. */
  void changeMembership(ModificationType type, String groupName, String userName)
      throws LDAPException {
    String groupDn = new DN(new RDN("cn", groupName), new DN(GROUPS_DN)).toString();
    try (LDAPConnection connection = connectAsManager()) {
      if (connection.getEntry(groupDn) == null) {
        connection.add(
            groupDn,
            new Attribute("objectClass", "groupOfNames"),
            new Attribute("member", MANAGER_DN));
      }
      connection.modify(groupDn, new Modification(type, "member", formatUserDn(userName)));
    }
  }

  private static String formatUserDn(String name) throws LDAPException {
    return new DN(new RDN("uid", name), new DN(PEOPLE_DN)).toString();
  }

  private LDAPConnection connectAsManager() throws LDAPException {
    return new LDAPConnection("127.0.0.1", ports.getBasePort(), MANAGER_DN, "manager");
  }

  @Override
  public void close() {
    stopServer();
    ports.close();
  }
}
