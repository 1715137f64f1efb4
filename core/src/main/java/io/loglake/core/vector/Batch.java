package io.loglake.core.vector;

import java.util.List;

/** Rows in columnar form. Every column has {@code rowCount} values; there may be no column. */
public record Batch(List<ColumnVector> columns, int rowCount) {
  public ColumnVector getColumn(int index) {
    return columns.get(index);
  }

  /** Returns the rows at {@code positions[0..count)}. */
  public Batch gather(int[] positions, int count) {
    return new Batch(
        columns.stream().map(column -> column.gather(positions, count)).toList(), count);
  }

  public long getSizeBytes() {
    return columns.stream().mapToLong(ColumnVector::getSizeBytes).sum();
  }
}
