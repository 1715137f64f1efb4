package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.loglake.core.cluster.Role;
import io.loglake.rpc.TlsChecks;
import io.loglake.server.local.ClusterOptions;
import io.loglake.server.local.ClusterStatus;
import io.loglake.server.local.LaunchCustomizer;
import io.loglake.server.local.LocalCluster;
import io.loglake.testing.TestCertificates;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code cluster start} and {@code cluster restart} on nodes that are already running. */
class ClusterStartTest {
  private static final List<String> KAFKA_NODES = List.of("kafka-1", "kafka-2", "kafka-3");
  private static final ClusterOptions THREE_KAFKA_NODES =
      TestCluster.SMALL.withNodeCount(Role.KAFKA, 3);

  @Test
  void repeatedStartWaitsForTheNodesOfAnInterruptedOne() throws IOException, InterruptedException {
    try (TestCluster cluster = TestCluster.start(TestCluster.SMALL);
        HttpClient client = HttpClient.newHttpClient()) {
      LocalCluster nodes = cluster.getLocalCluster();
      nodes.stop();
      nodes.launchNodes(nodes.getNodeIds());
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () -> nodes.getNodeIds().stream().allMatch(id -> nodes.findProcess(id).isPresent()));

      for (ClusterStatus.NodeStatus node : nodes.start(ClusterOptions.DEFAULTS).nodes()) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(node.httpUrl() + "/ready")).build();
        assertThat(client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
            .as(node.id())
            .isEqualTo(200);
      }
    }
  }

  @Test
  void savesNothingUntilTheSecondBlobNodeOfTheLayoutHasStarted() throws SQLException {
    var isStartFailing = new AtomicBoolean(true);
    var customizer =
        new LaunchCustomizer() {
          @Override
          public List<String> getCommandPrefix(String nodeId) {
            return nodeId.equals("blob-2") && isStartFailing.get() ? List.of("false") : List.of();
          }
        };
    try (TestCluster cluster = TestCluster.start(TestCluster.SMALL, customizer)) {
      LocalCluster nodes = cluster.getLocalCluster();
      cluster.execute("CREATE TABLE events (id BIGINT) WITH (kafka_partitions = '1')");
      // A blob node declares the replica count of the layout with which it starts.
      nodes.stopNodes(List.of("blob-1"));
      assertThatThrownBy(() -> nodes.start(ClusterOptions.DEFAULTS.withNodeCount(Role.BLOB, 2)))
          .hasMessageContaining("blob-2 exited");
      nodes.killNodes(List.of("blob-1"));
      nodes.startNodes(List.of("blob-1"));

      cluster.produce("events", List.of("{\"id\":1}"));
      Path logFile = Path.of(cluster.getStatus().getNode("writer-1").logFile());
      String pathQuery = "SELECT path FROM system.files";
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  Files.readString(logFile).contains("requiredCount=2")
                      || !cluster.queryRows(pathQuery).isEmpty());
      assertThat(cluster.queryRows(pathQuery)).isEmpty();
      Programs.Outcome verification =
          Programs.runLogLake(
              "verify", "--dir", cluster.getDirectory().toString(), "--table", "events");
      assertThat(verification.exitCode()).isNotZero();
      assertThat(verification.toString()).contains("blob.min_replicas is 2");

      isStartFailing.set(false);
      nodes.startNodes(List.of("blob-2"));
      cluster.waitForRowCount("events", 1);
      String path = cluster.queryRows(pathQuery).getFirst();
      assertThat(cluster.getDirectory().resolve("data/blob-2/blob/objects", path)).exists();
    }
  }

  @Test
  void overrideRestartsTheWaitingNodesAndIsNotSaved() throws IOException, SQLException {
    try (TestCluster cluster = TestCluster.start(THREE_KAFKA_NODES)) {
      LocalCluster nodes = cluster.getLocalCluster();
      List<String> emptiedNodes = KAFKA_NODES.subList(0, 2);
      nodes.killNodes(emptiedNodes);
      for (String nodeId : emptiedNodes) {
        FileUtils.cleanDirectory(new File(cluster.getStatus().getNode(nodeId).dataDirectory()));
      }
      nodes.launchNodes(emptiedNodes);
      for (String nodeId : emptiedNodes) {
        Path logFile = Path.of(cluster.getStatus().getNode(nodeId).logFile());
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(() -> Files.readString(logFile).contains("emptied or rolled back"));
      }
      // An earlier version saved this.
      Files.writeString(
          nodes.getConfigurationFile(),
          "catalog.trust_local_state=true\n",
          StandardOpenOption.APPEND);

      nodes.start(ClusterOptions.DEFAULTS.withSetting("kafka.accept_data_loss", "true"));

      for (Path file :
          List.of(
              nodes.getConfigurationFile(),
              nodes.getDirectory().resolve("run/kafka-1.properties"))) {
        assertThat(file).content().doesNotContain("accept_data_loss", "trust_local_state");
      }
      assertIngests(cluster);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"kafka.password", "cluster.secret"})
  void restartAppliesACredentialOnWhichTheNodesMustAgree(String key) throws SQLException {
    try (TestCluster cluster = TestCluster.start(THREE_KAFKA_NODES)) {
      cluster
          .getLocalCluster()
          .start(ClusterOptions.DEFAULTS.withSetting(key, "a-new-secret-of-sufficient-length"));
      Programs.runLogLake("node", "list", "--dir", cluster.getDirectory().toString())
          .requireSuccess();

      Programs.runLogLake("cluster", "restart", "--dir", cluster.getDirectory().toString())
          .requireSuccess();

      assertIngests(cluster);
    }
  }

  @Test
  void restartAppliesACertificateThatWasRenewedInPlace(@TempDir Path directory) throws IOException {
    String certificate = directory.resolve("node.pem").toString();
    String key = directory.resolve("node.key").toString();
    TestCertificates.createCertificate("loglake", certificate, key);
    try (TestCluster cluster =
        TestCluster.start(
            TestCluster.SMALL
                .withSetting("tls.certificate_file", certificate)
                .withSetting("tls.key_file", key)
                .withSetting("tls.ca_file", certificate))) {
      LocalCluster nodes = cluster.getLocalCluster();
      String oldPem = Files.readString(Path.of(certificate));
      Path bundle = directory.resolve("bundle.pem");
      String otherKey = directory.resolve("other.key").toString();
      TestCertificates.createCertificate("loglake", bundle.toString(), otherKey);
      Files.writeString(bundle, oldPem, StandardOpenOption.APPEND);
      nodes.start(ClusterOptions.DEFAULTS.withSetting("tls.ca_file", bundle.toString()));
      assertThat(nodes.getRestartGroups()).hasSameSizeAs(nodes.getNodeIds());

      // The bundle trusts both certificates, but the running nodes trust only the old one.
      TestCertificates.createCertificate("loglake", certificate, key);
      Files.writeString(bundle, oldPem + Files.readString(Path.of(certificate)));
      assertThat(nodes.getRestartGroups()).containsExactly(nodes.getNodeIds());

      nodes.start(ClusterOptions.DEFAULTS.withSetting("tls.ca_file", certificate));
      TestCertificates.createCertificate("loglake", certificate, otherKey);
      assertThatThrownBy(nodes::getRestartGroups).hasMessageContaining("must match tls.key_file");

      TestCertificates.createCertificate("loglake", certificate, key);
      assertThat(nodes.getRestartGroups()).containsExactly(nodes.getNodeIds());
      assertThat(nodes.getStatus().nodes()).allMatch(node -> node.state().equals("up"));

      Programs.runLogLake("cluster", "restart", "--dir", cluster.getDirectory().toString())
          .requireSuccess();

      assertThat(nodes.getRestartGroups()).hasSameSizeAs(nodes.getNodeIds());
    }
  }

  @Test
  void trustsACertificateFileThatAlsoHoldsItsKey(@TempDir Path directory) throws IOException {
    Path certificate = directory.resolve("node.pem");
    Path combined = directory.resolve("combined.pem");
    TestCertificates.createCertificate("loglake", certificate.toString(), combined.toString());
    Files.writeString(combined, Files.readString(certificate), StandardOpenOption.APPEND);

    assertThat(TlsChecks.isTrusted(combined.toString(), certificate.toString())).isTrue();
  }

  @Test
  void invalidSettingsLeaveNoClusterPartlyStopped() throws IOException {
    try (TestCluster cluster = TestCluster.start(TestCluster.SMALL)) {
      LocalCluster nodes = cluster.getLocalCluster();
      Path file = nodes.getConfigurationFile();
      String validContent = Files.readString(file);
      for (String key : List.of("cluster.secret", "auth.admin_password", "tls.key_file")) {
        assertThatThrownBy(() -> nodes.start(ClusterOptions.DEFAULTS.withSetting(key, "short")))
            .hasMessageContaining(key);
        assertThat(file).hasContent(validContent);
      }

      Files.writeString(file, validContent + "cluster.secret=short\n");
      assertThat(
              Programs.runLogLake("cluster", "restart", "--dir", cluster.getDirectory().toString())
                  .errorOutput())
          .contains("cluster.secret");
      assertThat(nodes.getNodeIds()).allMatch(id -> nodes.findProcess(id).isPresent());

      Files.writeString(file, validContent + "misspelled.key=1\n");
      nodes.stop();
      assertThat(nodes.getNodeIds()).allMatch(id -> nodes.findProcess(id).isEmpty());
    }
  }

  private static void assertIngests(TestCluster cluster) throws SQLException {
    cluster.execute("CREATE TABLE events (id BIGINT) WITH (kafka_partitions = '1')");
    cluster.produce("events", List.of("{\"id\":1}"));
    cluster.waitForRowCount("events", 1);
  }
}
