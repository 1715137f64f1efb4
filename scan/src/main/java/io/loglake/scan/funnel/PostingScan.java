package io.loglake.scan.funnel;

import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.column.Runs;
import io.loglake.core.table.TimeRange;
import org.jspecify.annotations.Nullable;

/**
 * Computes the units of one part from their postings. Only those with the first two steps read and
 * sort the times of their events. Its buffers are reused between parts and queries.
 */
final class PostingScan {
  private static final int STEP_ROW_INTS = 4;

  private final FunnelContext context;
  private final FunnelUnits units;
  private final RunUnits batch;
  private final UnitEvents events;

  /** Beside {@link RunUnits#runs}: each posting's row, and its flags as for its code. */
  private final int[] batchRows = new int[RunUnits.MAX_COUNT];

  private final long[] batchFlags = new long[RunUnits.MAX_COUNT];

  /** The positions in the batch whose time or code must be read. */
  private final int[] positions = new int[RunUnits.MAX_COUNT];

  /** For each, the distance from its row to its entry of the column, and then its code. */
  private final int[] codes = new int[RunUnits.MAX_COUNT];

  /** The rows with a step, each as {@link #STEP_ROW_INTS} ints: its unit, steps, run and row. */
  private int[] stepRows = new int[0];

  private int stepRowEnd;
  private int rowCount;

  /** The other paths may use {@code units}, {@code batch} and {@code events} between calls. */
  PostingScan(FunnelContext context, FunnelUnits units, RunUnits batch, UnitEvents events) {
    this.context = context;
    this.units = units;
    this.batch = batch;
    this.events = events;
  }

  /** Returns the units of the postings from the cursors of {@code funnel} to {@code endPart}. */
  UnitResults computeLevels(PostingFunnel funnel, int endPart) {
    FunnelQuery query = context.getQuery();
    units.clear(funnel.ordinals.getLimit());
    events.count = 0;
    rowCount = 0;
    stepRowEnd = 0;
    int[] cursorEnds = new int[funnel.cursors.size()];
    for (int position = 0; position < cursorEnds.length; position++) {
      readPostings(funnel, funnel.cursors.get(position), endPart);
      cursorEnds[position] = stepRowEnd;
    }
    for (int position = 0; position < cursorEnds.length; position++) {
      addEvents(
          funnel.cursors.get(position).segment.rows(),
          position == 0 ? 0 : cursorEnds[position - 1],
          cursorEnds[position]);
    }
    for (int unit = 0; unit < units.count; unit++) {
      units.levels[unit] = units.seenSteps[unit] & 1;
    }
    if (query.needsEvents) {
      units.eventResults = context.memory.grow(units.eventResults, units.count);
    }
    UnitResults results = units.getResults();
    if (events.count > 0) {
      events.matchEvents(results);
    }
    return results;
  }

  /** Returns the number of selected rows in the last part. */
  int getRowCount() {
    return rowCount;
  }

  private void readPostings(PostingFunnel funnel, PostingCursor cursor, int endPart) {
    FunnelQuery query = context.getQuery();
    PostingFunnel.Segment segment = cursor.segment;
    TimeRange times = segment.rows().runs().getTimes();
    int endRow = segment.findFirstRow(endPart);
    for (int count; (count = cursor.readRows(endRow, batchRows, batchFlags)) > 0; ) {
      context.checkCanceled();
      for (int position = 0; position < count; position++) {
        batch.runs[position] = segment.boundaries().findRun(batchRows[position]);
      }
      if (times.minMillis() < query.minTime || times.maxMillis() > query.maxTime) {
        count = restrictTimes(segment.rows(), count);
      }
      readUnknownFlags(segment.rows(), count, funnel.flagsByCode);
      count = retainSelectedRows(segment.selectedRuns(), count);
      if (count > 0) {
        if (query.isGrouped()) {
          query.bindGroupings(funnel.ordinals, segment.reader());
        }
        batch.findUnits(segment.runOrdinals(), batchRows, count);
        addStepRows(count);
      }
    }
  }

