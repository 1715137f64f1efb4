package io.loglake.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Parquet's hybrid of run-length encoding and bit packing, for bit widths 1, 2, 4, 8 and 16. */
final class RleHybrid {
  private static final int GROUP_SIZE = 8;

  private static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  private RleHybrid() {}

  static void encode(int[] values, int count, int bitWidth, ByteSink sink) {
    // A shorter run saves less than its header and that of the next literal run cost.
    int minRunLength = bitWidth < 8 ? 48 : 24;
    int probeStride = minRunLength / GROUP_SIZE;
    int literalStart = 0;
    int position = 0;
    while (position + minRunLength <= count) {
      int value = values[position];
      int end = position + 1;
      // Several probes in one branch keep random levels from being mispredicted as runs.
      int difference = 0;
      for (int probe = 1; probe <= GROUP_SIZE; probe++) {
        difference |= values[position + probe * probeStride - 1] ^ value;
      }
      if (difference == 0) {
        while (end < count && values[end] == value) {
          end++;
        }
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

  /** Encodes all values as runs, however short. */
  static void encodeRuns(int[] values, int count, int bitWidth, ByteSink sink) {
    for (int start = 0, end = 1; start < count; start = end++) {
      while (end < count && values[end] == values[start]) {
        end++;
      }
      writeRun(values[start], end - start, bitWidth, sink);
    }
  }

  static void writeRun(int value, int length, int bitWidth, ByteSink sink) {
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
    int groupCount = Math.ceilDiv(end - start, GROUP_SIZE);
    sink.writeVarLong((long) groupCount << 1 | 1);
    int length = groupCount * bitWidth;
    byte[] target = sink.reserve(length);
    int offset = sink.size();
    Arrays.fill(target, offset + length - bitWidth, offset + length, (byte) 0);
    if (bitWidth == 8) {
      for (int index = start; index < end; index++) {
        target[offset + index - start] = (byte) values[index];
      }
    } else {
      long word = 0;
      int bitCount = 0;
      int position = offset;
      for (int index = start; index < end; index++) {
        word |= (long) values[index] << bitCount;
        bitCount += bitWidth;
        if (bitCount == Long.SIZE) {
          ByteSink.LONGS.set(target, position, word);
          position += Long.BYTES;
          word = 0;
          bitCount = 0;
        }
      }
      ByteSink.LONGS.set(target, position, word);
    }
    sink.setSize(offset + length);
  }

  /** Decodes {@code count} values into {@code values}, starting at {@code offset}. */
  static void decode(ByteSource source, int bitWidth, int[] values, int offset, int count) {
    byte[] bytes = source.getArray();
    int end = offset + count;
    for (int position = offset, length; position < end; position += length) {
      int header = source.readVarInt();
      if ((header & 1) == 0) {
        length = header >>> 1;
        int value = bitWidth > 8 ? source.readByte() | source.readByte() << 8 : source.readByte();
        Arrays.fill(values, position, position + length, value);
      } else {
        length = Math.min((header >>> 1) * GROUP_SIZE, end - position);
        unpack(
            bytes, source.advance((header >>> 1) * bitWidth), bitWidth, values, position, length);
      }
    }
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
