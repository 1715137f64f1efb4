package io.loglake.scan.funnel;

import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.CohortFilter;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.filter.RunBoundaries;
import io.loglake.scan.filter.ScanFilter;
import io.loglake.scan.filter.Selection;
import io.loglake.scan.task.ScanTask;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A funnel's conditions as bitmaps of the rows of one segment, and the rows of the current part.
 */
final class RowSegment {
  final SegmentReader reader;
  final RunBoundaries boundaries;

  /** The address of the key ordinal of each run. */
  final long runOrdinals;

  /** After {@link #bindLaterSteps}, the rows that get a unit. */
  final long[] selectedRows;

  /** By step, the selected rows that satisfy it and have a time. */
  final long[][] stepRows;

  /** The selected rows that can affect a level. */
  final long[] eventRows;

  /** The runs whose rows may belong to several units, or null for all. */
  long @Nullable [] mixedRuns;

  boolean hasMixedRuns;

  int firstRow;
  int endRow;

  private final FunnelQuery query;
  private final KeyOrdinals ordinals;
  private final BucketParts parts;
  private final boolean hasNullTimes;
  private boolean hasParts;

  private RowSegment(FunnelQuery query, KeyOrdinals ordinals, SegmentReader reader, long[] rows) {
    this.query = query;
    this.ordinals = ordinals;
    this.reader = reader;
    parts = new BucketParts(reader);
    boundaries = new RunBoundaries(reader);
    runOrdinals = ordinals.getRunOrdinals(reader);
    hasNullTimes =
        query.selectsNullTimes && reader.getRuns().getTimes().minMillis() == Long.MIN_VALUE;
    selectedRows = rows;
    eventRows = rows.clone();
    if (hasNullTimes) {
      dropNullTimes();
    }
    stepRows = new long[query.stepCount][];
    stepRows[0] = selectRows(eventRows, query.steps.getFirst());
  }

  /**
   * Binds the WHERE clause and the first step, or returns null if no row is selected. Reserves all
   * bitmaps from {@code memory}.
   */
  static @Nullable RowSegment tryBind(
      ScanTask task,
      FunnelQuery query,
      ScanFilter filter,
      KeyOrdinals ordinals,
      SegmentReader reader,
      MemoryAccount memory) {
    Selection selection =
        new ScanFilter(
                filter.times(),
                filter.keys(),
                filter.cohorts(),
                query.otherConditions,
                filter.context())
            .selectForRowBitmap(reader);
    task.recordRows(reader, selection);
    if (selection.isEmpty()) {
      return null;
    }
    memory.reserve(
        (query.stepCount + query.aggregate.calls().size() + 3L)
            * reader.getRuns().getRowCount()
            / Byte.SIZE);
    // The selection is discarded, so its bitmap may be changed.
    return new RowSegment(
        query,
        ordinals,
        reader,
        selection.findRowBitmap() instanceof long[] rows
            ? rows
            : selection.createRowBitmap(reader));
  }

  /**
   * Binds the other steps, for all keys or only for {@code startingKeys}: those that have the first
   * step.
   */
  void bindLaterSteps(@Nullable CohortFilter startingKeys) {
    if (startingKeys != null) {
      startingKeys.restrictRows(reader, eventRows);
    }
    for (int step = 1; step < stepRows.length; step++) {
      stepRows[step] = selectRows(eventRows, query.steps.get(step));
    }
    if (query.readsAllRows) {
      ScanFilter.restrictRowBitmap(eventRows, query.callFilter, reader);
    } else {
      Arrays.fill(eventRows, 0);
      for (long[] rows : stepRows) {
        Bitmaps.unite(eventRows, rows);
      }
    }
    if (query.selectsOnlySteps && !hasNullTimes && !query.readsAllRows && startingKeys == null) {
      Bitmaps.intersect(selectedRows, eventRows);
    } else {
      ScanFilter.restrictRowBitmap(selectedRows, query.impliedConditions, reader);
    }
  }

  /** Deselects the rows that cannot affect a level, and returns them. */
  long[] removeOtherRows() {
    long[] otherRows = selectedRows.clone();
    Bitmaps.subtract(otherRows, eventRows);
    Bitmaps.intersect(selectedRows, eventRows);
    return otherRows;
  }

  private void findMixedRuns() {
    bindGroupings();
    if (query.hasConstantRuns()) {
      long[] runs = Bitmaps.createEmpty(reader.getRuns().getRunCount());
      if (query.outputGrouping.hasMixedRuns() || query.hiddenGrouping.hasMixedRuns()) {
        boundaries.markRuns(selectedRows, runs);
      }
      // Where a run has under two rows, testing it costs more than it saves.
      mixedRuns =
          2L * Bitmaps.countBits(runs) > Bitmaps.countBits(selectedRows)
              ? null
              : query.findMixedRuns(runs);
    }
    hasMixedRuns = mixedRuns == null || !Bitmaps.isEmpty(mixedRuns);
  }

  /** Moves to the rows between the current part and {@code endPart} of {@link BucketParts}. */
  void advancePart(int endPart) {
    if (!hasParts) {
      hasParts = true;
      findMixedRuns();
    }
    firstRow = endRow;
    endRow = reader.getRuns().getStart(parts.findFirstRun(endPart));
  }

  /** Makes the query's groupings read this segment. */
  void bindGroupings() {
    query.bindGroupings(ordinals, reader);
  }

  /** Returns a new bitmap of those {@code rows} that satisfy all {@code conditions}. */
  long[] selectRows(long[] rows, List<Condition> conditions) {
    long[] matches = rows.clone();
    ScanFilter.restrictRowBitmap(matches, conditions, reader);
    return matches;
  }

  private void dropNullTimes() {
    Runs runs = reader.getRuns();
    long[] nullRuns = Bitmaps.createEmpty(runs.getRunCount());
    for (int run = 0; run < runs.getRunCount(); run++) {
      if (runs.getMinTime(run) == Long.MIN_VALUE) {
        Bitmaps.setBit(nullRuns, run);
      }
    }
    for (int word = 0; word < eventRows.length - 1; word++) {
      eventRows[word] &= ~boundaries.expandRuns(nullRuns, word);
    }
  }
}
