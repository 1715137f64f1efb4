package io.loglake.query.worker;

import com.google.common.primitives.Ints;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DoubleVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.ObjectVector;
import io.loglake.engine.QueryContext;
import io.loglake.engine.hash.GroupTable;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.query.plan.Ranking;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * Upper bounds of the measure of every group in some partial rows. A listed group's bound is {@code
 * threshold} plus its excess, and any other group's is {@code threshold}. Bounds of disjoint rows
 * add up. Negative values count as 0, so a bound is a sum of non-negative numbers, and its relative
 * rounding error is tiny.
 *
 * @param groups the key columns of the listed groups, then their excess as a DOUBLE column
 */
public record GroupBounds(Batch groups, double threshold) {
  /** The groups from which the range of an integer key is estimated. */
  private static final int MIN_INDEXED_GROUP_COUNT = 1 << 14;

  private static final int MIN_FLAT_ROW_COUNT = 1 << 18;

  /** Bounds the groups of {@code rows}, and lists at most {@link Ranking#getBoundCount} of them. */
  public static GroupBounds summarizeRows(List<Batch> rows, Ranking ranking, QueryContext context) {
    try (MemoryAccount memory = new MemoryAccount(context)) {
      GroupTable table = new GroupTable(ranking.keyTypes(), memory);
      if (hasFlatMeasure(rows, ranking, memory)) {
        return createUnbounded(ranking);
      }
      double[] sums = new double[0];
      boolean[] hasValues = new boolean[0];
      table.reserveSlots(Ints.saturatedCast(rows.stream().mapToLong(Batch::rowCount).sum()));
      boolean isIndexRequested = false;
      for (Batch batch : rows) {
        int[] groups = table.insertRows(selectKeys(batch, ranking.keyTypes().size()));
        if (!isIndexRequested && table.getGroupCount() > MIN_INDEXED_GROUP_COUNT) {
          isIndexRequested = true;
          table.prepareDirectIndex(Protocol.computeSizeBytes(rows));
        }
        sums = memory.grow(sums, table.getGroupCount());
        hasValues = memory.grow(hasValues, table.getGroupCount());
        ColumnVector values = batch.getColumn(ranking.measure().column());
        for (int row = 0; row < batch.rowCount(); row++) {
          if (!values.isNull(row)) {
            double value = ranking.measure().countsValues() ? 1 : getValue(values, row);
            sums[groups[row]] +=
                Double.isNaN(value) ? Double.POSITIVE_INFINITY : Math.max(0, value);
            hasValues[groups[row]] = true;
          }
        }
      }
      for (int group = 0; ranking.isNullGreatest() && group < table.getGroupCount(); group++) {
        sums[group] = hasValues[group] ? sums[group] : Double.POSITIVE_INFINITY;
      }
      return listLargest(table, sums, 0, ranking.getBoundCount());
    }
  }

  /** Returns bounds that exclude no group. */
  static GroupBounds createUnbounded(Ranking ranking) {
    return listLargest(
        new GroupTable(ranking.keyTypes(), MemoryAccount.createUnlimited()),
        new double[0],
        Double.POSITIVE_INFINITY,
        0);
  }

  /** Adds up the bounds of disjoint rows, and lists at most {@code maxGroupCount} groups. */
  public static GroupBounds addBounds(
      List<GroupBounds> parts, List<DataType> keyTypes, int maxGroupCount, QueryContext context) {
    try (MemoryAccount memory = new MemoryAccount(context)) {
      GroupTable table = new GroupTable(keyTypes, memory);
      double[] sums = new double[0];
      double threshold = 0;
      for (GroupBounds part : parts) {
        int[] groups = table.insertRows(part.getKeys());
        sums = memory.grow(sums, table.getGroupCount());
        double[] excesses = ((DoubleVector) part.groups.getColumn(keyTypes.size())).values();
        for (int row = 0; row < part.groups.rowCount(); row++) {
          sums[groups[row]] += excesses[row];
        }
        threshold += part.threshold;
      }
      return listLargest(table, sums, threshold, maxGroupCount);
    }
  }

