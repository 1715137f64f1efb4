package io.loglake.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.loglake.core.Release;
import io.loglake.core.cluster.ClusterVersion;
import io.loglake.server.ClusterConnection;
import io.loglake.server.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades a cluster under load from the current build to {@link NextRelease}. */
class RollingUpgradeTest {
  private static final List<String> FIRST_NODE_IDS =
      List.of("catalog-1", "blob-1", "writer-1", "query-1");
  private static final String REFUSAL = "install the newer release";

  private TestCluster cluster;
  private LocalCluster nodes;
  private NextRelease nextRelease;

  @Test
  void upgradesWithoutStoppingIngestOrQueries(@TempDir Path buildDirectory) throws Exception {
    nextRelease = NextRelease.build(buildDirectory);
    try (TestCluster started = TestCluster.start(TestCluster.FULL);
        CheckedLoad load = new CheckedLoad(started)) {
      cluster = started;
      nodes = started.getLocalCluster();
      load.awaitNewRows();

      upgradeAndRollBackFirstNodes(load);
      // The connection is a running tool of the current release.
      try (ClusterConnection _ = cluster.connectAsTool()) {
        runNextRelease("cluster", "restart").requireSuccess();
        load.awaitNewRows();
        assertThat(queryVersions())
            .containsExactly(NextRelease.NUMBER + "|" + ClusterVersion.getLatest());
        assertThat(hasNewDataFile()).isFalse();
        assertThat(hasNewMessage()).isFalse();
      }
      await("activation")
          .atMost(TestCluster.TIMEOUT)
          .pollInterval(Duration.ofMillis(500))
          .until(() -> hasNewMessage() && hasNewDataFile());
      assertThat(queryVersions())
          .containsExactly(NextRelease.NUMBER + "|" + NextRelease.CLUSTER_VERSION);

      checkCurrentReleaseIsRefused();
      load.awaitNewRows();
      assertThat(queryVersions()).singleElement().asString().startsWith(NextRelease.NUMBER);
      cluster.waitForRowCount("readings", load.stopLoad());
      runNextRelease("verify", "--table", "readings").requireSuccess();
    }
  }

  private void upgradeAndRollBackFirstNodes(CheckedLoad load) throws SQLException {
    String currentVersions = Release.NUMBER + "|" + ClusterVersion.getLatest();
    nodes.stopNodesInOrder(FIRST_NODE_IDS);
    runNextRelease("cluster", "start").requireSuccess();
    load.awaitNewRows();
    assertThat(queryVersions())
        .containsExactlyInAnyOrder(
            currentVersions, NextRelease.NUMBER + "|" + ClusterVersion.getLatest());

    nodes.stopNodesInOrder(FIRST_NODE_IDS);
    nodes.startNodes(FIRST_NODE_IDS);
    load.awaitNewRows();
    assertThat(queryVersions()).containsExactly(currentVersions);
  }

  private void checkCurrentReleaseIsRefused() throws IOException {
    assertThat(
            Programs.runLogLake("cluster", "restart", "--dir", cluster.getDirectory().toString())
                .errorOutput())
        .contains(REFUSAL);
    Path versionFile =
        cluster
            .getDirectory()
            .resolve("data/writer-1/cluster-version-" + NextRelease.CLUSTER_VERSION);
    nodes.stopNodesInOrder(List.of("catalog-1", "writer-1"));

    // A node that has missed the activation has no file, so its peers must refuse it.
    Files.delete(versionFile);
    nodes.launchNodes(List.of("writer-1"));
    assertThatThrownBy(() -> nodes.startNodes(List.of("catalog-1"))).hasMessageContaining(REFUSAL);
    await("refused handshake")
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                containsText(
                    cluster.getDirectory().resolve("logs/writer-1.log"),
                    "peerVersion=" + NextRelease.CLUSTER_VERSION));
  }

  private Programs.Outcome runNextRelease(String... arguments) {
    return nextRelease.runLogLake(
        Stream.concat(Stream.of(arguments), Stream.of("--dir", cluster.getDirectory().toString()))
            .toArray(String[]::new));
  }

  private List<String> queryVersions() throws SQLException {
    return cluster.queryRows("SELECT DISTINCT version, active_cluster_version FROM system.nodes");
  }

  private boolean hasNewMessage() throws IOException {
    return containsText(cluster.getDirectory().resolve("logs"), NextRelease.MESSAGE_NOTICE);
  }

  /** The directory of a data file starts with a magic number and its little-endian version. */
  private boolean hasNewDataFile() throws IOException {
    return containsText(
        cluster.getDirectory().resolve("data/blob-1"),
        "LLIX" + (char) NextRelease.FORMAT_VERSION + "\0\0\0");
  }

  private static boolean containsText(Path fileOrDirectory, String text) throws IOException {
    // Unlike Files.walk, the traverser ignores files that are deleted meanwhile.
    for (var file :
        com.google.common.io.Files.fileTraverser().breadthFirst(fileOrDirectory.toFile())) {
      try {
        if (file.isFile() && Files.readString(file.toPath(), ISO_8859_1).contains(text)) {
          return true;
        }
      } catch (NoSuchFileException _) {
        // The node has renamed or deleted the file.
      }
    }
    return false;
  }
}
