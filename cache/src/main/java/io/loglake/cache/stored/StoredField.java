package io.loglake.cache.stored;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.ByteSource;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** A column of a file, or the values of one key of a map column. */
public record StoredField(int fieldId, @Nullable String mapKey) {
  static StoredField of(Column column) {
    return new StoredField(column.fieldId(), null);
  }

  static StoredField read(ByteSource source) {
    return new StoredField(
        source.readVarInt(),
        source.readByte() == 0
            ? null
            : new String(source.readLengthPrefixed(), StandardCharsets.UTF_8));
  }

  void write(ByteSink sink) {
    sink.writeVarLong(fieldId);
    sink.write(mapKey == null ? 0 : 1);
    if (mapKey != null) {
      sink.writeLengthPrefixed(mapKey.getBytes(StandardCharsets.UTF_8));
    }
  }

  DataType getType(TableSchema schema) {
    return mapKey == null ? schema.getColumn(fieldId).type() : DataType.VARCHAR;
  }
}
