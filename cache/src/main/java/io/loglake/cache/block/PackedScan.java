package io.loglake.cache.block;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.SplittableRandom;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * Unpacks and tests the elements of a {@link PackedArray} in registers. A test clears bits of
 * {@code candidates}, a bitmap of the elements, in the words {@code firstWord + n} for each bit n
 * of {@code words}. The array must have all 64 elements of those words.
 *
 * <p>The methods repeat the unpacking, because a vector that crosses a call that is not inlined is
 * allocated.
 */
public final class PackedScan {
  private static final VectorSpecies<Byte> BYTES = CodeMatcher.BYTES;
  private static final VectorSpecies<Integer> INTS = BYTES.withLanes(int.class);

  private static final VectorSpecies<Short> SHORTS = BYTES.withLanes(short.class);

  /** The size of a bitmap that fits one vector. */
  private static final int TABLE_BITS = INTS.vectorBitSize();

  /** The slots of a hash table that fits two vectors. */
  private static final int SLOT_COUNT = 2 * INTS.length();

  private static final int HASH_SHIFT = Integer.numberOfLeadingZeros(SLOT_COUNT - 1);

  private final long address;
  private final int bits;
  private final long[] marks = new long[Long.SIZE];

  /**
   * For each lane, the positions of the bytes that hold its element, and the bit at which it
   * starts.
   */
  private final byte[] laneBytes = new byte[BYTES.length()];

  private final int[] laneShifts = new int[INTS.length()];

  /** The same for lanes of 16 bits. */
  private final byte[] shortLaneBytes = new byte[BYTES.length()];

  private final short[] shortLaneShifts = new short[SHORTS.length()];

  /**
   * A set of integers as an even number of hash tables without collisions, which share one hash
   * function.
   */
  public static final class Members {
    private static final int MAX_TABLE_COUNT = 6;
    private static final int MAX_ATTEMPT_COUNT = 64;

    private final int multiplier;
    private final int[] slots;

    private Members(int[] members, int multiplier, int tableCount) {
      this.multiplier = multiplier;
      slots = new int[SLOT_COUNT * tableCount];
      // A member is harmless in any slot.
      Arrays.fill(slots, members[0]);
      int[] sizes = new int[SLOT_COUNT];
      for (int member : members) {
        int slot = member * multiplier >>> HASH_SHIFT;
        slots[SLOT_COUNT * sizes[slot]++ + slot] = member;
      }
    }

    /**
     * Searches for the hash function that needs the fewest tables. Returns null if there is no
     * member, or they are too many.
     */
    public static @Nullable Members tryCreate(int[] members) {
      SplittableRandom multipliers = new SplittableRandom(0);
      Members best = null;
      int bestCount = MAX_TABLE_COUNT + 1;
      for (int attempt = 0;
          attempt < MAX_ATTEMPT_COUNT && bestCount > 2 && members.length > 0;
          attempt++) {
        int multiplier = multipliers.nextInt();
        int[] sizes = new int[SLOT_COUNT];
        for (int member : members) {
          sizes[member * multiplier >>> HASH_SHIFT]++;
        }
        int tableCount = 2 * Math.ceilDiv(Ints.max(sizes), 2);
        if (tableCount < bestCount) {
          bestCount = tableCount;
          best = new Members(members, multiplier, tableCount);
        }
      }
      return best;
    }
  }

  /** The {@code array} must pass {@link #canScan}. */
  public PackedScan(PackedArray array) {
    address = array.address();
    bits = array.bits();
    for (int index = 0; index < laneBytes.length; index++) {
      int lane = index / Integer.BYTES;
      laneBytes[index] = (byte) (lane * bits / Byte.SIZE + index % Integer.BYTES);
      laneShifts[lane] = lane * bits % Byte.SIZE;
      int shortLane = index / Short.BYTES;
      shortLaneBytes[index] = (byte) (shortLane * bits / Byte.SIZE + index % Short.BYTES);
      shortLaneShifts[shortLane] = (short) (shortLane * bits % Byte.SIZE);
    }
  }

