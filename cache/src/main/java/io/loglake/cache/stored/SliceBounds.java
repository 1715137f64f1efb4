package io.loglake.cache.stored;

import io.loglake.cache.dictionary.KeyOrder;
import io.loglake.core.table.Column;
import io.loglake.core.vector.ColumnVector;
import io.loglake.format.FilePages;
import io.loglake.format.RowRange;
import java.util.ArrayList;
import java.util.List;

/** Divides the rows of a file into slices. A slice has whole bucket keys, or a part of one. */
final class SliceBounds {
  /** A slice has under twice this many rows, and a key of more rows has its own slices. */
  static final int SLICE_ROWS = 8192;

  private final List<Bounds> slices = new ArrayList<>();
  private int sliceStart;
  private int keyStart;

  record Bounds(RowRange rows, boolean isPartOfKey) {}

  private SliceBounds() {}

  static List<Bounds> findSlices(FilePages file) {
    SliceBounds bounds = new SliceBounds();
    Column keyColumn = file.schema().getColumn(file.schema().bucketFieldId());
    ColumnVector previous = null;
    for (int page = 0; page < file.pages().size(); page++) {
      RowRange rows = file.pages().get(page);
      ColumnVector keys = KeyOrder.flattenKeys(file.fetchPage(keyColumn, page).decodeColumn(0));
      if (previous != null && KeyOrder.compareKeys(previous, previous.size() - 1, keys, 0) != 0) {
        bounds.finishKey(rows.start());
      }
      for (int row = 1; row < keys.size(); row++) {
        if (KeyOrder.compareKeys(keys, row - 1, keys, row) != 0) {
          bounds.finishKey(rows.start() + row);
        }
      }
      previous = keys;
    }
    bounds.finishKey(file.getRowCount());
    bounds.finishSlice(file.getRowCount(), false);
    return bounds.slices;
  }

  private void finishKey(int keyEnd) {
    long rowCount = keyEnd - keyStart;
    if (rowCount > SLICE_ROWS) {
      finishSlice(keyStart, false);
      long partCount = Math.ceilDiv(rowCount, SLICE_ROWS);
      for (int part = 1; part <= partCount; part++) {
        finishSlice(keyStart + (int) (rowCount * part / partCount), true);
      }
    } else if (keyEnd - sliceStart >= SLICE_ROWS) {
      finishSlice(keyEnd, false);
    }
    keyStart = keyEnd;
  }

  private void finishSlice(int end, boolean isPartOfKey) {
    if (end > sliceStart) {
      slices.add(new Bounds(new RowRange(sliceStart, end), isPartOfKey));
      sliceStart = end;
    }
  }
}
