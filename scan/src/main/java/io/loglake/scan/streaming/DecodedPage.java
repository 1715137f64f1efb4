package io.loglake.scan.streaming;

import io.loglake.cache.derived.DerivedColumns;
import io.loglake.cache.source.PageDecoder;
import io.loglake.core.table.Column;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.expression.Evaluator;
import io.loglake.engine.memory.Batches;
import io.loglake.format.DataFileWriter;
import io.loglake.format.DensePage;
import io.loglake.format.FetchedRows;
import io.loglake.format.RowRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A selection of the rows of the current page, whose columns are decoded on first use. */
final class DecodedPage {
  private static final ColumnVector PLACEHOLDER = new LongVector(new long[0], null, 0);
  private static final int[] ALL_POSITIONS =
      Batches.createRange(0, DataFileWriter.COMPACTED_PAGE_ROWS);

  private final List<Column> columns;
  private final PageDecoder decoder;
  private final Map<Column, ColumnVector> unusedInputs = new HashMap<>();

  /** The next page overwrites these. */
  private final @Nullable DensePage[] buffers;

  private final BitSet decodedColumns = new BitSet();

  /** The columns that have a value in each selected row. */
  private final BitSet presentColumns = new BitSet();

  private @Nullable FetchedRows rows;
  private final int[] positions = new int[ALL_POSITIONS.length];
  private final int[] matches = new int[ALL_POSITIONS.length];
  private int selectedCount;

  DecodedPage(List<Column> columns, PageDecoder decoder) {
    this.columns = columns;
    this.decoder = decoder;
    buffers = new DensePage[columns.size()];
  }

  /** Selects {@code pageRows}, which are in one page. */
  void setRows(FetchedRows pageRows) {
    rows = pageRows.selectWholePage();
    decodedColumns.clear();
    presentColumns.clear();
    selectedCount = 0;
    for (RowRange range : pageRows.getRowsInPage()) {
      System.arraycopy(ALL_POSITIONS, range.start(), positions, selectedCount, range.getRowCount());
      selectedCount += range.getRowCount();
    }
  }

  boolean isEmpty() {
    return selectedCount == 0;
  }

  /** {@code removedRows} has positions in the whole page. */
  void removeRows(BitSet removedRows) {
    if (!removedRows.isEmpty()) {
      int count = 0;
      for (int index = 0; index < selectedCount; index++) {
        positions[count] = positions[index];
        count += removedRows.get(positions[index]) ? 0 : 1;
      }
      selectedCount = count;
    }
  }

  void retainTimes(PageSplit split) {
    LongVector times = (LongVector) viewColumn(PageScan.TIME_INDEX);
    int count = 0;
    for (int index = 0; index < times.size(); index++) {
      positions[count] = positions[index];
      count +=
          split.containsTime(times.isNull(index) ? Long.MIN_VALUE : times.values()[index]) ? 1 : 0;
    }
    selectedCount = count;
  }

  /** Deselects the rows in which a column that is no map is NULL. */
  void retainPresentRows(int columnIndex) {
    if (!presentColumns.get(columnIndex)) {
      selectedCount = decodeColumn(columnIndex).retainPresentRows(positions, selectedCount);
      presentColumns.set(columnIndex);
    }
  }

  void retainMatches(Evaluator predicate, BitSet predicateColumns) {
    int count = predicate.selectRows(createBatch(predicateColumns, this::viewColumn), matches);
    if (selectedCount == getRows().getRowCount()) {
      System.arraycopy(matches, 0, positions, 0, count);
    } else {
      for (int index = 0; index < count; index++) {
        positions[index] = positions[matches[index]];
      }
    }
    selectedCount = count;
  }

  /** Returns a copy of the selected rows, with placeholders for all but {@code outputColumns}. */
  Batch copyRows(BitSet outputColumns) {
    return createBatch(outputColumns, this::copyColumn);
  }

  private Batch createBatch(BitSet indexes, IntFunction<ColumnVector> reader) {
    List<ColumnVector> vectors = new ArrayList<>(buffers.length);
    for (int index = 0; index < buffers.length; index++) {
      vectors.add(indexes.get(index) ? reader.apply(index) : PLACEHOLDER);
    }
    return new Batch(vectors, selectedCount);
  }

  /** As {@link #copyColumn}, but the result is valid only for the current page. */
  private ColumnVector viewColumn(int index) {
    DensePage page = decodeColumn(index);
    return (page.presence() == null || presentColumns.get(index))
            && page.values().size() == selectedCount
        ? page.getTypedValues(columns.get(index).type())
        : copyColumn(index);
  }

  private ColumnVector copyColumn(int index) {
    return decodeColumn(index).gatherRows(columns.get(index).type(), positions, selectedCount);
  }

  private DensePage decodeColumn(int index) {
    if (!decodedColumns.get(index)) {
      Column column = columns.get(index);
      DensePage page = decoder.decodeDensePage(getRows(), column, buffers[index], unusedInputs);
      // The keys of one map share an array of codes.
      buffers[index] =
          DerivedColumns.isDerived(column)
                  && page.values()
                      instanceof DictionaryVector(int[] codes, BytesVector dictionary, int size)
              ? new DensePage(
                  new DictionaryVector(Arrays.copyOf(codes, size), dictionary, size),
                  page.presence(),
                  page.rowCount())
              : page;
      decodedColumns.set(index);
    }
    return Objects.requireNonNull(buffers[index]);
  }

  private FetchedRows getRows() {
    return Objects.requireNonNull(rows);
  }
}
