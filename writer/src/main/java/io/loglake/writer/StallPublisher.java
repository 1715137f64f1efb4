package io.loglake.writer;

import com.google.common.collect.Maps;
import io.loglake.core.BackgroundThreads;
import io.loglake.ingest.StallReport;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Publishes the failures of this writer that last for two rounds. It has its own thread, because a
 * catalog call can block.
 */
final class StallPublisher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StallPublisher.class);
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);

  private final WriterContext context;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofVirtual().name("ingest-stall-publisher").factory());
  private volatile Map<Long, Map<Integer, String>> failuresByTable = Map.of();
  private Map<Long, Map<Integer, String>> previousFailuresByTable = Map.of();

  StallPublisher(WriterContext context) {
    this.context = context;
  }

  void start() {
    var _ =
        executor.scheduleWithFixedDelay(
            BackgroundThreads.reportFailures(this::publishStalls),
            0,
            ROUND_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  /** {@code current} has an entry for every table, with the cause of each failing partition. */
  void setFailures(Map<Long, Map<Integer, String>> current) {
    failuresByTable = current;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void publishStalls() {
    Map<Long, Map<Integer, String>> current = failuresByTable;
    try {
      current.forEach(
          (tableId, causes) ->
              StallReport.publishCauses(
                  context.catalog(),
                  tableId,
                  context.node().nodeId(),
                  Maps.filterKeys(
                      causes,
                      previousFailuresByTable.getOrDefault(tableId, Map.of())::containsKey)));
    } catch (RuntimeException exception) {
      LOG.warn("Cannot publish stalled partitions: {}", exception.toString());
    }
    previousFailuresByTable = current;
  }
}
