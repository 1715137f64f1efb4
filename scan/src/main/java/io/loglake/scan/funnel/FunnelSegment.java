package io.loglake.scan.funnel;

import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.engine.memory.QueryContext;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.ScanFilter;
import io.loglake.scan.filter.Selection;
import io.loglake.scan.task.ScanTask;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A funnel's conditions bound to one segment, and the segment's runs in the current part. */
final class FunnelSegment {
  private static final int BATCH_ROWS = 1 << 15;
  private static final int MIN_LONG_RUN_ROWS = 256;

  /** The first runs of a hot key usually decide it. */
  private static final int LONG_BATCH_RUNS = 4;

  static final int MAX_BATCH_RUNS = 1024;

  final SegmentReader reader;
  final Runs runs;

  /** The address of the key ordinal of each run. */
  final long runOrdinals;

  /** The WHERE clause without the conditions that the steps imply and the exact time range. */
  final Selection filter;

  /** Whether {@link #filter} selects only a part of some run. */
  final boolean hasRowFilter;

  /** With {@link #filter}, the rows that make a unit exist; null for the rows of the steps. */
  final @Nullable Selection existence;

  /** A row satisfies a step if both {@link #filter} and that element select it. */
  final Selection[] steps;

  /** The FILTER clause, if rows that satisfy no step can interrupt a chain. */
  final @Nullable Selection callFilter;

  /** The runs that may have a row of a unit. */
  final long[] selectedRuns;

  /** The runs that may have a row outside the time range, or a NULL time. */
  final long[] clippedRuns;

  final RunTimeFilter timeFilter;

  /** The number of runs to read at once. */
  final int batchRunCount;

  int firstRun;
  int endRun;

  private final FunnelQuery query;
  private final KeyOrdinals ordinals;
  private final BucketParts parts;
  private final boolean hasCertainSteps;
  private @Nullable TimeColumn times;
  private int @Nullable [] outputGroups;

  private FunnelSegment(
      FunnelQuery query,
      SegmentReader reader,
      KeyOrdinals ordinals,
      Selection filter,
      RunTimeFilter timeFilter,
      QueryContext context) {
    this.query = query;
    this.reader = reader;
    parts = new BucketParts(reader);
    this.ordinals = ordinals;
    this.filter = filter;

    runs = reader.getRuns();
    hasRowFilter = !Arrays.equals(filter.getAnyRuns(), filter.getAllRuns());
    batchRunCount =
        hasLongRuns(runs)
            ? LONG_BATCH_RUNS
            : Math.clamp(
                (long) BATCH_ROWS * runs.getRunCount() / runs.getRowCount(), 1, MAX_BATCH_RUNS);
    runOrdinals = ordinals.getRunOrdinals(reader);
    Selection candidates = filter.selectWholeRuns();
    steps = new Selection[query.stepCount];
    Arrays.setAll(
        steps, step -> ScanFilter.restrict(candidates, query.steps.get(step), reader, context));
    callFilter =
        query.readsAllRows
            ? ScanFilter.restrict(candidates, query.callFilter, reader, context)
            : null;
    boolean hasNullTimes = query.selectsNullTimes && runs.getTimes().minMillis() == Long.MIN_VALUE;
    existence =
        query.selectsOnlySteps && !hasNullTimes
            ? null
            : ScanFilter.restrict(candidates, query.impliedConditions, reader, context);
    long[][] runsByStep = new long[steps.length][];
    boolean isCertain = !hasRowFilter && steps.length < Byte.SIZE;
    for (int step = 0; step < steps.length; step++) {
      runsByStep[step] = steps[step].getAnyRuns();
      isCertain &= Bitmaps.isEmpty(steps[step].getUncertainRuns());
    }
    selectedRuns = existence != null ? existence.getAnyRuns() : RunBounds.uniteRuns(runsByStep, 0);
    hasCertainSteps = isCertain;
    clippedRuns = new long[selectedRuns.length];
    this.timeFilter = timeFilter;
    for (int word = 0; word < clippedRuns.length; word++) {
      clippedRuns[word] = timeFilter.earlyRuns[word] | timeFilter.lateRuns[word];
    }
  }

  /** Returns null if no run is selected. */
  static @Nullable FunnelSegment tryBind(
      ScanTask task,
      FunnelQuery query,
      ScanFilter filter,
      KeyOrdinals ordinals,
      SegmentReader reader) {
    RunTimeFilter times = new RunTimeFilter(reader.getRuns(), query);
    Selection selection =
        filter.restrictKeys(Selection.selectAll(reader.getRuns()).restrict(times), reader);
    selection =
        ScanFilter.restrict(
            selection.selectWholeRuns(), query.otherConditions, reader, task.context);
    task.recordRows(reader, selection);
    return selection.isEmpty()
        ? null
        : new FunnelSegment(query, reader, ordinals, selection, times, task.context);
  }

  /** Moves to the runs between the current part and {@code endPart} of {@link BucketParts}. */
  void advancePart(int endPart) {
    firstRun = endRun;
    endRun = parts.findFirstRun(endPart);
  }

  /** Returns the bits of {@code bitmap[word]} whose runs are in the current part. */
  long selectPartRuns(long[] bitmap, int word) {
    return StepMasks.selectRange(bitmap, word, firstRun, endRun);
  }

  /** Makes the query's groupings read this segment. */
  void bindGroupings() {
    query.bindGroupings(ordinals, reader);
  }

  /** Returns none if only the rows can tell. The groupings must be bound. */
  int[] listOutputGroups() {
    if (outputGroups == null) {
      outputGroups =
          query.outputGrouping.isEmpty() ? new int[1] : query.outputGrouping.listGroups(reader);
    }
    return outputGroups;
  }

  /** Returns whether a run within the time range has each of its {@link RunList#steps}. */
  boolean hasCertainSteps() {
    return hasCertainSteps;
  }

  /** Returns whether a condition selects rows within the long runs of hot keys. */
  boolean filtersLongRuns() {
    return hasRowFilter && hasLongRuns(runs);
  }

  static boolean hasLongRuns(Runs runs) {
    return runs.getRowCount() >= (long) MIN_LONG_RUN_ROWS * runs.getRunCount();
  }

  TimeColumn getTimes() {
    if (times == null) {
      times = reader.getTimes();
    }
    return times;
  }
}
