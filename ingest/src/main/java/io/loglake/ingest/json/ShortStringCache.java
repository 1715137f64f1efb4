package io.loglake.ingest.json;

import java.util.Arrays;

/**
 * Maps the source text of short JSON strings to dictionary codes. The key is the text up to the
 * first quote, so a hit needs no validation or unescaping. The first key of a slot keeps it.
 */
final class ShortStringCache {
  static final int MISSING = -1;

  private static final int MIN_SLOT_BITS = 10;
  private static final int MAX_SLOT_COUNT = 1 << 16;
  private static final int MIN_SLOTS_PER_ENTRY = 16;
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  /**
   * The two words of the key of each code plus one. Frequent strings come early, and so together.
   */
  private long[] keys = new long[2 * 16];

  /** Codes plus one; 0 in an empty slot. */
  private short[] slots = new short[1 << MIN_SLOT_BITS];

  private int slotShift = Long.SIZE - MIN_SLOT_BITS;

  /** The position after the first quote that the last call found. */
  int endPosition;

  /** Returns the code of the string whose content starts at {@code start} in a padded array. */
  int findCode(byte[] bytes, int start) {
    long word0 = JsonScanner.readWord(bytes, start);
    long word1 = JsonScanner.readWord(bytes, start + Long.BYTES);
    long mask0 = maskThroughQuote(word0);
    long mask1 = maskThroughQuote(word1) & (mask0 >> 63);
    long key0 = word0 & mask0;
    long key1 = word1 & mask1;
    endPosition = start + ((Long.bitCount(mask0) + Long.bitCount(mask1) + 1) >>> 3);
    int entry = slots[getSlot(key0, key1)];
    return ((keys[2 * entry] ^ key0) | (keys[2 * entry + 1] ^ key1)) == 0 ? entry - 1 : MISSING;
  }

  /**
   * Adds the valid string whose content and closing quote are {@code bytes[start..end)}, if it fits
   * a key and its slot is empty.
   */
  void addCode(byte[] bytes, int start, int end, int code) {
    long word0 = JsonScanner.readWord(bytes, start);
    long word1 = JsonScanner.readWord(bytes, start + Long.BYTES);
    long mask0 = maskThroughQuote(word0);
    long mask1 = maskThroughQuote(word1) & (mask0 >> 63);
    // The first quote is not the closing one if it is escaped, or if the key holds no quote.
    if (Long.bitCount(mask0) + Long.bitCount(mask1) + 1 != Byte.SIZE * (long) (end - start)) {
      return;
    }
    int entry = code + 1;
    if (2 * entry >= keys.length) {
      keys = Arrays.copyOf(keys, 4 * entry);
    }
    while (entry * MIN_SLOTS_PER_ENTRY > slots.length && slots.length < MAX_SLOT_COUNT) {
      slots = new short[2 * slots.length];
      slotShift--;
    }
    int slot = getSlot(word0 & mask0, word1 & mask1);
    if (slots[slot] == 0) {
      keys[2 * entry] = word0 & mask0;
      keys[2 * entry + 1] = word1 & mask1;
      slots[slot] = (short) entry;
    }
  }

  long getRetainedBytes() {
    return (long) Long.BYTES * keys.length + (long) Short.BYTES * slots.length;
  }

  /** Returns the bits below the high bit of the first quote, or all bits if there is no quote. */
  private static long maskThroughQuote(long word) {
    long difference = word ^ ('"' * JsonScanner.LOW_BITS);
    long flags = (difference - JsonScanner.LOW_BITS) & ~difference & JsonScanner.HIGH_BITS;
    return (flags - 1) & ~flags;
  }

  private int getSlot(long key0, long key1) {
    return (int) (((key0 + key1 * MULTIPLIER) * MULTIPLIER) >>> slotShift);
  }
}
