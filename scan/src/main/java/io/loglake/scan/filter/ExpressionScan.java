package io.loglake.scan.filter;

import io.loglake.cache.column.CachedColumn;
import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.column.RowRanges;
import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.cache.segment.StreamedColumn;
import io.loglake.core.table.Column;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.expression.Evaluator;
import io.loglake.engine.memory.BatchMemory;
import io.loglake.engine.memory.QueryContext;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates any predicate with the engine. It decodes only the candidate rows, and one row for a
 * run in which all columns of a deterministic predicate are constant.
 */
final class ExpressionScan {
  private static final int BATCH_ROWS = 4096;
  private static final int BATCH_BYTES = 4 << 20;

  private final Runs runs;
  private final RunBoundaries boundaries;
  private final Evaluator predicate;
  private final Function<RowRanges, List<ColumnVector>> decoder;

  /** The columns that {@link #decoder} reads, or none if it reads pages. */
  private final List<CachedColumn> openColumns;

  private final int batchRowCount;

  /** The only column, if it is not cached. */
  private @Nullable StreamedColumn stream;

  /** The columns to check for constant runs, or null if every row must be evaluated. */
  private final FixedColumn @Nullable [] fixedColumns;

  private final RowRanges ranges = new RowRanges();

  /** For each row of {@link #ranges}, its word and the rows there that share its result. */
  private int[] words = new int[0];

  private long[] masks = new long[0];

  private ExpressionScan(
      SegmentReader reader,
      Evaluator predicate,
      Function<RowRanges, List<ColumnVector>> decoder,
      List<CachedColumn> openColumns,
      FixedColumn @Nullable [] fixedColumns) {
    this.predicate = predicate;
    this.decoder = decoder;
    this.openColumns = openColumns;
    this.fixedColumns = fixedColumns;
    runs = reader.getRuns();
    boundaries = new RunBoundaries(reader);
    batchRowCount = computeBatchRows(reader);
  }

  static ExpressionScan createOnColumns(
      SegmentReader reader, List<Column> columns, Evaluator predicate, boolean isDeterministic) {
    List<CachedColumn> inputs = columns.stream().map(reader::getColumn).toList();
    ExpressionScan scan =
        new ExpressionScan(
            reader,
            predicate,
            ranges -> inputs.stream().map(input -> input.readValues(ranges)).toList(),
            inputs,
            isDeterministic && inputs.stream().allMatch(FixedColumn.class::isInstance)
                ? inputs.stream().map(FixedColumn.class::cast).toArray(FixedColumn[]::new)
                : null);
    scan.stream =
        inputs.size() == 1 && inputs.getFirst() instanceof StreamedColumn stream ? stream : null;
    return scan;
  }

  /** Returns a scan for a few rows, which it reads from the files. */
  static ExpressionScan createOnPages(
      SegmentReader reader, List<Column> columns, Evaluator predicate) {
    return new ExpressionScan(
        reader,
        predicate,
        ranges -> reader.fetchValues(columns, ranges).readValues(),
        List.of(),
        null);
  }

  /** Returns how many rows of any column of a segment to decode at once. */
  static int computeBatchRows(SegmentReader reader) {
    return Math.clamp(BATCH_BYTES / Math.max(1, reader.getWidestColumnBytes()), 1, BATCH_ROWS);
  }

  /** Clears the {@code rows} for which the predicate is not true. */
  void restrictRows(long[] rows, QueryContext context) {
    if (stream != null) {
      stream.restrictRows(
          rows,
          (values, positions) ->
              selectRows(new Batch(List.of(values), values.size()), positions, context));
      return;
    }
    words = new int[Math.min(batchRowCount + Long.SIZE, Bitmaps.countBits(rows))];
    masks = new long[words.length];
    for (int word = 0; word < rows.length; word++) {
      if (rows[word] != 0) {
        addRows(word, rows[word]);
        rows[word] = 0;
        if (ranges.getRowCount() >= batchRowCount) {
          evaluateBatch(rows, context);
        }
      }
    }
    if (ranges.getCount() > 0) {
      evaluateBatch(rows, context);
    }
  }

  private void addRows(int word, long candidates) {
    long lastRows = boundaries.getLastRows(word);

    while (candidates != 0) {
      int first = Long.numberOfTrailingZeros(candidates);
      int run = boundaries.findRun((word << 6) + first);
      long laterLastRows = lastRows & -1L << first;
      long runRows = candidates & Bitmaps.maskThroughLowestBit(laterLastRows);
      int position = ranges.getRowCount();
      int length = 1;
      if (isConstant(run)) {
        words[position] = word;
        masks[position] = runRows;
        candidates &= ~runRows;
      } else {
        length = Long.numberOfTrailingZeros(~(runRows >>> first));
        for (int index = 0; index < length; index++) {
          words[position + index] = word;
          masks[position + index] = 1L << (first + index);
        }
        candidates &= ~(Bitmaps.getLowBits(length) << first);
      }
      ranges.extendRange(run, (word << 6) + first - runs.getStart(run), length);
    }
  }

  private boolean isConstant(int run) {
    if (fixedColumns == null) {
      return false;
    }
    for (FixedColumn column : fixedColumns) {
      if (!column.isConstant(run)) {
        return false;
      }
    }
    return true;
  }

  private void evaluateBatch(long[] rows, QueryContext context) {
    int[] positions = new int[ranges.getRowCount()];
    int partStart = 0;
    for (RowRanges part : SegmentReader.splitRangesByTextBytes(ranges, openColumns)) {
      int matchCount =
          selectRows(new Batch(decoder.apply(part), part.getRowCount()), positions, context);
      for (int index = 0; index < matchCount; index++) {
        int position = partStart + positions[index];
        rows[words[position]] |= masks[position];
      }
      partStart += part.getRowCount();
    }
    ranges.clear();
  }

  private int selectRows(Batch batch, int[] positions, QueryContext context) {
    context.checkCanceled();
    try (BatchMemory memory = new BatchMemory(context)) {
      memory.setSize(batch.getSizeBytes());
      return predicate.selectRows(batch, positions);
    }
  }
}
