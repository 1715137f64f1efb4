package io.loglake.importer.parquet;

import com.google.common.base.Utf8;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.VectorBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.parquet.column.Dictionary;
import org.apache.parquet.format.Type;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.jspecify.annotations.Nullable;

/**
 * Builds vectors from the values of one column chunk. Text keeps the chunk's dictionary if all its
 * entries are valid UTF-8, so a {@link DictionaryVector} needs no further check.
 */
final class ValueCollector extends PrimitiveConverter {
  private final DataType vectorType;
  private final ScalarType.Kind kind;
  private @Nullable BytesVector dictionary;
  private VectorBuilder builder;

  /** The values, as long as all are from {@link #dictionary}. */
  private @Nullable IntArrayList codes;

  private boolean isDictionaryValid;
  private long textBytes;

  ValueCollector(Type physicalType, ScalarType type) {
    kind = type.kind();
    vectorType =
        switch (physicalType) {
          case BOOLEAN, INT32, INT64 -> DataType.BIGINT;
          case FLOAT, DOUBLE -> DataType.DOUBLE;
          case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> DataType.BINARY;
        };
    builder = new VectorBuilder(vectorType);
  }

  static boolean isValidUtf8(BytesVector text) {
    for (int position = 0; position < text.size(); position++) {
      if (!Utf8.isWellFormed(text.bytes(), text.offsets()[position], text.getLength(position))) {
        return false;
      }
    }
    return true;
  }

  void startVector(int expectedSize) {
    builder = new VectorBuilder(vectorType);
    codes = isDictionaryValid ? new IntArrayList(expectedSize) : null;
    textBytes = 0;
  }

  ColumnVector finishVector() {
    return codes == null
        ? builder.build()
        : new DictionaryVector(codes.elements(), Objects.requireNonNull(dictionary), codes.size());
  }

  long getTextBytes() {
    return textBytes;
  }

  void addNull() {
    if (codes == null) {
      builder.appendNull();
    } else {
      codes.add(-1);
    }
  }

  @Override
  public boolean hasDictionarySupport() {
    return kind == ScalarType.Kind.TEXT;
  }

  @Override
  public void setDictionary(Dictionary entries) {
    VectorBuilder entryBuilder = new VectorBuilder(DataType.BINARY);
    for (int code = 0; code <= entries.getMaxId(); code++) {
      appendBinary(entryBuilder, entries.decodeToBinary(code));
    }
    dictionary = (BytesVector) entryBuilder.build();
    isDictionaryValid = isValidUtf8(dictionary);
  }

  @Override
  public void addValueFromDictionary(int code) {
    BytesVector entries = Objects.requireNonNull(dictionary);
    textBytes += entries.getLength(Objects.checkIndex(code, entries.size()));
    if (codes == null) {
      builder.appendFrom(entries, code);
    } else {
      codes.add(code);
    }
  }

  @Override
  public void addBinary(Binary value) {
    if (codes != null) {
      ColumnVector earlierValues = finishVector();
      for (int position = 0; position < earlierValues.size(); position++) {
        builder.appendFrom(earlierValues, position);
      }
      codes = null;
    }
    textBytes += value.length();
    appendBinary(builder, value);
  }

  private static void appendBinary(VectorBuilder target, Binary value) {
    ByteBuffer bytes = value.toByteBuffer();
    target.appendBytes(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
  }

  @Override
  public void addBoolean(boolean value) {
    builder.appendLong(value ? 1 : 0);
  }

  @Override
  public void addInt(int value) {
    builder.appendLong(kind == ScalarType.Kind.UNSIGNED ? Integer.toUnsignedLong(value) : value);
  }

  @Override
  public void addLong(long value) {
    builder.appendLong(value);
  }

  @Override
  public void addFloat(float value) {
    builder.appendDouble(value);
  }

  @Override
  public void addDouble(double value) {
    builder.appendDouble(value);
  }
}