  /**
   * Removes the rows whose run lies outside the time range, and returns the count of the others. Of
   * those, it reads and deselects by their times the ones whose run may be cut.
   */
  private int restrictTimes(CodedRows rows, int count) {
    Runs runs = rows.runs();
    long minTime = context.getQuery().minTime;
    long maxTime = context.getQuery().maxTime;
    int lowRank = minTime <= runs.getTimes().minMillis() ? -1 : runs.findRank(minTime);
    int highRank =
        maxTime >= runs.getTimes().maxMillis() ? Short.MAX_VALUE : runs.findRank(maxTime);
    int keptCount = 0;
    int cutCount = 0;
    for (int position = 0; position < count; position++) {
      int run = batch.runs[position];
      int minRank = runs.getMinRank(run);
      int maxRank = runs.getMaxRank(run);
      batch.runs[keptCount] = run;
      batchRows[keptCount] = batchRows[position];
      batchFlags[keptCount] = batchFlags[position];
      positions[cutCount] = keptCount;
      int isKept = ~(maxRank - lowRank | highRank - minRank) >>> 31;
      cutCount += isKept & (minRank - lowRank - 1 | highRank - maxRank - 1) >>> 31;
      keptCount += isKept;
    }
    // A loop of loads alone overlaps their cache misses.
    int sum = 0;
    for (int cut = 0; cut < cutCount; cut++) {
      sum +=
          rows.times().getOffset(batchRows[positions[cut]])
              + runs.getSpan(batch.runs[positions[cut]]);
    }
    Prefetcher.keepLoads(sum);
    for (int cut = 0; cut < cutCount; cut++) {
      int position = positions[cut];
      long time =
          runs.getMinTime(batch.runs[position]) + rows.times().getOffset(batchRows[position]);
      batchFlags[position] &= ~((time - minTime | maxTime - time) >> 63);
    }
    return keptCount;
  }

  private void readUnknownFlags(CodedRows rows, int count, long[] flagsByCode) {
    int unknownCount = 0;
    for (int position = 0; position < count; position++) {
      positions[unknownCount] = position;
      unknownCount += (int) (batchFlags[position] >>> 63);
    }
    // Each loop is short, so that its cache misses overlap.
    FixedColumn column = rows.column();
    for (int unknown = 0; unknown < unknownCount; unknown++) {
      int run = batch.runs[positions[unknown]];
      codes[unknown] = column.getFirstEntry(run) - rows.runs().getStart(run);
    }
    for (int unknown = 0; unknown < unknownCount; unknown++) {
      int position = positions[unknown];
      int run = batch.runs[position];
      codes[unknown] =
          (int)
              (column.isConstant(run)
                  ? column.getRunValue(run)
                  : column.getEntry(codes[unknown] + batchRows[position]));
    }
    for (int unknown = 0; unknown < unknownCount; unknown++) {
      batchFlags[positions[unknown]] = flagsByCode[codes[unknown]];
    }
  }

  private int retainSelectedRows(long @Nullable [] selectedRuns, int count) {
    int keptCount = 0;
    for (int position = 0; position < count; position++) {
      int run = batch.runs[position];
      long flags = batchFlags[position];
      batch.runs[keptCount] = run;
      batchRows[keptCount] = batchRows[position];
      batchFlags[keptCount] = flags;
      keptCount +=
          (int) (flags >>> Integer.SIZE)
              & (selectedRuns == null ? 1 : (int) (selectedRuns[run >>> 6] >>> run));
    }
    return keptCount;
  }

  private void addStepRows(int count) {
    rowCount += count;
    stepRows = context.memory.grow(stepRows, stepRowEnd + (long) STEP_ROW_INTS * count);
    int[] target = stepRows;
    int end = stepRowEnd;
    for (int position = 0; position < count; position++) {
      int steps = (int) batchFlags[position];
      units.seenSteps[batch.units[position]] |= steps;
      target[end] = batch.units[position];
      target[end + 1] = steps;
      target[end + 2] = batch.runs[position];
      target[end + 3] = batchRows[position];
      end += STEP_ROW_INTS * StepMasks.testNonZero(steps);
    }
    stepRowEnd = end;
  }

  /**
   * Adds those of the {@link #stepRows} in {@code from..to} whose units have the required steps.
   */
  private void addEvents(CodedRows rows, int from, int to) {
    int[] source = stepRows;
    int required = context.getQuery().getRequiredSteps();
    int end = from;
    for (int start = from; start < to; start += STEP_ROW_INTS) {
      int unit = source[start];
      source[end] = unit;
      source[end + 1] = source[start + 1];
      source[end + 2] = source[start + 2];
      source[end + 3] = source[start + 3];
      end += STEP_ROW_INTS & (StepMasks.testLess(units.seenSteps[unit] & required, required) - 1);
    }
    // A loop of loads alone overlaps their cache misses.
    int sum = 0;
    for (int start = from; start < end; start += STEP_ROW_INTS) {
      sum += rows.times().getOffset(source[start + 3]) + rows.runs().getSpan(source[start + 2]);
    }
    Prefetcher.keepLoads(sum);
    events.reserveEvents((end - from) / STEP_ROW_INTS);
    for (int start = from; start < end; start += STEP_ROW_INTS) {
      events.addEventIfStep(
          source[start],
          rows.runs().getMinTime(source[start + 2]) + rows.times().getOffset(source[start + 3]),
          source[start + 1]);
    }
  }
}
