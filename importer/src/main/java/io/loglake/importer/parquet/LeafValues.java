package io.loglake.importer.parquet;

import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Some rows of one leaf, as Parquet stores them: a slot for each value, NULL and empty list.
 *
 * @param rowStarts the first slot of each row, followed by the slot count
 * @param values by slot; NULL unless the slot has the leaf's definition level
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
record LeafValues(
    ScalarType type,
    int[] rowStarts,
    byte[] definitionLevels,
    byte[] repetitionLevels,
    ColumnVector values) {
  private static final int EPOCH_JULIAN_DAY = 2_440_588;
  private static final int NANOSECOND_SCALE = 9;

  int getRowCount() {
    return rowStarts.length - 1;
  }

  LeafValues sliceRows(int startRow, int endRow) {
    if (startRow == 0 && endRow == getRowCount()) {
      return this;
    }
    int start = rowStarts[startRow];
    int end = rowStarts[endRow];
    return new LeafValues(
        type,
        Arrays.stream(rowStarts, startRow, endRow + 1).map(slot -> slot - start).toArray(),
        Arrays.copyOfRange(definitionLevels, start, end),
        Arrays.copyOfRange(repetitionLevels, start, end),
        values.gather(IntStream.range(start, end).toArray(), end - start));
  }

  long getLong(int slot) {
    return ((LongVector) values).values()[slot];
  }

  float getFloat16(int slot) {
    return Float.float16ToFloat(getBytes(slot).order(ByteOrder.LITTLE_ENDIAN).getShort());
  }

  /** Returns a view of the bytes of {@code slot}, from its position to its limit. */
  ByteBuffer getBytes(int slot) {
    return values instanceof DictionaryVector encoded
        ? getBytes(encoded.dictionary(), encoded.codes()[slot])
        : getBytes((BytesVector) values, slot);
  }

  private static ByteBuffer getBytes(BytesVector vector, int position) {
    return ByteBuffer.wrap(vector.bytes(), vector.offsets()[position], vector.getLength(position));
  }

  /** Returns a TIMESTAMP or an INT96. */
  Instant getInstant(int slot) {
    if (type.kind() == ScalarType.Kind.INT96) {
      ByteBuffer bytes = getBytes(slot).order(ByteOrder.LITTLE_ENDIAN);
      long nanosOfDay = bytes.getLong();
      return Instant.ofEpochSecond(
          TimeUnit.DAYS.toSeconds((long) bytes.getInt() - EPOCH_JULIAN_DAY), nanosOfDay);
    }
    long unitsPerSecond = Math.powExact(10L, type.scale());
    return Instant.ofEpochSecond(
        getLong(slot) / unitsPerSecond,
        (getLong(slot) % unitsPerSecond) * Math.powExact(10L, NANOSECOND_SCALE - type.scale()));
  }
}
