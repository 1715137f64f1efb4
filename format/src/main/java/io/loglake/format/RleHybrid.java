package io.loglake.format;

import java.util.Arrays;

/** Parquet's hybrid of run-length encoding and bit packing, for bit widths 1, 2, 4, 8 and 16. */
final class RleHybrid {
  private static final int GROUP_SIZE = 8;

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

  static void decode(ByteSource source, int bitWidth, int[] values, int count) {
    byte[] bytes = source.getArray();
    int position = 0;
    while (position < count) {
      int header = source.readVarInt();
      int length;
      if ((header & 1) == 0) {
        length = header >>> 1;
        int value = bitWidth > 8 ? source.readByte() | source.readByte() << 8 : source.readByte();
        Arrays.fill(values, position, position + length, value);
      } else {
        length = Math.min((header >>> 1) * GROUP_SIZE, count - position);
        unpack(
            bytes, source.advance((header >>> 1) * bitWidth), bitWidth, values, position, length);
      }
      position += length;
    }
  }

  private static void unpack(
      byte[] bytes, int offset, int bitWidth, int[] values, int start, int count) {
    if (bitWidth == 8) {
      for (int index = 0; index < count; index++) {
        values[start + index] = bytes[offset + index] & 0xFF;
      }
      return;
    }
    int mask = (1 << bitWidth) - 1;
    int index = 0;
    for (; bitWidth == 1 && index + GROUP_SIZE <= count; index += GROUP_SIZE) {
      int group = bytes[offset + (index >>> 3)];
      for (int bit = 0; bit < GROUP_SIZE; bit++) {
        values[start + index + bit] = (group >>> bit) & 1;
      }
    }
    for (int bit = index * bitWidth; index < count; index++, bit += bitWidth) {
      values[start + index] =
          ((int) ByteSink.INTS.get(bytes, offset + (bit >>> 3)) >>> (bit & 7)) & mask;
    }
  }
}
