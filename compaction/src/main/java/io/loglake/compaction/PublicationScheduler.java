package io.loglake.compaction;

import io.loglake.catalog.CommitResult;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableSnapshot;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one publication at a time for each table with staged batches. The planner's thread uses it.
 */
final class PublicationScheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(PublicationScheduler.class);
  private static final long RETRY_DELAY_MILLIS = 3000;
  private static final long MAX_PAUSE_MILLIS = 3000;

  private final KeyedJobs jobs;
  private final ExecutorService threads;
  private final MeterRegistry meters;
  private final Map<Long, Publication> runningByTableId = new HashMap<>();
  private final Map<Long, Long> nextStartMillisByTableId = new HashMap<>();

  private record Publication(Future<CommitResult> result, long startMillis) {}

  PublicationScheduler(KeyedJobs jobs, ExecutorService threads, MeterRegistry meters) {
    this.jobs = jobs;
    this.threads = threads;
    this.meters = meters;
  }

  boolean hasRunningJobs() {
    return !runningByTableId.isEmpty();
  }

  void startIfDue(TableSnapshot table, long nowMillis) {
    long tableId = table.getDefinition().tableId();
    if (!table.getKeyState().stagedBatches().isEmpty()
        && !nextStartMillisByTableId.containsKey(tableId)) {
      runningByTableId.computeIfAbsent(
          tableId,
          _ -> new Publication(threads.submit(() -> jobs.publishBatches(tableId)), nowMillis));
    }
  }

  /**
   * Passes the failure of each publication that has ended to {@code outcomeListener}, or null for a
   * commit.
   */
  void collectJobs(long nowMillis, Consumer<@Nullable LogLakeException> outcomeListener) {
    for (long tableId : List.copyOf(runningByTableId.keySet())) {
      Publication publication = Objects.requireNonNull(runningByTableId.get(tableId));
      if (!publication.result.isDone()) {
        continue;
      }
      runningByTableId.remove(tableId);
      LogLakeException failure = findFailure(publication);
      outcomeListener.accept(failure);
      meters
          .counter(
              "loglake.compaction.jobs",
              "operation",
              "PUBLISH",
              "outcome",
              failure == null ? "committed" : "failed")
          .increment();
      if (failure != null) {

        LOGGER.warn(
            "Staged records were not published: tableId={}, cause={}",
            tableId,
            failure.getMessage());
      }
      // A publication may read every key of the table however few records it has, so a pause saves
      // work.
      nextStartMillisByTableId.put(
          tableId,
          nowMillis
              + (failure == null
                  ? Math.min(MAX_PAUSE_MILLIS, (nowMillis - publication.startMillis) / 2)
                  : RETRY_DELAY_MILLIS));
    }
    nextStartMillisByTableId.values().removeIf(startMillis -> startMillis <= nowMillis);
  }

  private static @Nullable LogLakeException findFailure(Publication publication) {
    try {
      return Futures.await(publication.result) instanceof CommitResult.Conflict(String reason)
          ? new LogLakeException(ErrorCode.SERIALIZATION_FAILURE, reason)
          : null;
    } catch (LogLakeException failure) {
      return failure;
    }
  }
}
