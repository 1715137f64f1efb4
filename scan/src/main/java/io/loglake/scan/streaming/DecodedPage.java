package io.loglake.scan.streaming;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.format.FetchedRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The columns of one page, each decoded on first use. */
final class DecodedPage {
  private final FetchedRows rows;
  private final @Nullable ColumnVector[] vectors;

  DecodedPage(FetchedRows rows, int columnCount) {
    this.rows = rows;
    vectors = new ColumnVector[columnCount];
  }

  ColumnVector getColumn(int index) {
    ColumnVector vector = vectors[index];
    if (vector == null) {
      vector = rows.decodeColumn(index);
      vectors[index] = vector;
    }
    return vector;
  }

  /**
   * Returns {@code columns} at {@code positions[0..rowCount)}, and placeholders for the others.
   * Ignores {@code positions} if {@code rowCount} is that of the page.
   */
  Batch gatherRows(BitSet columns, int[] positions, int rowCount) {
    List<ColumnVector> result = new ArrayList<>(vectors.length);
    for (int index = 0; index < vectors.length; index++) {
      result.add(
          !columns.get(index)
              ? new LongVector(new long[0], null, 0)
              : rowCount == rows.getRowCount()
                  ? getColumn(index)
                  : getColumn(index).gather(positions, rowCount));
    }
    return new Batch(result, rowCount);
  }
}
