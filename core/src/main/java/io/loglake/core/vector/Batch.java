package io.loglake.core.vector;

import static io.loglake.core.ShortLists.mapList;
import static io.loglake.core.ShortLists.sumLongs;

import java.util.List;

/** Rows in columnar form. Every column has {@code rowCount} values; there may be no column. */
public record Batch(List<ColumnVector> columns, int rowCount) {
  public ColumnVector getColumn(int index) {
    return columns.get(index);
  }

  /** Returns the rows at {@code positions[0..count)}. */
  public Batch gather(int[] positions, int count) {
    return new Batch(mapList(columns, column -> column.gather(positions, count)), count);
  }

  public long getSizeBytes() {
    return sumLongs(columns, ColumnVector::getSizeBytes);
  }
}
