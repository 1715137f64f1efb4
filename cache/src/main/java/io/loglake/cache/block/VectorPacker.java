package io.loglake.cache.block;

import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * Writes the content of a {@link PackedArray} a vector at a time. Each long lane joins two integers
 * and shifts them to their bit in a byte. Two permutations then move the bytes of the even and of
 * the odd lanes, because only adjacent lanes share a byte.
 */
public final class VectorPacker {
  /** Every multiple of this many integers fills whole bytes and whole vectors. */
  public static final int GROUP_SIZE = 16;

  /** With fewer bits, three lanes could share a byte. */
  private static final int MIN_BITS = 4;

  /** Two integers of this size leave the last byte of the first lane 0. */
  private static final int MAX_BITS = 28;

  private static final VectorSpecies<Byte> BYTES = CodeMatcher.BYTES;
  private static final VectorSpecies<Integer> INTS = BYTES.withLanes(int.class);
  private static final VectorSpecies<Long> LONGS = BYTES.withLanes(long.class);
  private static final List<VectorPacker> PACKERS =
      IntStream.rangeClosed(MIN_BITS, MAX_BITS).mapToObj(VectorPacker::new).toList();

  private final int bits;
  private final long[] laneShifts = new long[LONGS.length()];

  /** For even and for odd lanes, the source of each byte of the result. */
  private final byte[][] sourceBytes = new byte[2][BYTES.length()];

  private VectorPacker(int bits) {
    this.bits = bits;
    for (byte[] sources : sourceBytes) {
      Arrays.fill(sources, (byte) (Long.BYTES - 1));
    }
    for (int lane = 0; lane < laneShifts.length; lane++) {
      int firstBit = 2 * bits * lane;
      laneShifts[lane] = firstBit % Byte.SIZE;
      for (int index = 0; Byte.SIZE * index < laneShifts[lane] + 2 * bits; index++) {
        sourceBytes[lane % 2][firstBit / Byte.SIZE + index] = (byte) (Long.BYTES * lane + index);
      }
    }
  }

  /** Returns null for a width that vectors do not pack. */
  public static @Nullable VectorPacker findPacker(int bits) {
    return bits < MIN_BITS
            || bits > MAX_BITS
            || bits * INTS.length() % Byte.SIZE != 0
            || INTS.length() > GROUP_SIZE
        ? null
        : PACKERS.get(bits - MIN_BITS);
  }

  /**
   * Packs {@code values[start..end)}, a multiple of {@link #GROUP_SIZE} integers, to {@code
   * address}. Overwrites up to 64 more bytes.
   */
  public void packValues(int[] values, int start, int end, long address) {
    LongVector shifts = LongVector.fromArray(LONGS, laneShifts, 0);
    ByteVector evenSources = ByteVector.fromArray(BYTES, sourceBytes[0], 0);
    ByteVector oddSources = ByteVector.fromArray(BYTES, sourceBytes[1], 0);
    int valueBits = bits;
    int stepBytes = valueBits * INTS.length() / Byte.SIZE;
    for (int index = start; index < end; index += INTS.length(), address += stepBytes) {
      LongVector pairs = IntVector.fromArray(INTS, values, index).reinterpretAsLongs();
      ByteVector lanes =
          pairs
              .lanewise(VectorOperators.LSHR, Integer.SIZE)
              .lanewise(VectorOperators.LSHL, valueBits)
              .or(pairs.and(0xffff_ffffL))
              .lanewise(VectorOperators.LSHL, shifts)
              .reinterpretAsBytes();
      evenSources
          .selectFrom(lanes)
          .or(oddSources.selectFrom(lanes))
          .intoMemorySegment(NativeMemory.ALL, address, ByteOrder.LITTLE_ENDIAN);
    }
  }
}
