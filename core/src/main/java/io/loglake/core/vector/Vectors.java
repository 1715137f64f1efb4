package io.loglake.core.vector;

import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Conversion between vectors and boxed values, for code off the hot paths. Long-backed types box as
 * Long, including BOOLEAN and the unscaled value of DECIMAL; see {@code TypeKind} for the rest.
 */
public final class Vectors {
  private Vectors() {}

  public static @Nullable Object getValue(ColumnVector vector, DataType type, int position) {
    if (vector.isNull(position)) {
      return null;
    }
    return switch (vector) {
      case LongVector longs -> longs.values()[position];
      case DoubleVector doubles -> doubles.values()[position];
      case BytesVector bytes ->
          type.kind() == TypeKind.BINARY
              ? Arrays.copyOfRange(
                  bytes.bytes(), bytes.offsets()[position], bytes.offsets()[position + 1])
              : bytes.getString(position);
      case DictionaryVector encoded ->
          getValue(encoded.dictionary(), type, encoded.codes()[position]);
      case ObjectVector objects -> objects.values()[position];
      case MapVector maps -> {
        Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
        for (int entry = maps.offsets()[position]; entry < maps.offsets()[position + 1]; entry++) {
          entries.put(
              getValue(maps.keys(), DataType.VARCHAR, entry),
              getValue(maps.values(), DataType.VARCHAR, entry));
        }
        yield entries;
      }
    };
  }

  public static ColumnVector createVector(DataType type, List<? extends @Nullable Object> values) {
    VectorBuilder builder = new VectorBuilder(type);
    values.forEach(builder::appendValue);
    return builder.build();
  }

  /** Builds a batch from rows of boxed values. */
  public static Batch createBatch(
      List<DataType> types, List<? extends List<? extends @Nullable Object>> rows) {
    List<ColumnVector> columns = new ArrayList<>();
    for (int index = 0; index < types.size(); index++) {
      VectorBuilder builder = new VectorBuilder(types.get(index));
      for (List<? extends @Nullable Object> row : rows) {
        builder.appendValue(row.get(index));
      }
      columns.add(builder.build());
    }
    return new Batch(columns, rows.size());
  }

  /** Returns the rows of {@code batch} as boxed values. */
  public static List<List<@Nullable Object>> toRows(List<DataType> types, Batch batch) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int position = 0; position < batch.rowCount(); position++) {
      List<@Nullable Object> row = new ArrayList<>();
      for (int index = 0; index < types.size(); index++) {
        row.add(getValue(batch.getColumn(index), types.get(index), position));
      }
      rows.add(row);
    }
    return rows;
  }

  /** Returns a VARCHAR or BINARY vector without dictionary encoding. */
  public static BytesVector flatten(ColumnVector vector) {
    return vector instanceof DictionaryVector encoded ? encoded.flatten() : (BytesVector) vector;
  }
}