  /**
   * Returns whether each vector of {@code array} starts at a byte, and each element lies within
   * four bytes.
   */
  public static boolean canScan(PackedArray array) {
    int maxShift = Byte.SIZE - Integer.lowestOneBit(array.bits() | Byte.SIZE);
    return array.bits() + maxShift <= Integer.SIZE && array.bits() * INTS.length() % Byte.SIZE == 0;
  }

  /** Keeps the elements in one of two {@code ranges} at most, each a first integer and a span. */
  public void restrictToRanges(long[] candidates, int firstWord, long words, long[] ranges) {
    ByteVector positions = ByteVector.fromArray(BYTES, laneBytes, 0);
    IntVector shifts = IntVector.fromArray(INTS, laneShifts, 0);
    int mask = (int) ~(-1L << bits);
    int firstLow = (int) ranges[0];
    int firstSpan = (int) ranges[1];
    int lastLow = (int) ranges[ranges.length - 2];
    int lastSpan = (int) ranges[ranges.length - 1];
    for (; words != 0; words &= words - 1) {
      int word = firstWord + Long.numberOfTrailingZeros(words);
      long start = address + (long) Long.BYTES * bits * word;
      long matches = 0;
      for (int index = 0; index < Long.SIZE; index += INTS.length()) {
        IntVector elements =
            positions
                .selectFrom(
                    ByteVector.fromMemorySegment(
                        BYTES, NativeMemory.ALL, start + (index * bits >>> 3), LITTLE_ENDIAN))
                .reinterpretAsInts()
                .lanewise(VectorOperators.LSHR, shifts)
                .and(mask);
        matches |=
            elements
                    .sub(firstLow)
                    .compare(VectorOperators.ULE, firstSpan)
                    .or(elements.sub(lastLow).compare(VectorOperators.ULE, lastSpan))
                    .toLong()
                << index;
      }
      candidates[word] &= matches;
    }
  }

  /** Keeps the elements that are {@code members}, in one pass for each two of their tables. */
  public void restrictToMembers(long[] candidates, int firstWord, long words, Members members) {
    for (int first = 0; first < members.slots.length; first += 2 * SLOT_COUNT) {
      markMembers(firstWord, words, members, first);
    }
    for (int word = 0; word < Long.SIZE; word++) {
      candidates[firstWord + word] &= marks[word];
      marks[word] = 0;
    }
  }

  private void markMembers(int firstWord, long words, Members members, int firstSlot) {
    ByteVector positions = ByteVector.fromArray(BYTES, laneBytes, 0);
    IntVector shifts = IntVector.fromArray(INTS, laneShifts, 0);
    IntVector firstLow = IntVector.fromArray(INTS, members.slots, firstSlot);
    IntVector firstHigh = IntVector.fromArray(INTS, members.slots, firstSlot + INTS.length());
    IntVector secondLow = IntVector.fromArray(INTS, members.slots, firstSlot + SLOT_COUNT);
    IntVector secondHigh =
        IntVector.fromArray(INTS, members.slots, firstSlot + SLOT_COUNT + INTS.length());
    int mask = (int) ~(-1L << bits);
    for (; words != 0; words &= words - 1) {
      int word = Long.numberOfTrailingZeros(words);
      long start = address + (long) Long.BYTES * bits * (firstWord + word);
      long matches = 0;
      for (int index = 0; index < Long.SIZE; index += INTS.length()) {
        IntVector elements =
            positions
                .selectFrom(
                    ByteVector.fromMemorySegment(
                        BYTES, NativeMemory.ALL, start + (index * bits >>> 3), LITTLE_ENDIAN))
                .reinterpretAsInts()
                .lanewise(VectorOperators.LSHR, shifts)
                .and(mask);
        IntVector slots =
            elements.mul(members.multiplier).lanewise(VectorOperators.LSHR, HASH_SHIFT);
        matches |=
            slots
                    .selectFrom(firstLow, firstHigh)
                    .eq(elements)
                    .or(slots.selectFrom(secondLow, secondHigh).eq(elements))
                    .toLong()
                << index;
      }
      marks[word] |= matches;
    }
  }

