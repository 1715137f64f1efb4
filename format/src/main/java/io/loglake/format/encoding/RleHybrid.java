package io.loglake.format.encoding;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Parquet's hybrid of run-length encoding and bit packing, for bit widths 1, 2, 4, 8 and 16. */
public final class RleHybrid {
  private static final int GROUP_SIZE = 8;

  /** A shorter run saves less than its header and that of the next literal run cost. */
  private static final int MIN_NARROW_RUN_LENGTH = 48;

  private static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  private RleHybrid() {}

  public static void encode(int[] values, int count, int bitWidth, ByteSink sink) {
    int minRunLength = bitWidth < 8 ? MIN_NARROW_RUN_LENGTH : MIN_NARROW_RUN_LENGTH / 2;
    int probeStride = minRunLength / 3;
    int literalStart = 0;
    int position = 0;
    while (position + minRunLength <= count) {
      int value = values[position];
      int end = position + 1;
      // Several probes in one branch keep random levels from being mispredicted as runs.
      int difference =
          (values[position + probeStride] ^ value)
              | (values[position + 2 * probeStride] ^ value)
              | (values[position + minRunLength - 1] ^ value);
      if (difference == 0) {
        int mismatch = Arrays.mismatch(values, position, count - 1, values, end, count);
        end = mismatch < 0 ? count : end + mismatch;
      }
      if (end - position < minRunLength) {
        position += GROUP_SIZE;
        continue;
      }
      writeLiterals(values, literalStart, position, bitWidth, sink);
      writeRun(value, end - position, bitWidth, sink);
      position = end;
      literalStart = end;
    }
    writeLiterals(values, literalStart, count, bitWidth, sink);
  }

  /** Encodes levels of 1 or 2 bits, one a byte. It overwrites the word that follows them. */
  public static void encodeLevels(byte[] levels, int count, int bitWidth, ByteSink sink) {
    ByteSink.LONGS.set(levels, count, 0L);
    int literalStart = 0;
    for (int position = 0; position + MIN_NARROW_RUN_LENGTH <= count; ) {
      byte level = levels[position];
      long run = level * 0x0101010101010101L;
      long difference = 0;
      for (int probe = 0; probe < MIN_NARROW_RUN_LENGTH; probe += Long.BYTES) {
        difference |= (long) ByteSink.LONGS.get(levels, position + probe) ^ run;
      }
      if (difference != 0) {
        position += GROUP_SIZE;
        continue;
      }
      int end = position + MIN_NARROW_RUN_LENGTH;
      while (end < count && (difference = (long) ByteSink.LONGS.get(levels, end) ^ run) == 0) {
        end += Long.BYTES;
      }
      end = Math.min(count, end + (Long.numberOfTrailingZeros(difference) >>> 3));
      writeLevelLiterals(levels, literalStart, position, bitWidth, sink);
      writeRun(level, end - position, bitWidth, sink);
      position = end;
      literalStart = end;
    }
    writeLevelLiterals(levels, literalStart, count, bitWidth, sink);
  }

  private static void writeLevelLiterals(
      byte[] levels, int start, int end, int bitWidth, ByteSink sink) {
    int offset = reserveLiterals(end - start, bitWidth, sink);
    byte[] target = sink.getArray();
    long mask = ((1L << bitWidth) - 1) * 0x0101010101010101L;
    for (int index = start; index < end; index += GROUP_SIZE, offset += bitWidth) {
      CHARS.set(
          target, offset, (char) Long.compress((long) ByteSink.LONGS.get(levels, index), mask));
    }
  }

  /** Writes the header of {@code count} literals, if any, and returns the offset of their bytes. */
  private static int reserveLiterals(int count, int bitWidth, ByteSink sink) {
    int groupCount = Math.ceilDiv(count, GROUP_SIZE);
    if (groupCount > 0) {
      sink.writeVarLong((long) groupCount << 1 | 1);
    }
    int offset = sink.size();
    sink.reserve(groupCount * bitWidth);
    sink.setSize(offset + groupCount * bitWidth);
    return offset;
  }

