package io.loglake.format.encoding;

import io.loglake.core.type.DataType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;

/**
 * The encodings of fixed-width values. A double is its bits; {@code valueBytes} 0 means BOOLEAN.
 */
public final class NumberCodec {
  private static final int DENSITY_SAMPLE_STRIDE = 8;
  private static final int MIN_DENSE_CHANGE_COUNT = 16;

  private NumberCodec() {}

  public static int getValueBytes(DataType type) {
    return switch (ParquetSchema.getPhysicalType(type)) {
      case BOOLEAN -> 0;
      case INT32 -> Integer.BYTES;
      default -> Long.BYTES;
    };
  }

  /**
   * Returns the width in a file with {@code storedType} of a column that is read as {@code type}.
   */
  public static int getStoredValueBytes(DataType type, Type storedType) {
    Type expectedType = ParquetSchema.getPhysicalType(type);
    if (storedType == expectedType) {
      return getValueBytes(type);
    }
    if (storedType == Type.INT32 && expectedType == Type.INT64) {
      return Integer.BYTES;
    }
    // A cache may load a newer file for a column that a query used before it was widened.
    if (storedType == Type.INT64 && expectedType == Type.INT32) {
      return Long.BYTES;
    }
    throw new IllegalStateException(
        "Stored type differs from the column's: storedType=%s, type=%s"
            .formatted(storedType, type));
  }

  /** Returns the layouts that suit {@code type}, the fastest to decode first. */
  public static List<ValueLayout> getLayouts(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> List.of(ValueLayout.PLAIN);
      case DOUBLE -> List.of(ValueLayout.PLAIN, ValueLayout.BYTE_STREAM_SPLIT);
      // BYTE_STREAM_SPLIT would save 4% of a reference file, but DuckDB 1.5 rejects it for
      // integers. See journal/design/file-format.md.

      default -> List.of(ValueLayout.PACKED_DELTA, ValueLayout.ALIGNED_DELTA, ValueLayout.PLAIN);
    };
  }

  public static void encode(
      ValueLayout layout, long[] values, int count, int valueBytes, ByteSink sink) {
    Encoding encoding = layout.getEncoding();
    if (encoding == Encoding.DELTA_BINARY_PACKED) {
      DeltaBinaryPacked.encode(
          values, count, valueBytes, layout == ValueLayout.ALIGNED_DELTA, sink);
      return;
    }
    int length = valueBytes == 0 ? Math.ceilDiv(count, Byte.SIZE) : count * valueBytes;
    byte[] target = sink.reserve(length);
    int start = sink.size();

    if (valueBytes == 0) {
      Arrays.fill(target, start, start + length, (byte) 0);
      for (int index = 0; index < count; index++) {
        target[start + (index >>> 3)] |= (byte) (values[index] << (index & 7));
      }
    } else if (encoding == Encoding.BYTE_STREAM_SPLIT) {
      for (int stream = 0; stream < valueBytes; stream++) {
        int streamStart = start + stream * count;
        extractStream(values, count, Byte.SIZE * stream, target, streamStart);
        boolean isDense = isDense(target, streamStart, count);
        if (isDense) {
          sink.endSection();
        }
        sink.setSize(streamStart + count);
        if (isDense) {
          sink.endSection();
        }
      }
    } else {
      // The upper half of a 4-byte value's word is overwritten by the next value.
      for (int index = 0; index < count; index++) {
        ByteSink.LONGS.set(target, start + index * valueBytes, values[index]);
      }
    }
    sink.setSize(start + length);
  }

  /**
   * Returns whether a sample of a byte stream changes so often that it needs its own entropy table.
   */
  private static boolean isDense(byte[] bytes, int start, int count) {
    int changeCount = 0;
    for (int index = start; index + 1 < start + count; index += DENSITY_SAMPLE_STRIDE) {
      changeCount += (-((bytes[index] ^ bytes[index + 1]) & 0xFF)) >>> 31;
    }
    return changeCount >= MIN_DENSE_CHANGE_COUNT
        && changeCount * DENSITY_SAMPLE_STRIDE * 8 >= count;
  }

  private static void extractStream(long[] values, int count, int shift, byte[] target, int start) {
    for (int index = 0; index < count; index++) {
      target[start + index] = (byte) (values[index] >>> shift);
    }
  }

  public static void decode(
      Encoding encoding, ByteSource source, int valueBytes, long[] values, int offset, int count) {
    byte[] bytes = source.getArray();
    int start = source.getPosition();
    if (encoding == Encoding.DELTA_BINARY_PACKED) {
      DeltaBinaryPacked.decode(source, valueBytes, values, offset);
    } else if (encoding == Encoding.BYTE_STREAM_SPLIT) {
      joinStreams(bytes, start, valueBytes, values, offset, count);
    } else if (valueBytes == Long.BYTES) {
      ByteBuffer.wrap(bytes, start, count * Long.BYTES)
          .order(ByteOrder.LITTLE_ENDIAN)
          .asLongBuffer()
          .get(values, offset, count);
    } else if (valueBytes == Integer.BYTES) {
      for (int index = 0; index < count; index++) {
        values[offset + index] = (int) ByteSink.INTS.get(bytes, start + index * Integer.BYTES);
      }
    } else {
      for (int index = 0; index < count; index++) {
        values[offset + index] = (bytes[start + (index >>> 3)] >>> (index & 7)) & 1;
      }
    }
  }

  private static void joinStreams(
      byte[] bytes, int start, int valueBytes, long[] values, int offset, int count) {
    if (valueBytes == Integer.BYTES) {
      for (int index = 0; index < count; index++) {
        values[offset + index] = joinInt(bytes, start + index, count);
      }
      return;
    }
    int upperStart = start + Integer.BYTES * count;
    for (int index = 0; index < count; index++) {
      values[offset + index] =
          (long) joinInt(bytes, upperStart + index, count) << Integer.SIZE
              | (joinInt(bytes, start + index, count) & 0xFFFFFFFFL);
    }
  }

  private static int joinInt(byte[] bytes, int position, int stride) {
    return (bytes[position] & 0xFF)
        | (bytes[position + stride] & 0xFF) << 8
        | (bytes[position + 2 * stride] & 0xFF) << 16
        | bytes[position + 3 * stride] << 24;
  }
}