  /** Returns the {@code members} for {@link #restrictNarrowElements}, as a bitmap. */
  public static short[] createNarrowSet(int[] members) {
    short[] bitmap = new short[SHORTS.length()];
    for (int member : members) {
      // Each lane has its first bit at the top, so that a left shift moves a bit to the sign.
      bitmap[member / Short.SIZE] |= (short) (0x8000 >>> member % Short.SIZE);
    }
    return bitmap;
  }

  /** Keeps the elements that are in {@code set}. The array must pass {@link #isNarrow}. */
  public void restrictNarrowElements(long[] candidates, int firstWord, long words, short[] set) {
    ByteVector positions = ByteVector.fromArray(BYTES, shortLaneBytes, 0);
    ShortVector shifts = ShortVector.fromArray(SHORTS, shortLaneShifts, 0);
    ShortVector members = ShortVector.fromArray(SHORTS, set, 0);
    short mask = (short) ~(-1 << bits);
    for (; words != 0; words &= words - 1) {
      int word = firstWord + Long.numberOfTrailingZeros(words);
      long start = address + (long) Long.BYTES * bits * word;
      long matches = 0;
      for (int index = 0; index < Long.SIZE; index += SHORTS.length()) {
        ShortVector elements =
            positions
                .selectFrom(
                    ByteVector.fromMemorySegment(
                        BYTES, NativeMemory.ALL, start + (index * bits >>> 3), LITTLE_ENDIAN))
                .reinterpretAsShorts()
                .lanewise(VectorOperators.LSHR, shifts)
                .and(mask);
        matches |=
            elements
                    .lanewise(VectorOperators.LSHR, 4)
                    .selectFrom(members)
                    .lanewise(VectorOperators.LSHL, elements)
                    .lt((short) 0)
                    .toLong()
                << index;
      }
      candidates[word] &= matches;
    }
  }

  /** Returns whether every element of {@code array} is below {@link #TABLE_BITS}. */
  public static boolean isNarrow(PackedArray array) {
    return array.bits() <= Integer.numberOfTrailingZeros(TABLE_BITS);
  }

  /**
   * Copies the elements of the words {@code from..to} of {@code selected} to the start of {@code
   * target}. May overwrite 16 more ints.
   */
  public void copyElements(long[] selected, int from, int to, int[] target) {
    ByteVector positions = ByteVector.fromArray(BYTES, laneBytes, 0);
    IntVector shifts = IntVector.fromArray(INTS, laneShifts, 0);
    int mask = (int) ~(-1L << bits);
    int count = 0;
    for (int word = from; word < to; word++) {
      long start = address + (long) Long.BYTES * bits * word;
      long rows = selected[word];
      for (int index = 0; index < Long.SIZE; index += INTS.length()) {
        VectorMask<Integer> lanes = VectorMask.fromLong(INTS, rows >>> index);
        positions
            .selectFrom(
                ByteVector.fromMemorySegment(
                    BYTES, NativeMemory.ALL, start + (index * bits >>> 3), LITTLE_ENDIAN))
            .reinterpretAsInts()
            .lanewise(VectorOperators.LSHR, shifts)
            .and(mask)
            .compress(lanes)
            .intoArray(target, count);
        count += lanes.trueCount();
      }
    }
  }

  /**
   * Returns whether {@link #copyElements} applies to {@code array}. Shorter vectors than 512 bits
   * have no fast compression.
   */
  public static boolean canCopy(PackedArray array) {
    return INTS.equals(IntVector.SPECIES_512) && canScan(array);
  }
}