  /** Encodes all values as runs, however short. */
  public static void encodeRuns(int[] values, int count, int bitWidth, ByteSink sink) {
    for (int start = 0, end = 1; start < count; start = end++) {
      while (end < count && values[end] == values[start]) {
        end++;
      }
      writeRun(values[start], end - start, bitWidth, sink);
    }
  }

  public static void writeRun(int value, int length, int bitWidth, ByteSink sink) {
    sink.writeVarLong((long) length << 1);
    sink.write(value);
    if (bitWidth > 8) {
      sink.write(value >>> 8);
    }
  }

  private static void writeLiterals(int[] values, int start, int end, int bitWidth, ByteSink sink) {
    if (start == end) {
      return;
    }
    int offset = reserveLiterals(end - start, bitWidth, sink);
    byte[] target = sink.getArray();
    Arrays.fill(target, sink.size() - bitWidth, sink.size(), (byte) 0);
    if (bitWidth == 8) {
      for (int index = start; index < end; index++) {
        target[offset + index - start] = (byte) values[index];
      }
    } else if (bitWidth == 16) {
      for (int index = start; index < end; index++) {
        CHARS.set(target, offset + Character.BYTES * (index - start), (char) values[index]);
      }
    } else {
      packNarrow(values, start, end, bitWidth, target, offset);
    }
  }

  /** Packs values of up to 4 bits, of which one 32-bit store holds a group. */
  private static void packNarrow(
      int[] values, int start, int end, int bitWidth, byte[] target, int offset) {
    int position = offset;
    int index = start;
    for (; index + GROUP_SIZE <= end; index += GROUP_SIZE, position += bitWidth) {
      int group = 0;
      for (int member = GROUP_SIZE - 1; member >= 0; member--) {
        group = group << bitWidth | values[index + member];
      }
      ByteSink.INTS.set(target, position, group);
    }
    int group = 0;
    for (int last = end - 1; last >= index; last--) {
      group = group << bitWidth | values[last];
    }
    ByteSink.INTS.set(target, position, group);
  }

  /** Decodes {@code count} values into {@code values}, starting at {@code offset}. */
  public static void decode(ByteSource source, int bitWidth, int[] values, int offset, int count) {
    byte[] bytes = source.getArray();
    int end = offset + count;
    for (int position = offset, length; position < end; position += length) {
      int header = source.readVarInt();
      if ((header & 1) == 0) {
        length = header >>> 1;
        Arrays.fill(values, position, position + length, readRunValue(source, bitWidth));
      } else {
        length = Math.min((header >>> 1) * GROUP_SIZE, end - position);
        unpack(
            bytes, source.advance((header >>> 1) * bitWidth), bitWidth, values, position, length);
      }
    }
  }

  public static int readRunValue(ByteSource source, int bitWidth) {
    return bitWidth > 8 ? source.readByte() | source.readByte() << 8 : source.readByte();
  }

  private static void unpack(
      byte[] bytes, int offset, int bitWidth, int[] values, int start, int count) {
    if (bitWidth == 8) {
      for (int index = 0; index < count; index++) {
        values[start + index] = bytes[offset + index] & 0xFF;
      }
    } else if (bitWidth == 16) {
      for (int index = 0; index < count; index++) {
        values[start + index] = (char) CHARS.get(bytes, offset + Character.BYTES * index);
      }
    } else {
      unpackNarrow(bytes, offset, bitWidth, values, start, count);
    }
  }

  /** Unpacks values of up to 4 bits, of which one 32-bit load holds a group. */
  private static void unpackNarrow(
      byte[] bytes, int offset, int bitWidth, int[] values, int start, int count) {
    int mask = (1 << bitWidth) - 1;
    int position = offset;
    int index = start;
    for (; index + GROUP_SIZE <= start + count; index += GROUP_SIZE, position += bitWidth) {
      int group = (int) ByteSink.INTS.get(bytes, position);
      for (int member = 0; member < GROUP_SIZE; member++, group >>>= bitWidth) {
        values[index + member] = group & mask;
      }
    }
    for (int group = (int) ByteSink.INTS.get(bytes, position); index < start + count; index++) {
      values[index] = group & mask;
      group >>>= bitWidth;
    }
  }
}
