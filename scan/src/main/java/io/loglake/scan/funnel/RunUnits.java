package io.loglake.scan.funnel;

import io.loglake.scan.group.RangeBatch;

/** Finds or adds the units of a batch of single rows, by their runs. */
final class RunUnits {
  static final int MAX_COUNT = FunnelSegment.MAX_BATCH_RUNS;

  /** The input and the output of {@link #findUnits}. */
  final int[] runs = new int[MAX_COUNT];

  final int[] units = new int[MAX_COUNT];

  private final FunnelContext context;
  private final FunnelUnits allUnits;
  private final int[] outputGroups = new int[MAX_COUNT];
  private final RangeBatch singleRows = new RangeBatch();
  private final long[] groups = new long[MAX_COUNT];

  RunUnits(FunnelContext context, FunnelUnits allUnits) {
    this.context = context;
    this.allUnits = allUnits;
  }

  /**
   * Takes one of {@code rows} in each run. The groupings must be bound to the segment whose key
   * ordinals are at {@code runOrdinals}.
   */
  void findUnits(long runOrdinals, int[] rows, int count) {
    FunnelQuery query = context.getQuery();
    if (query.isGrouped()) {
      singleRows.clear(true);
      singleRows.ensureCapacity(MAX_COUNT + Long.SIZE);
      singleRows.count = count;
      System.arraycopy(runs, 0, singleRows.runs, 0, count);
      System.arraycopy(rows, 0, singleRows.rows, 0, count);
      query.outputGrouping.findGroups(singleRows);
      System.arraycopy(singleRows.groups, 0, outputGroups, 0, count);
      query.hiddenGrouping.findGroups(singleRows);
      for (int index = 0; index < count; index++) {
        groups[index] = FunnelUnits.packGroups(outputGroups[index], singleRows.groups[index]);
      }
    }
    allUnits.reserveUnits(count);
    allUnits.addUnits(runOrdinals, runs, 0, count, groups, units);
  }
}
