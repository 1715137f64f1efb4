package io.loglake.catalog;

import static io.loglake.catalog.TestCluster.waitUntil;
import static io.loglake.catalog.TestTables.appendRows;
import static io.loglake.catalog.TestTables.assertFailsWith;
import static io.loglake.catalog.TestTables.createTable;
import static io.loglake.catalog.TestTables.readTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.client.CatalogClient;
import io.loglake.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Execution(ExecutionMode.CONCURRENT)
class TrustOverrideTest {
  private static final String KEY = "catalog.trust_local_state";

  @TempDir Path directory;

  enum Evidence {
    WITNESS,
    EMPTY_DIRECTORY,
    REPEATED_TOKEN
  }

  /** Members 0 and 1 commit a row that member 2 lacks, and then member 1 loses it. */
  @ParameterizedTest
  @EnumSource(Evidence.class)
  void keepsCommitWhenOutdatedMemberStartsWithOverride(Evidence evidence) throws IOException {
    try (var cluster = new TestCluster(directory, 3).startAll()) {
      CatalogClient client = cluster.startClient("writer");
      long tableId = createReplicatedTable(cluster, client);
      cluster.stopMember(1);
      cluster.copyDisk(1);
      if (evidence == Evidence.REPEATED_TOKEN) {
        cluster.startMember(1, Map.of(KEY, "true"));
      } else {
        cluster.startMember(1);
      }
      cluster.stopMember(2);
      appendRows(client, tableId, 0, 1);
      cluster.stopAll();
      cluster.rollBackDisk(1);
      if (evidence == Evidence.EMPTY_DIRECTORY) {
        cluster.wipeDisk(1);
      }
      if (evidence != Evidence.WITNESS) {
        cluster.deleteWitness(1);
      }
      if (evidence == Evidence.EMPTY_DIRECTORY) {
        // The value is then new, so that only the empty directory disables it.
        cluster.startMember(1);
        cluster.stopMember(1);
      }

      cluster.startMember(1, Map.of(KEY, "true"));
      cluster.startMember(2);

      assertUnavailable(cluster);
      cluster.startMember(0);
      assertThat(readTable(client, tableId).getRowCount()).isEqualTo(1);
    }
  }

  @Test
  void appliesOverrideAgainOnlyWithNewLabel() throws IOException {
    try (var cluster = new TestCluster(directory, 3).startAll()) {
      CatalogClient client = cluster.startClient("writer");
      long tableId = createReplicatedTable(cluster, client);
      cluster.stopMember(0);
      rebootMember(cluster, "false");
      restartMember(cluster, "true");
      appendRows(client, tableId, 0, 1);

      rebootMember(cluster, "true");
      restartMember(cluster, "true");
      assertUnavailable(cluster);

      restartMember(cluster, "true:second");
      appendRows(client, tableId, 1, 2);
    }
  }

  @Test
  void ignoresLeftoverValueThatNoRunningPeerHasSeen() throws IOException {
    try (var cluster = new TestCluster(directory, 3).startAll()) {
      long tableId;
      try (CatalogClient client = cluster.startClient("writer")) {
        tableId = createReplicatedTable(cluster, client);
        cluster.stopMember(2);
        rebootMember(cluster, "false");
        cluster.stopMember(1);
        cluster.copyDisk(1);
        cluster.startMember(1, Map.of(KEY, "true"));
        appendRows(client, tableId, 0, 1);
      }
      cluster.stopAll();
      cluster.rollBackDisk(1);
      cluster.deleteWitness(1);

      cluster.startMember(1, Map.of(KEY, "true"));
      cluster.startMember(2);

      assertUnavailable(cluster);
      cluster.startMember(0);
      assertThat(readTable(cluster.startClient("query"), tableId).getRowCount()).isEqualTo(1);
    }
  }

  private static void restartMember(TestCluster cluster, String token) {
    cluster.stopMember(1);
    cluster.startMember(1, Map.of(KEY, token));
  }

  private static long createReplicatedTable(TestCluster cluster, CatalogClient client) {
    long tableId = createTable(client, "events");
    waitUntil(() -> IntStream.range(0, 3).allMatch(index -> cluster.getSnapshotId(index) == 1));
    return tableId;
  }

  private static void rebootMember(TestCluster cluster, String token) throws IOException {
    cluster.stopMember(1);
    cluster.deleteWitness(1);
    cluster.startMember(1, Map.of(KEY, token));
  }

  private static void assertUnavailable(TestCluster cluster) {
    assertFailsWith(
        ErrorCode.UNAVAILABLE,
        cluster.startClient("reader", Map.of("catalog.request_timeout", "8s"))::openLatestSnapshot);
  }
}
