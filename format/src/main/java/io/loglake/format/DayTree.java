package io.loglake.format;

import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.LongVector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Days (UTC) as the leaves of a binary tree of aligned ranges. Files that are split at the middles
 * of its nodes have equal or nested time ranges, whoever wrote them.
 */
public final class DayTree {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** Contains the day of every {@code long} of milliseconds. */
  private static final Node ROOT = new Node(-(1L << 37), 1L << 38);

  /** A node of the tree. {@code startDay} counts from the epoch. */
  public record Node(long startDay, long dayCount) {
    public long getMiddleDay() {
      return startDay + dayCount / 2;
    }
  }

  private DayTree() {}

  public static long computeDay(long timeMillis) {
    return Math.floorDiv(timeMillis, DAY_MILLIS);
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
   * Returns the rows of each time partition, in their order. NULL times are in the first one.
   *
   * @param boundaries the ascending start times of all partitions but the first
   */
  public static List<List<Batch>> partitionRows(
      TableSchema schema, List<Batch> batches, long[] boundaries) {
    if (boundaries.length == 0) {
      return List.of(batches);
    }
    List<List<Batch>> partitions =
        Stream.<List<Batch>>generate(ArrayList::new).limit(boundaries.length + 1L).toList();
    for (Batch batch : batches) {
      LongVector times = (LongVector) batch.getColumn(schema.getColumnIndex(schema.timeFieldId()));
      int[] indexByRow = new int[batch.rowCount()];
      int[] rowCounts = new int[partitions.size()];
      for (int row = 0; row < indexByRow.length; row++) {
        int match = times.isNull(row) ? -1 : Arrays.binarySearch(boundaries, times.values()[row]);
        indexByRow[row] = match < 0 ? -match - 1 : match + 1;
        rowCounts[indexByRow[row]]++;
      }
      int[][] positions = Arrays.stream(rowCounts).mapToObj(int[]::new).toArray(int[][]::new);
      for (int row = indexByRow.length - 1; row >= 0; row--) {
        positions[indexByRow[row]][--rowCounts[indexByRow[row]]] = row;
      }
      for (int index = 0; index < positions.length; index++) {
        int rowCount = positions[index].length;
        if (rowCount > 0) {
          partitions
              .get(index)
              .add(rowCount == batch.rowCount() ? batch : batch.gather(positions[index], rowCount));
        }
      }
    }
    return partitions;
  }
}
