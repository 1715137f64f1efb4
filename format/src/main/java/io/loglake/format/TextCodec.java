package io.loglake.format;

import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.format.encoding.ByteSink;
import io.loglake.format.encoding.ByteSource;
import io.loglake.format.encoding.DeltaBinaryPacked;
import io.loglake.format.encoding.PageCodec;
import io.loglake.format.encoding.ValueLayout;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/** The encodings of variable-length values without NULL. */
public final class TextCodec {
  /** The layouts of data pages without a dictionary, the fastest to decode first. */
  static final List<ValueLayout> LAYOUTS =
      List.of(ValueLayout.DELTA_LENGTH, ValueLayout.COMMON_PREFIX, ValueLayout.SHARED_PREFIX);

  private static final int MIN_LENGTH_SECTION_COUNT = 256;

  private TextCodec() {}

  /** All {@code values} start with the same {@code commonLength} bytes. */
  static void encode(ValueLayout layout, BytesVector values, int commonLength, ByteSink sink) {
    int count = values.size();
    byte[] bytes = values.bytes();
    int[] offsets = values.offsets();
    if (layout == ValueLayout.PLAIN) {
      for (int index = 0; index < count; index++) {
        sink.writeInt(values.getLength(index));
        sink.write(bytes, offsets[index], values.getLength(index));
      }
      return;
    }
    long[] lengths = new long[count];
    for (int index = 0; index < count; index++) {
      lengths[index] = values.getLength(index);
    }
    if (layout == ValueLayout.DELTA_LENGTH) {
      DeltaBinaryPacked.encode(lengths, count, Integer.BYTES, true, sink);
      endLengths(count, sink);
      sink.write(bytes, offsets[0], offsets[count] - offsets[0]);
      return;
    }
    long[] prefixLengths = new long[count];
    boolean isCommon = layout == ValueLayout.COMMON_PREFIX;
    for (int index = 1; index < count; index++) {
      prefixLengths[index] =
          isCommon ? commonLength : countSharedBytes(values, index, values.getLength(index - 1));
      lengths[index] -= prefixLengths[index];
    }
    DeltaBinaryPacked.encode(prefixLengths, count, Integer.BYTES, true, sink);
    DeltaBinaryPacked.encode(lengths, count, Integer.BYTES, true, sink);
    endLengths(count, sink);
    byte[] target = sink.reserve(offsets[count] - offsets[0]);
    int position = sink.size();
    for (int index = 0; index < count; index++) {
      int length = (int) lengths[index];
      System.arraycopy(bytes, offsets[index + 1] - length, target, position, length);
      position += length;
    }
    sink.setSize(position);
  }

  public static int findCommonPrefixLength(BytesVector values) {
    int length = values.size() == 0 ? 0 : values.getLength(0);
    for (int index = 1; index < values.size() && length > 0; index++) {
      length = countSharedBytes(values, index, length);
    }
    return length;
  }

  /** Compares a value with the first {@code maxLength} bytes of the previous one. */
  private static int countSharedBytes(BytesVector values, int index, int maxLength) {
    int length = Math.min(maxLength, values.getLength(index));
    int previous = values.offsets()[index - 1];
    int start = values.offsets()[index];
    int mismatch =
        Arrays.mismatch(
            values.bytes(), previous, previous + length, values.bytes(), start, start + length);
    return mismatch < 0 ? length : mismatch;
  }

  private static void endLengths(int count, ByteSink sink) {
    if (count >= MIN_LENGTH_SECTION_COUNT) {
      sink.endSection();
    }
  }

  /** May overwrite the arrays of {@code unused}. */
  static BytesVector decode(
      Encoding encoding,
      ByteSource source,
      int count,
      @Nullable ColumnVector unused,
      PageCodec codec) {
    if (encoding != Encoding.PLAIN) {
      return DeltaTextPage.read(encoding, source, count, codec)
          .decodeAll(unused instanceof BytesVector text ? text : null);
    }
    int[] offsets = new int[count + 1];
    ByteSink sink = new ByteSink();
    for (int index = 0; index < count; index++) {
      int length = source.readInt();
      sink.write(source.getArray(), source.advance(length), length);
      offsets[index + 1] = sink.size();
    }
    return new BytesVector(sink.toByteArray(), offsets, null, count);
  }
}
