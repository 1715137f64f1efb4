package io.loglake.scan.filter;

import io.loglake.cache.SegmentReader;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.column.Runs;
import io.loglake.core.vector.Batch;
import io.loglake.engine.QueryContext;
import io.loglake.engine.memory.BatchMemory;
import java.util.Arrays;

/** Evaluates any predicate with the engine, on the decoded rows of the candidate runs. */
final class ExpressionFilter implements RowFilter {
  private static final int BATCH_ROWS = 4096;

  private final SegmentReader reader;
  private final Runs runs;
  private final Condition condition;
  private final QueryContext context;
  private final long[] rows;

  ExpressionFilter(SegmentReader reader, Condition condition, QueryContext context) {
    this.reader = reader;
    this.condition = condition;
    this.context = context;
    runs = reader.getRuns();
    rows = Bitmaps.createEmpty(runs.getRowCount() + Long.SIZE);
  }

  @Override
  public void restrictRuns(long[] anyRuns, long[] allRuns) {
    long[] candidates = anyRuns.clone();
    Arrays.fill(anyRuns, 0);
    Arrays.fill(allRuns, 0);
    RowRanges ranges = new RowRanges();
    for (int run = 0; run < runs.getRunCount(); run++) {
      if (Bitmaps.isSet(candidates, run)) {
        ranges.addRange(run, 0, runs.getLength(run));
      }
      if (ranges.getRowCount() >= BATCH_ROWS
          || (run == runs.getRunCount() - 1 && ranges.getCount() > 0)) {
        evaluateRuns(ranges, anyRuns, allRuns);
        ranges.clear();
      }
    }
  }

  @Override
  public long matchRows(int run, int offset) {
    return Bitmaps.readBits(rows, runs.getStart(run) + offset);
  }

  private void evaluateRuns(RowRanges ranges, long[] anyRuns, long[] allRuns) {
    int[] positions = new int[ranges.getRowCount()];
    int matchCount = selectRows(ranges, positions);
    for (int range = 0, rangeStart = 0, index = 0;
        index < matchCount;
        rangeStart += ranges.getLength(range++)) {
      int run = ranges.getRun(range);
      int firstIndex = index;
      for (int shift = runs.getStart(run) - rangeStart;
          index < matchCount && positions[index] < rangeStart + ranges.getLength(range);
          index++) {
        Bitmaps.setBit(rows, positions[index] + shift);
      }
      if (index > firstIndex) {
        Bitmaps.setBit(anyRuns, run);
      }
      if (index - firstIndex == ranges.getLength(range)) {
        Bitmaps.setBit(allRuns, run);
      }
    }
  }

  /** Writes the positions of the matching rows among {@code ranges}, and returns their count. */
  private int selectRows(RowRanges ranges, int[] positions) {
    int matchCount = 0;
    int partStart = 0;
    for (RowRanges part : reader.splitByTextBytes(ranges, condition.getColumns())) {
      context.checkCanceled();
      int[] matches = new int[part.getRowCount()];
      Batch batch =
          new Batch(
              condition.getColumns().stream()
                  .map(column -> reader.getColumn(column).readValues(part))
                  .toList(),
              matches.length);
      try (BatchMemory memory = new BatchMemory(context)) {
        memory.setSize(batch.getSizeBytes());
        for (int index = 0, count = condition.getEvaluator().selectRows(batch, matches);
            index < count;
            index++) {
          positions[matchCount++] = partStart + matches[index];
        }
      }
      partStart += matches.length;
    }
    return matchCount;
  }
}
