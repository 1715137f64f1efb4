package io.loglake.format;

import com.google.common.collect.Lists;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.LongVector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Chooses the midnights (UTC) at which a merge splits its output, and splits rows at them. Days are
 * the leaves of a binary tree of aligned ranges. Each output of a split is in a deeper node than
 * the inputs together, so repeated splits terminate, whatever the sample.
 */
public final class DayPartitioner {
  /** The most time partitions of one merge. A task has an open file for each. */
  public static final int MAX_PARTITION_COUNT = 32;

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** Contains the day of every {@code long} of milliseconds. */
  private static final Node ROOT = new Node(-(1L << 37), 1L << 38);

  /** A node of the day tree. {@code startDay} counts from the epoch. */
  public record Node(long startDay, long dayCount) {
    public long getMiddleDay() {
      return startDay + dayCount / 2;
    }
  }

  private DayPartitioner() {}

  public static long computeDay(long timeMillis) {
    return Math.floorDiv(timeMillis, DAY_MILLIS);
  }

  public static long countDays(TimeRange times) {
    return computeDay(times.maxMillis()) - computeDay(times.minMillis()) + 1;
  }

  public static TimeRange computeTimeRange(List<DataFile> files) {
    return new TimeRange(
        files.stream().mapToLong(file -> file.times().minMillis()).min().orElseThrow(),
        files.stream().mapToLong(file -> file.times().maxMillis()).max().orElseThrow());
  }

  /** Returns the smallest node that contains {@code times}. */
  public static Node findEnclosingNode(TimeRange times) {
    long firstDay = computeDay(times.minMillis());
    long differingBits = firstDay ^ computeDay(times.maxMillis());
    if (differingBits < 0) {
      return ROOT;
    }
    long dayCount = 1L << (Long.SIZE - Long.numberOfLeadingZeros(differingBits));
    return new Node(firstDay & -dayCount, dayCount);
  }

  /**
   * Returns the ascending start times of all partitions of {@code files} but the first.
   *
   * @param minSplitBytes a range with fewer estimated bytes is not divided further
   * @param sampleTimes returns the ascending times of a random sample of the rows; it is called
   *     only if there are more days than partitions
   */
  public static List<Long> computeBoundaries(
      List<DataFile> files, long minSplitBytes, Supplier<long[]> sampleTimes) {
    TimeRange times = computeTimeRange(files);
    long firstDay = computeDay(times.minMillis());
    long lastDay = computeDay(times.maxMillis());
    LongStream days =
        countDays(times) <= MAX_PARTITION_COUNT
            ? LongStream.rangeClosed(firstDay, lastDay)
            : selectBoundaryDays(
                times,
                sampleTimes.get(),
                (double) minSplitBytes / files.stream().mapToLong(DataFile::sizeBytes).sum());
    return days.filter(day -> day > firstDay && day <= lastDay)
        .mapToObj(day -> day * DAY_MILLIS)
        .toList();
  }

  /** Repeatedly halves the node with most of {@code sample}, while it has {@code minShare}. */
  private static LongStream selectBoundaryDays(TimeRange times, long[] sample, double minShare) {
    TreeSet<Long> days = new TreeSet<>(List.of(findEnclosingNode(times).getMiddleDay()));
    if (times.minMillis() == Long.MIN_VALUE) {
      // NULL times get their own partition, even if the sample has none.
      days.add(computeDay(Long.MIN_VALUE) + 1);
    }
    PriorityQueue<long[]> samples =
        new PriorityQueue<>(Comparator.comparingInt(values -> -values.length));
    samples.add(Arrays.stream(sample).filter(time -> time != Long.MIN_VALUE).toArray());
    // An iteration adds up to three boundaries.
    while (!samples.isEmpty() && days.size() + 3 < MAX_PARTITION_COUNT) {
      long[] values = samples.remove();
      if (values.length <= minShare * sample.length) {
        break;
      }
      Node node = findEnclosingNode(new TimeRange(values[0], values[values.length - 1]));
      long middleDay = node.getMiddleDay();
      days.addAll(List.of(node.startDay, middleDay, node.startDay + node.dayCount));
      if (node.dayCount > 1) {
        samples.add(Arrays.stream(values).filter(time -> computeDay(time) < middleDay).toArray());
        samples.add(Arrays.stream(values).filter(time -> computeDay(time) >= middleDay).toArray());
      }
    }
    return days.stream().mapToLong(Long::longValue);
  }

  /**
   * Returns the rows of each time partition, in their order. NULL times are in the first one. Each
   * access to a partition copies its rows, so that a caller need not hold all copies at once.
   *
   * @param boundaries the ascending start times of all partitions but the first
   */
  public static List<List<Batch>> partitionRows(
      TableSchema schema, List<Batch> batches, long[] boundaries) {
    if (boundaries.length == 0) {
      return List.of(batches);
    }
    List<int[][]> positionsByBatch = new ArrayList<>();
    for (Batch batch : batches) {
      LongVector times = (LongVector) batch.getColumn(schema.getColumnIndex(schema.timeFieldId()));
      int[] indexByRow = new int[batch.rowCount()];
      int[] rowCounts = new int[boundaries.length + 1];
      for (int row = 0; row < indexByRow.length; row++) {
        int match = times.isNull(row) ? -1 : Arrays.binarySearch(boundaries, times.values()[row]);
        indexByRow[row] = match < 0 ? -match - 1 : match + 1;
        rowCounts[indexByRow[row]]++;
      }
      int[][] positions = Arrays.stream(rowCounts).mapToObj(int[]::new).toArray(int[][]::new);
      for (int row = indexByRow.length - 1; row >= 0; row--) {
        positions[indexByRow[row]][--rowCounts[indexByRow[row]]] = row;
      }
      positionsByBatch.add(positions);
    }
    return Lists.transform(
        IntStream.rangeClosed(0, boundaries.length).boxed().toList(),
        partition -> gatherPartition(batches, positionsByBatch, partition));
  }

  private static List<Batch> gatherPartition(
      List<Batch> batches, List<int[][]> positionsByBatch, int partition) {
    List<Batch> rows = new ArrayList<>();
    for (int index = 0; index < batches.size(); index++) {
      Batch batch = batches.get(index);
      int[] positions = positionsByBatch.get(index)[partition];
      if (positions.length > 0) {
        rows.add(
            positions.length == batch.rowCount()
                ? batch
                : batch.gather(positions, positions.length));
      }
    }
    return rows;
  }
}
