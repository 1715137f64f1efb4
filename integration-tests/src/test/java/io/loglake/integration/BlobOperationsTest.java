package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.loglake.compaction.TableVerifier;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.server.ClusterConnection;
import io.loglake.server.Decommissioner;
import io.loglake.server.local.ClusterOptions;
import io.loglake.server.local.LaunchCustomizer;
import io.loglake.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replacing, renaming and removing blob nodes. */
class BlobOperationsTest {
  private final Map<String, Map<String, String>> settingsByNodeId = new HashMap<>();
  private TestCluster cluster;
  private LocalCluster nodes;
  private List<String> paths;

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        TestCluster.start(
            TestCluster.SMALL
                .withNodeCount(Role.BLOB, 3)
                .withSetting("compaction.enabled", "false")
                .withSetting("catalog.inline_file_limit", "2"),
            new LaunchCustomizer() {
              @Override
              public Map<String, String> getSettings(String nodeId) {
                return settingsByNodeId.getOrDefault(nodeId, Map.of());
              }
            });
    nodes = cluster.getLocalCluster();
    cluster.execute("CREATE TABLE events (id VARCHAR) WITH (kafka_partitions = '1')");
    for (int rowCount = 1000; rowCount <= 4000; rowCount += 1000) {
      cluster.produce(
          "events",
          Stream.generate(UUID::randomUUID)
              .limit(1000)
              .map("{\"id\": \"%s\"}"::formatted)
              .toList());
      cluster.waitForRowCount("events", rowCount);
    }
    paths = cluster.queryRows("SELECT path FROM system.files");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private Path getBlobDirectory(String nodeId) {
    return cluster.getDirectory().resolve("data", nodeId, "blob");
  }

  private static Stream<NodeInfo> findNode(ClusterConnection connection, String nodeId) {
    return connection.getCatalog().getNodes().stream().filter(node -> node.nodeId().equals(nodeId));
  }

  @Test
  void blobNodeExitsIfItsDirectoryIsEmptiedAndThenRefillsIt() throws Exception {
    Path blobDirectory = getBlobDirectory("blob-2");
    try {
      Files.move(blobDirectory, cluster.getDirectory().resolve("removed-disk"));

      await().atMost(TestCluster.TIMEOUT).until(() -> nodes.findProcess("blob-2").isEmpty());
    } finally {
      nodes.start(ClusterOptions.DEFAULTS);
    }

    assertThat(blobDirectory).isDirectoryRecursivelyContaining("glob:**.parquet*");
  }

  @Test
  void savesNothingOnEmptyDisksUntilTheirLossIsAccepted() throws Exception {
    cluster.execute("CREATE TABLE later (id VARCHAR) WITH (kafka_partitions = '1')");
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () ->
                assertThat(getBlobDirectory("blob-1"))
                    .isDirectoryRecursivelyContaining("glob:**.manifest"));
    List<String> nodeIds = List.of("blob-1", "blob-2", "blob-3");
    nodes.stopNodes(nodeIds);
    for (String nodeId : nodeIds) {
      MoreFiles.deleteRecursively(getBlobDirectory(nodeId), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    cluster.produce("later", List.of("{\"id\": \"a\"}"));

    assertThatThrownBy(() -> nodes.start(ClusterOptions.DEFAULTS))
        .hasMessageContaining("blob.accept_data_loss");
    assertThat(cluster.queryRows("SELECT count(*) FROM later")).containsExactly("0");

    nodes.start(ClusterOptions.DEFAULTS.withSetting("blob.accept_data_loss", "true"));
    cluster.waitForRowCount("later", 1);

    nodes.stopNodes(nodeIds);
    nodes.start(ClusterOptions.DEFAULTS);
    assertThat(cluster.queryRows("SELECT id FROM later")).containsExactly("a");
  }

  @Test
  void replacesEveryDiskRenamesANodeAndVerifiesManifests() throws Exception {
    for (String nodeId : List.of("blob-1", "blob-2", "blob-3")) {
      nodes.stopNodes(List.of(nodeId));
      MoreFiles.deleteRecursively(getBlobDirectory(nodeId), RecursiveDeleteOption.ALLOW_INSECURE);
      settingsByNodeId.put(nodeId, Map.of("blob.repair_rate", "32KiB"));
      nodes.startNodes(List.of(nodeId));
      assertThat(paths)
          .allSatisfy(
              path -> assertThat(getBlobDirectory(nodeId).resolve("objects", path)).exists());
    }

    nodes.stopNodes(List.of("blob-1"));
    settingsByNodeId.put("blob-1", Map.of("node.id", "renamed"));
    nodes.startNodes(List.of("blob-1"));
    try (ClusterConnection connection = cluster.connectAsTool()) {
      assertThat(findNode(connection, "renamed")).hasSize(1);
      assertThat(findNode(connection, "blob-1")).isEmpty();

      stopNode(connection, "blob-2");
      await("a report of the missing replica of a manifest")
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  TableVerifier.verifyTable(
                          connection.getCatalog(), connection.getObjectStore(), "events", 1)
                      .problems(),
              problems ->
                  problems.stream()
                      .anyMatch(
                          problem -> problem.matches("Replicas are missing.*\\.manifest,.*")));
    }
  }

