package io.loglake.bench.load;

import com.google.common.primitives.Longs;
import io.loglake.bench.common.SqlClient;
import io.loglake.bench.oracle.Sample;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.WorkloadQuery.QueryClass;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** Keeps some answers of one part for the oracle. Thread-safe. */
final class AnswerSampler {
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);
  private static final int EXTRA_COLUMN_COUNT = 2;

  private final Dataset dataset;
  private final Traffic traffic;
  private final double sampleCount;
  private final ErrorLog errors;
  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
  private final AtomicIntegerArray claimedCounts =
      new AtomicIntegerArray(QueryClass.values().length);

  AnswerSampler(Dataset dataset, Traffic traffic, double sampleCount, ErrorLog errors) {
    this.dataset = dataset;
    this.traffic = traffic;
    this.sampleCount = sampleCount;
    this.errors = errors;
  }

  List<Sample> getSamples() {
    return List.copyOf(samples);
  }

  /** Returns the end of the select list of a sampled query. */
  String getExtraColumns() {
    return ", now() AT TIME ZONE 'UTC' AS query_time, current_snapshot_id('%s') AS snapshot_id"
        .formatted(dataset.table());
  }

  /** Spreads the samples of each class evenly over the measured time. */
  boolean claimSample(QueryClass queryClass, Schedule schedule) {
    double elapsedSeconds = (System.currentTimeMillis() - schedule.measureStartMillis()) / 1000.0;
    double dueCount =
        Math.ceil(sampleCount * traffic.getSampleShares().getOrDefault(queryClass, 0.0))
            * Math.min(1, elapsedSeconds / schedule.getMeasuredSeconds());
    return claimedCounts.getAndUpdate(
            queryClass.ordinal(), count -> count < dueCount ? count + 1 : count)
        < dueCount;
  }

  void releaseClaim(QueryClass queryClass) {
    claimedCounts.decrementAndGet(queryClass.ordinal());
  }

  /**
   * Stores an answer with the offsets of its snapshot and its value of {@code now()}. An empty
   * answer names neither, so it must be empty on the rows that it has certainly read.
   */
  void keepSample(SqlClient client, QueryRequest request, List<List<String>> rows) {
    try {
      if (rows.isEmpty()) {
        samples.add(
            new Sample(
                request.bindTime().apply(System.currentTimeMillis() + MAX_CLOCK_SKEW.toMillis()),
                -1,
                Collections.nCopies(dataset.partitionCount(), 0L),
                traffic.fetchMissingRows(client, OptionalLong.empty()),
                rows));
        return;
      }
      int columnCount = rows.getFirst().size() - EXTRA_COLUMN_COUNT;
      long snapshotId = Long.parseLong(rows.getFirst().getLast());
      samples.add(
          new Sample(
              request.bindTime().apply(Long.parseLong(rows.getFirst().get(columnCount))),
              snapshotId,
              Longs.asList(IngestLoad.fetchNextOffsets(client, dataset, snapshotId)),
              traffic.fetchMissingRows(client, OptionalLong.of(snapshotId)),
              rows.stream().map(row -> row.subList(0, columnCount)).toList()));
    } catch (SQLException exception) {
      errors.recordError("sample", exception.getMessage());
      releaseClaim(request.queryClass());
    }
  }
}
