package io.loglake.catalog.service;

import static io.loglake.catalog.TestCluster.waitUntil;
import static io.loglake.catalog.TestTables.appendRows;
import static io.loglake.catalog.TestTables.assertFailsWith;
import static io.loglake.catalog.TestTables.createTable;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.TestCluster;
import io.loglake.catalog.TestTables;
import io.loglake.catalog.client.CatalogClient;
import io.loglake.catalog.state.Delta;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.catalog.state.SnapshotState;
import io.loglake.core.ErrorCode;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotHistoryTest {
  private final LocalCatalog catalog = new LocalCatalog();

  @Test
  void copiesNeitherAllTablesNorAllPositionsForCommit() {
    long tableId = createTable(catalog, "events");
    for (int index = 1; index <= 990; index++) {
      createTable(catalog, "table_" + index);
      catalog.commitCheckpoint(TestTables.createCheckpoint(catalog, tableId, index, 0, 1));
    }
    SnapshotState previous = catalog.getState().getLatestSnapshot();
    Checkpoint checkpoint = TestTables.createCheckpoint(catalog, tableId, 0, 0, 1);
    catalog.commitCheckpoint(new Checkpoint(tableId, checkpoint.ranges(), List.of(), List.of()));
    Delta.Commit commit = Objects.requireNonNull(catalog.getState().getLatestSnapshot().commit());
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    SnapshotState next = previous.applyCommit(commit, 0, catalog.getState().getManifestStore());

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(16 << 10);
    assertThat(next.getTable(tableId).getSourcePositions()).hasSize(991);
  }

  @Test
  void trimsOldestSnapshotsOfReplica() {
    appendRows(catalog, createTable(catalog, "events"), 0, 100);

    catalog.getState().trimHistory(20 << 10);

    assertThat(catalog.getState().findSnapshot(50)).isNull();
    assertThat(catalog.getState().findSnapshot(100)).isNotNull();
  }

  @Test
  void expiresClosedSnapshotsThatExceedShareOfHeap(@TempDir Path directory) {
    try (var cluster = new TestCluster(directory, 1)) {
      cluster.heapBytes = 128 << 10;
      cluster.settings.put("catalog.backup_interval", "1s");
      CatalogClient client = cluster.startAll().startClient("writer");
      long tableId = createTable(client, "events");
      appendRows(client, tableId, 0, 9);
      try (CatalogSnapshot open = client.openLatestSnapshot()) {
        appendRows(client, tableId, 9, 40);

        waitUntil(() -> client.getState().getHeader().firstRetainedSnapshotId() > 2);

        assertFailsWith(ErrorCode.SNAPSHOT_EXPIRED, () -> client.openSnapshot(2));
        assertThat(client.getState().getHeader().firstStoredSnapshotId())
            .isLessThanOrEqualTo(open.getSnapshotId());
      }
      waitUntil(() -> client.getState().getHeader().firstRetainedSnapshotId() > 20);
      client.openSnapshot(38).close();
    }
  }

  @Test
  void newLeaderProtectsSnapshotsOfSilentNodeForUsageTimeout() {
    catalog.updateNode(
        new NodeInfo(
            "query", Set.of(Role.QUERY), "zone", "query:1", 1, NodeInfo.State.DOWN, Map.of()));
    var tracker = new NodeTracker(0, 6000, 30_000);

    for (long nowMillis = 0; nowMillis <= 31_000; nowMillis += 1000) {
      assertThat(tracker.findChangedNodes(catalog.getState(), nowMillis)).isEmpty();
      assertThat(tracker.getUsage(catalog.getState()).oldestOpenId())
          .isEqualTo(nowMillis <= 30_000 ? 0 : Long.MAX_VALUE);
    }
  }
}