  /** Returns the rows whose leading columns equal a row of {@code keys}. */
  public static List<Batch> selectRows(
      List<Batch> rows, Batch keys, List<DataType> keyTypes, QueryContext context) {
    try (MemoryAccount memory = new MemoryAccount(context)) {
      GroupTable table = new GroupTable(keyTypes, memory);
      table.insertRows(keys);
      GroupTable.Finder finder = table.createFinder();
      List<Batch> selected = new ArrayList<>();
      for (Batch batch : rows) {
        int[] groups = finder.findGroups(selectKeys(batch, keyTypes.size()));
        int[] positions =
            IntStream.range(0, batch.rowCount()).filter(row -> groups[row] >= 0).toArray();
        if (positions.length > 0) {
          selected.add(batch.gather(positions, positions.length));
        }
      }
      return selected;
    }
  }

  /** Returns a non-NULL number in the unit of the bounds. */
  public static double getValue(ColumnVector values, int row) {
    return switch (values) {
      case LongVector longs -> (double) longs.values()[row];
      case DoubleVector doubles -> doubles.values()[row];
      default ->
          ((BigDecimal) Objects.requireNonNull(((ObjectVector) values).values()[row]))
              .doubleValue();
    };
  }

  /** Returns the key columns of the listed groups. */
  public Batch getKeys() {
    return selectKeys(groups, groups.columns().size() - 1);
  }

  private static Batch selectKeys(Batch rows, int keyCount) {
    return new Batch(rows.columns().subList(0, keyCount), rows.rowCount());
  }

  /**
   * Returns whether many rows have a measure that ties at the top, as counts of unique keys do.
   * Bounds would cost a pass through a large hash table, and would rarely exclude a group.
   */
  private static boolean hasFlatMeasure(List<Batch> rows, Ranking ranking, MemoryAccount memory) {
    long rowCount = rows.stream().mapToLong(Batch::rowCount).sum();
    if (rowCount < MIN_FLAT_ROW_COUNT || ranking.measure().countsValues()) {
      return false;
    }
    double[] measures = memory.grow(new double[0], rowCount);
    int count = 0;
    for (Batch batch : rows) {
      ColumnVector values = batch.getColumn(ranking.measure().column());
      for (int row = 0; row < batch.rowCount(); row++) {
        measures[count++] = values.isNull(row) ? 0 : getValue(values, row);
      }
    }
    memory.release((long) Double.BYTES * measures.length);
    return findCutoff(measures, count, ranking.topGroupCount() - 1)
        == findCutoff(measures, count, ranking.getBoundCount());
  }

  /** Returns the largest sum after the {@code skippedCount} largest. Most sums may be equal. */
  private static double findCutoff(double[] sums, int groupCount, int skippedCount) {
    PriorityQueue<Double> largest = new PriorityQueue<>();
    Arrays.stream(sums, 0, skippedCount + 1).forEach(largest::add);
    double cutoff = largest.element();
    for (int group = skippedCount + 1; group < groupCount; group++) {
      if (sums[group] > cutoff) {
        largest.remove();
        largest.add(sums[group]);
        cutoff = largest.element();
      }
    }
    return cutoff;
  }

  private static GroupBounds listLargest(
      GroupTable table, double[] sums, double threshold, int maxGroupCount) {
    int groupCount = table.getGroupCount();
    double cutoff = groupCount <= maxGroupCount ? 0 : findCutoff(sums, groupCount, maxGroupCount);
    int[] listed = IntStream.range(0, groupCount).filter(group -> sums[group] > cutoff).toArray();
    double[] excesses = Arrays.stream(listed).mapToDouble(group -> sums[group] - cutoff).toArray();
    return new GroupBounds(
        Batches.appendColumns(
            new Batch(table.getKeys(listed), listed.length),
            List.of(new DoubleVector(excesses, null, listed.length))),
        threshold + cutoff);
  }
}
