package io.loglake.scan.filter;

import io.loglake.cache.block.PackedArray;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A set of signed 64-bit integers, as ranges, and possibly of NULL. Immutable. */
final class IntegerSet {
  /** Up to this many ranges are compared one by one. A larger set has a bitmap. */
  static final int MAX_COMPARED_RANGES = 10;

  private static final int BITMAP_BITS_PER_RANGE = 1024;
  private static final int MAX_BITMAP_BITS = 1 << 24;

  /** A bitmap of this size is worth having for any number of ranges if that makes it exact. */
  private static final int SMALL_BITMAP_BITS = 1 << 20;

  private static final int MAX_HASHED_MEMBERS_PER_RANGE = 16;

  /** The ascending integers at which membership changes, so the even ones start a range. */
  private final long[] bounds;

  private final boolean hasNull;

  /** Has the bit of each member modulo its size, which is a power of two. */
  private final int[] bitmap;

  /** The members of a set with a bitmap that is not exact, if they are few. */
  private final @Nullable LongOpenHashSet members;

  IntegerSet(long[] bounds, boolean hasNull) {
    this.bounds = bounds;
    this.hasNull = hasNull;
    int bitCount =
        getRangeCount() <= MAX_COMPARED_RANGES
            ? 0
            : Math.max(PackedArray.MIN_BITMAP_BITS, computeBitmapBits());
    bitmap = new int[bitCount / Integer.SIZE];
    long memberCount = countMembers(bitCount + 1);
    if (memberCount > bitCount) {
      Arrays.fill(bitmap, -1);
    } else {
      forEachMember(member -> bitmap[findBitmapWord(member)] |= 1 << member);
    }
    if (bitCount == 0
        || isBitmapExact()
        || memberCount
            > Math.min(bitCount, (long) MAX_HASHED_MEMBERS_PER_RANGE * getRangeCount())) {
      members = null;
    } else {
      members = new LongOpenHashSet((int) memberCount, LongOpenHashSet.VERY_FAST_LOAD_FACTOR);
      forEachMember(members::add);
    }
  }

  private int findBitmapWord(long value) {
    return (int) value >>> 5 & (bitmap.length - 1);
  }

  private int computeBitmapBits() {
    long bitCount =
        Math.min(
            MAX_BITMAP_BITS, Long.highestOneBit((long) BITMAP_BITS_PER_RANGE * getRangeCount()));
    return (int)
        (Long.compareUnsigned(getSpan(), Math.max(bitCount, SMALL_BITMAP_BITS)) < 0
            ? 2 * Long.highestOneBit(getSpan())
            : bitCount);
  }

  /** Returns the unsigned distance between the first and the last member. */
  private long getSpan() {
    return getHigh(getRangeCount() - 1) - getLow(0);
  }

  /** Returns the number of members, or at least {@code limit} if there are that many. */
  long countMembers(long limit) {
    long count = 0;
    for (int range = 0; range < getRangeCount(); range++) {
      long span = getHigh(range) - getLow(range);
      count += Long.compareUnsigned(span, limit) < 0 ? span + 1 : limit;
    }
    return count;
  }

  void forEachMember(LongConsumer consumer) {
    for (int range = 0; range < getRangeCount(); range++) {
      for (long offset = 0, low = getLow(range), span = getHigh(range) - low;
          offset <= span;
          offset++) {
        consumer.accept(low + offset);
      }
    }
  }

  /**
   * Returns the ascending starts of the intervals into which {@code points} cut the integers from
   * {@code min} on. Each point is an interval of its own.
   */
  static long[] listIntervalStarts(long min, LongStream points) {
    return LongStream.concat(
            LongStream.of(min),
            points.flatMap(point -> LongStream.of(point, Math.max(point, point + 1))))
        .sorted()
        .distinct()
        .toArray();
  }

  /** Appends the range from {@code start} to before {@code end} to the ascending {@code bounds}. */
  static void appendRange(LongArrayList bounds, long start, long end) {
    if (!bounds.isEmpty() && bounds.topLong() == start) {
      bounds.popLong();
    } else {
      bounds.add(start);
    }
    bounds.add(end);
  }

  /** Returns the union of those intervals of {@code starts} whose index is in {@code members}. */
  static IntegerSet uniteIntervals(long[] starts, IntPredicate members, boolean hasNull) {
    return new IntegerSet(
        IntStream.range(0, starts.length)
            .filter(index -> members.test(index) != (index > 0 && members.test(index - 1)))
            .mapToLong(index -> starts[index])
            .toArray(),
        hasNull);
  }

  boolean hasNull() {
    return hasNull;
  }

  int getRangeCount() {
    return (bounds.length + 1) / 2;
  }

  long getLow(int range) {
    return bounds[2 * range];
  }

  /** Returns the last member of {@code range}. */
  long getHigh(int range) {
    return 2 * range + 1 == bounds.length ? Long.MAX_VALUE : bounds[2 * range + 1] - 1;
  }

  long getSizeBytes() {
    return (long) Long.BYTES * bounds.length + (long) Integer.BYTES * bitmap.length;
  }

  /** Returns 1 if {@code value} is a member and else 0. */
  long getMemberBit(long value) {
    if (members != null) {
      return members.contains(value) ? 1 : 0;
    }
    if (isBitmapExact()) {
      return Long.compareUnsigned(value - getLow(0), getSpan()) > 0
          ? 0
          : bitmap[findBitmapWord(value)] >>> value & 1;
    }
    int count = 0;
    for (int length = bounds.length + 1; length > 1; length -= length >>> 1) {
      long bound = bounds[count + (length >>> 1) - 1];
      // The sign of value - bound, corrected for overflow.
      long difference = value - bound;
      long isBelow = (difference ^ ((value ^ bound) & (difference ^ value))) >> 63;
      count += (length >>> 1) & ~(int) isBelow;
    }
    return count & 1;
  }

  /** Returns whether {@link #matchBitmap} is exact from the first member to the last. */
  boolean isBitmapExact() {
    return bitmap.length > 0
        && Long.compareUnsigned(getSpan(), (long) Integer.SIZE * bitmap.length) < 0;
  }

  /**
   * Returns a bit for each of 64 {@code offsets} from {@code base} that may be a member. The set
   * must have more than {@link #MAX_COMPARED_RANGES} ranges.
   */
  long matchBitmap(int[] offsets, long base, int[] scratch) {
    return PackedArray.matchBitmap(offsets, (int) base, bitmap, scratch);
  }
}
