package io.loglake.compaction;

import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.LongVector;
import io.loglake.format.DataFileReader;
import io.loglake.format.FetchedRows;
import io.loglake.format.RowRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Estimates from a sample the time range that holds all rows of some files except late and future
 * ones.
 */
final class TimeSampler {
  private static final int RUN_COUNT = 64;
  private static final int RUN_ROWS = 512;

  /** The share of rows that is ignored at each end. */
  private static final double TAIL_SHARE = 0.005;

  private TimeSampler() {}

  /** Returns the ascending times of a sample of the rows. A NULL time is the lowest value. */
  static long[] sampleTimes(ObjectStore store, TableSchema schema, List<DataFile> files) {
    List<Column> columns = List.of(schema.getColumn(schema.timeFieldId()));
    long stride =
        Math.max(RUN_ROWS, files.stream().mapToLong(DataFile::rowCount).sum() / RUN_COUNT);
    List<CompletableFuture<FetchedRows>> fetches = new ArrayList<>();
    long nextRow = (stride - RUN_ROWS) / 2;
    for (DataFile file : files) {
      // Rows are in hash order, so evenly spaced runs are a random sample of keys.
      List<RowRange> runs = new ArrayList<>();
      for (; nextRow < file.rowCount(); nextRow += stride) {
        runs.add(new RowRange((int) nextRow, (int) Math.min(file.rowCount(), nextRow + RUN_ROWS)));
      }
      nextRow -= file.rowCount();
      if (!runs.isEmpty()) {
        fetches.add(
            DataFileReader.open(store, file, ReadPriority.BACKGROUND)
                .thenCompose(reader -> reader.fetchRows(columns, runs, ReadPriority.BACKGROUND)));
      }
    }
    return fetches.stream()
        .map(fetch -> (LongVector) Futures.await(fetch).decodeColumn(0))
        .flatMapToLong(
            times ->
                IntStream.range(0, times.size())
                    .mapToLong(row -> times.isNull(row) ? Long.MIN_VALUE : times.values()[row]))
        .sorted()
        .toArray();
  }

  /** {@code sample} is in ascending order. */
  static TimeRange computeMainTimes(long[] sample) {
    int tailCount = (int) (sample.length * TAIL_SHARE);
    double low = (double) sample[tailCount];
    double high = (double) sample[sample.length - 1 - tailCount];
    // The margin covers files between two runs; conversion to long saturates.
    double margin = (high - low) / 2;
    return new TimeRange((long) (low - margin), (long) (high + margin));
  }
}
