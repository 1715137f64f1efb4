package io.loglake.bench.history;

import static io.loglake.bench.common.NodeFaults.requireEffect;

import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.NodeFaults;
import io.loglake.bench.common.ProfileTables;
import io.loglake.bench.load.ErrorLog;
import io.loglake.bench.load.Schedule;
import io.loglake.bench.table.BenchmarkTable;
import io.loglake.core.LogLakeException;
import io.loglake.server.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Causes the events of a run. One that does not take effect is an error of the run.
 *
 * @param localCluster null if the nodes are on other machines, where the operator injects faults
 */
record EventInjector(BenchmarkTable table, @Nullable LocalCluster localCluster, ErrorLog errors) {
  void runEvent(Schedule.Event event) {
    EventKind kind = EventKind.valueOf(event.name());
    Benchmarks.sleepUntil(event.startMillis());
    Benchmarks.printProgress(
        "Event %s runs until %s".formatted(kind, Instant.ofEpochMilli(event.endMillis())));
    try {
      switch (kind) {
        case EXPIRY -> expireOldestDay(event.endMillis());
        case BACKFILL ->
            requireEffect(
                new MissingDay(table.getDataset()).writeRows(table, event.endMillis()),
                "The day was written before, or needs a longer --event-duration");
        case SLOW_NODE -> throttleNode(event.endMillis());
        case ZONE_DOWN -> killZone((event.startMillis() + 2 * event.endMillis()) / 3);
        case RESTART -> restartQueryNodes();
        // HistoryTraffic raises its rates.
        case BURST, OVERLOAD -> {}
      }
    } catch (IOException | LogLakeException exception) {
      errors.recordError(getErrorKind(kind), exception.getMessage());
    }
  }

  static String getErrorKind(EventKind kind) {
    return "event " + kind;
  }

  /** Shortens the retention by a day until the product has dropped that day. */
  private void expireOldestDay(long deadlineMillis) {
    Duration retention = table.getDataset().getRetention();
    long expiryMillis =
        Instant.now().minus(retention.minusDays(1)).truncatedTo(ChronoUnit.DAYS).toEpochMilli();
    requireEffect(hasRowsBefore(expiryMillis), "The oldest day has expired before");
    setRetention(retention.minusDays(1));
    try {
      while (hasRowsBefore(expiryMillis)) {
        requireEffect(
            System.currentTimeMillis() < deadlineMillis,
            "The oldest day did not expire within --event-duration");
        Benchmarks.sleepUntil(System.currentTimeMillis() + 1000);
      }
      Benchmarks.printProgress("The oldest day has expired");
    } finally {
      setRetention(retention);
    }
  }

  private boolean hasRowsBefore(long millis) {
    return ProfileTables.listFiles(table.getCluster(), table.getDataset().table()).stream()
        .anyMatch(file -> file.times().minMillis() < millis);
  }

  private void setRetention(Duration retention) {
    table
        .getCluster()
        .getCatalog()
        .setTableOptions(table.getDataset().table(), Map.of("retention", retention.toDays() + "d"));
  }

  private void throttleNode(long endMillis) throws IOException {
    if (localCluster != null) {
      new NodeFaults(localCluster).throttleNode(endMillis);
    }
  }

  private void restartQueryNodes() {
    if (localCluster != null) {
      List<String> nodeIds =
          localCluster.getNodeIds().stream().filter(id -> id.startsWith("query-")).toList();
      localCluster.killNodes(nodeIds);
      localCluster.launchNodes(nodeIds);
    }
  }

  private void killZone(long restartMillis) {
    if (localCluster != null) {
      new NodeFaults(localCluster).killZone(restartMillis);
    }
  }
}