  @Test
  void refusesToRemoveAStoppedNodeWithTheLastCopyOfAFile() throws Exception {
    nodes.start(ClusterOptions.DEFAULTS.withNodeCount(Role.BLOB, 5));
    try (ClusterConnection connection = cluster.connectAsTool()) {
      Decommissioner decommissioner = new Decommissioner(connection);
      stopNode(connection, "blob-5");
      decommissioner.decommissionNode("blob-5", false, _ -> {});

      stopNode(connection, "blob-1");
      deleteReplicas(List.of("blob-2", "blob-3", "blob-4"), paths.getFirst());
    }
    try (ClusterConnection connection = cluster.connectAsTool()) {
      Decommissioner decommissioner = new Decommissioner(connection);
      assertThatThrownBy(() -> decommissioner.decommissionNode("blob-1", false, _ -> {}))
          .hasMessageContainingAll("last copy", paths.getFirst());
      assertThat(findNode(connection, "blob-1")).hasSize(1);

      // Now only retained snapshots use the file.
      connection.getCatalog().dropTable("events");
      assertThatThrownBy(() -> decommissioner.decommissionNode("blob-1", false, _ -> {}))
          .hasMessageContainingAll("last copy", paths.getFirst());

      decommissioner.decommissionNode("blob-1", true, _ -> {});
      assertThat(findNode(connection, "blob-1")).isEmpty();
    }
  }

  @Test
  void refusesToRemoveTheLastCopyWhileTheCatalogAwaitsItsRestore() throws Exception {
    nodes.start(ClusterOptions.DEFAULTS.withNodeCount(Role.BLOB, 4));
    // DDL returns once a backup holds it, and with it the files.
    cluster.execute("CREATE TABLE later (id VARCHAR) WITH (kafka_partitions = '1')");
    nodes.killAllNodes();
    settingsByNodeId.put(
        "catalog-1", Map.of("node.data_dir", cluster.getDirectory().resolve("emptied").toString()));
    List<String> otherIds = List.of("blob-2", "blob-3", "blob-4");
    nodes.startNodes(List.of("catalog-1", "blob-1", "blob-2", "blob-3", "blob-4"));
    try (ClusterConnection connection = cluster.connectAsTool()) {
      stopNode(connection, "blob-1");
    }
    deleteReplicas(otherIds, paths.getFirst());

    try (ClusterConnection connection = cluster.connectAsTool()) {
      assertThatThrownBy(
              () -> new Decommissioner(connection).decommissionNode("blob-1", false, _ -> {}))
          .hasMessageContainingAll("last copy", paths.getFirst())
          .hasMessageContainingAll("current catalog has an intact copy", "--accept-data-loss");
      assertThat(findNode(connection, "blob-1")).hasSize(1);
    }
  }

  private void deleteReplicas(List<String> nodeIds, String path) throws IOException {
    // Repair must not copy the file while its replicas are deleted.
    try (ClusterConnection connection = cluster.connectAsTool()) {
      nodeIds.forEach(nodeId -> stopNode(connection, nodeId));
    }
    for (String nodeId : nodeIds) {
      Files.deleteIfExists(getBlobDirectory(nodeId).resolve("objects", path));
    }
    // A node that lacks a required file registers, but is not ready.
    nodes.launchNodes(nodeIds);
    try (ClusterConnection connection = cluster.connectAsTool()) {
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  nodeIds.stream()
                      .flatMap(nodeId -> findNode(connection, nodeId))
                      .allMatch(node -> node.state() == NodeInfo.State.UP));
    }
  }

  private void stopNode(ClusterConnection connection, String nodeId) {
    nodes.stopNodes(List.of(nodeId));
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                findNode(connection, nodeId).allMatch(node -> node.state() == NodeInfo.State.DOWN));
  }
}
