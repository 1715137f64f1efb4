package io.loglake.scan.streaming;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.format.DensePage;
import io.loglake.format.FetchedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The columns of the current page, each decoded on first use. */
final class DecodedPage {
  private static final ColumnVector PLACEHOLDER = new LongVector(new long[0], null, 0);

  private final List<DataType> types;
  private final @Nullable ColumnVector[] vectors;

  /** Batches have only copies of their values, so the next page overwrites them. */
  private final @Nullable DensePage[] buffers;

  private final BitSet bufferedColumns = new BitSet();
  private @Nullable FetchedRows rows;

  DecodedPage(List<DataType> types) {
    this.types = types;
    vectors = new ColumnVector[types.size()];
    buffers = new DensePage[types.size()];
  }

  void setRows(FetchedRows rows) {
    this.rows = rows;
    Arrays.fill(vectors, null);
    bufferedColumns.clear();
  }

  ColumnVector getColumn(int index) {
    ColumnVector vector = vectors[index];
    if (vector == null) {
      vector = getRows().decodeColumn(index);
      vectors[index] = vector;
    }
    return vector;
  }

  /**
   * Returns {@code columns} at the ascending {@code positions[0..rowCount)}, and placeholders for
   * the others. Ignores {@code positions} if {@code rowCount} is that of the page.
   */
  Batch gatherRows(BitSet columns, int[] positions, int rowCount) {
    List<ColumnVector> result = new ArrayList<>(vectors.length);
    for (int index = 0; index < vectors.length; index++) {
      result.add(columns.get(index) ? gatherColumn(index, positions, rowCount) : PLACEHOLDER);
    }
    return new Batch(result, rowCount);
  }

  private ColumnVector gatherColumn(int index, int[] positions, int rowCount) {
    if (rowCount == getRows().getRowCount()) {
      return getColumn(index);
    }
    if (vectors[index] instanceof ColumnVector vector) {
      return vector.gather(positions, rowCount);
    }
    return getDenseColumn(index).gatherRows(types.get(index), positions, rowCount);
  }

  /** The result is valid until the next call of {@link #setRows}. */
  DensePage getDenseColumn(int index) {
    if (!bufferedColumns.get(index)) {
      buffers[index] = getRows().decodeDensePage(index, buffers[index]);
      bufferedColumns.set(index);
    }
    return Objects.requireNonNull(buffers[index]);
  }

  private FetchedRows getRows() {
    return Objects.requireNonNull(rows);
  }
}
