package io.loglake.compaction;

import io.loglake.core.table.DataFile;
import io.loglake.core.table.TimeRange;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Chooses the midnights (UTC) at which a merge splits its output. Days are the leaves of a binary
 * tree of aligned ranges. Each output of a split is in a deeper node than the inputs together, so
 * repeated splits terminate, whatever the sample.
 */
final class DayPartitioner {
  /** The most time partitions of one merge. A task has an open file for each. */
  static final int MAX_PARTITION_COUNT = 32;

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** Contains the day of every {@code long} of milliseconds. */
  private static final Node ROOT = new Node(-(1L << 37), 1L << 38);

  /** A node of the day tree. {@code startDay} counts from the epoch. */
  record Node(long startDay, long dayCount) {
    long getMiddleDay() {
      return startDay + dayCount / 2;
    }
  }

  private DayPartitioner() {}

  static long computeDay(long timeMillis) {
    return Math.floorDiv(timeMillis, DAY_MILLIS);
  }

  static long countDays(TimeRange times) {
    return computeDay(times.maxMillis()) - computeDay(times.minMillis()) + 1;
  }

  static TimeRange computeTimeRange(List<DataFile> files) {
    return new TimeRange(
        files.stream().mapToLong(file -> file.times().minMillis()).min().orElseThrow(),
        files.stream().mapToLong(file -> file.times().maxMillis()).max().orElseThrow());
  }

  /** Returns the smallest node that contains {@code times}. */
  static Node findEnclosingNode(TimeRange times) {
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
  static List<Long> computeBoundaries(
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
}
