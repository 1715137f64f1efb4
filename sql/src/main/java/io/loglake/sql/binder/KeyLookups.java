package io.loglake.sql.binder;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableWrite;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Narrows the search for the primary keys of a few new rows to a filter that prunes the scan. */
public final class KeyLookups {
  private static final int MAX_ROW_COUNT = 1000;

  private KeyLookups() {}

  /**
   * Returns the {@code bucket_by} values of the rows that {@code write} inserts, or none if the
   * search must read every key.
   */
  public static List<@Nullable Object> listBucketKeys(TableWrite write) {
    TableSchema schema = write.table().schema();
    Column column = schema.getColumn(schema.bucketFieldId());
    List<@Nullable Object> values = new ArrayList<>();
    if (!column.isHidden()
        && write.insertedFiles().isEmpty()
        && write.countInsertedRows() <= MAX_ROW_COUNT) {
      int columnIndex = schema.getColumnIndex(column.fieldId());
      for (Batch rows : write.insertedRows()) {
        for (int row = 0; row < rows.rowCount(); row++) {
          values.add(Vectors.getValue(rows.getColumn(columnIndex), column.type(), row));
        }
      }
    }
    return values;
  }
}
