package io.loglake.bench.fanout;

import io.loglake.core.table.Buckets;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.sql.SqlService;
import io.loglake.sql.SqlSession;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Closed-loop clients of {@link SimulatedScans}, which check every answer. */
final class SimulatedClients implements AutoCloseable {
  static final TimeRange TABLE_TIMES = new TimeRange(1_700_000_000_000L, 1_700_010_000_000L);
  private static final double MAX_RANGE_MILLIS =
      (double) TABLE_TIMES.maxMillis() - TABLE_TIMES.minMillis();

  /** Ranges are log-uniform over this factor, as in the reference workload. */
  private static final double RANGE_SPREAD = 200;

  static final double MEAN_RANGE_MILLIS =
      MAX_RANGE_MILLIS * (1 - 1 / RANGE_SPREAD) / Math.log(RANGE_SPREAD);

  final Queue<Double> scanSeconds = new ConcurrentLinkedQueue<>();
  final Queue<Double> lookupSeconds = new ConcurrentLinkedQueue<>();
  final Queue<String> failures = new ConcurrentLinkedQueue<>();

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<SqlService> coordinators;
  private volatile boolean isStopped;

  /**
   * Starts {@code scanClientCount} scan clients and one lookup client. Each query goes to a random
   * coordinator.
   */
  SimulatedClients(List<SqlService> coordinators, int scanClientCount) {
    this.coordinators = coordinators;
    for (int index = 0; index < scanClientCount; index++) {
      threads.execute(
          () -> runClient(SimulatedClients::drawRange, Buckets.BUCKET_COUNT, scanSeconds));
    }
    threads.execute(
        () ->
            runClient(
                () -> "user_id = " + ThreadLocalRandom.current().nextInt(1 << 30),
                1,
                lookupSeconds));
  }

  private static String drawRange() {
    Instant end = Instant.ofEpochMilli(TABLE_TIMES.maxMillis());
    long rangeMillis =
        (long)
            (MAX_RANGE_MILLIS / Math.pow(RANGE_SPREAD, ThreadLocalRandom.current().nextDouble()));
    return "event_time BETWEEN TIMESTAMP '%s' AND TIMESTAMP '%s'"
        .formatted(end.minusMillis(rangeMillis), end);
  }

  private void runClient(
      Supplier<String> condition, long expectedCount, Queue<Double> latencySeconds) {
    while (!isStopped) {
      long startNanos = System.nanoTime();
      try (SqlSession session =
          coordinators
              .get(ThreadLocalRandom.current().nextInt(coordinators.size()))
              .openSession("admin", Map.of())) {
        String sql =
            "SELECT count(*) FROM " + FanOutCluster.TABLE_NAME + " WHERE " + condition.get();
        Batch rows =
            session.prepareStatement(sql, List.of()).execute(List.of()).rows().readAll().getFirst();
        List<?> row = Vectors.toRows(List.of(DataType.BIGINT), rows).getFirst();
        if (!row.equals(List.of(expectedCount))) {
          failures.add("Expected %d, got %s: %s".formatted(expectedCount, row, sql));
        }
      } catch (RuntimeException failure) {
        failures.add(failure.toString());
      }
      latencySeconds.add((System.nanoTime() - startNanos) / 1e9);
    }
  }

  /** Waits for the running queries. */
  @Override
  public void close() {
    isStopped = true;
    threads.close();
  }
}
