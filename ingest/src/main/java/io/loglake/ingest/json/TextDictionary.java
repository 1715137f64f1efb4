package io.loglake.ingest.json;

import io.loglake.core.vector.BytesVector;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A small dictionary of text values that grows from batch to batch. */
final class TextDictionary {
  /** The result of {@link #findOrAddValue} when the dictionary is full. */
  static final int FULL = -1;

  private static final int MAX_ENTRY_COUNT = 8192;
  private static final int MAX_BYTES = 128 << 10;
  private static final int INLINE_BYTES = 2 * Long.BYTES;
  private static final int WORDS_PER_ENTRY = 3;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** By length, the masks of the two words that hold the first 16 bytes of a value. */
  private static final long[] MASKS =
      IntStream.range(0, 2 * (INLINE_BYTES + 1))
          .map(index -> Math.clamp(index / 2 - index % 2 * Long.BYTES, 0, Long.BYTES))
          .mapToLong(byteCount -> byteCount == Long.BYTES ? -1L : (1L << 8 * byteCount) - 1)
          .toArray();

  final ByteStrings values = new ByteStrings();
  final ShortStringCache shortStrings = new ShortStringCache();

  /**
   * Each entry's first two words, then its hash in the high half and its length in the low half.
   */
  private long[] entries = new long[16 * WORDS_PER_ENTRY];

  /** Codes plus one, at most an eighth full, so that a probe rarely meets another value. */
  private short[] slots = new short[128];

  private BytesVector snapshot = values.copyVector(null);

  /** Returns the code of a value in a padded array. */
  int findOrAddValue(byte[] source, int start, int length) {
    int maskIndex = 2 * Math.min(length, INLINE_BYTES);
    long word0 = JsonScanner.readWord(source, start) & MASKS[maskIndex];
    long word1 = JsonScanner.readWord(source, start + Long.BYTES) & MASKS[maskIndex + 1];
    long hash = (Long.rotateLeft(word0 * HASH_MULTIPLIER, 29) + word1) * HASH_MULTIPLIER;
    for (int end = length; end > INLINE_BYTES; end -= Long.BYTES) {
      hash =
          (Long.rotateLeft(hash, 29) + JsonScanner.readWord(source, start + end - Long.BYTES))
              * HASH_MULTIPLIER;
    }
    long hashAndLength = (hash & 0xffffffff00000000L) | length;
    for (int slot = getFirstSlot(hashAndLength);
        slots[slot] != 0;
        slot = (slot + 1) & (slots.length - 1)) {
      int code = slots[slot] - 1;
      int index = code * WORDS_PER_ENTRY;
      if (((entries[index] ^ word0)
                  | (entries[index + 1] ^ word1)
                  | (entries[index + 2] ^ hashAndLength))
              == 0
          && (length <= INLINE_BYTES || values.isEqual(code, source, start, length))) {
        return code;
      }
    }
    return addValue(source, start, word0, word1, hashAndLength);
  }

  /**
   * Returns the entries. The instance changes only when they do, which lets consumers cache by it.
   */
  BytesVector getSnapshot() {
    if (snapshot.size() != values.size()) {
      snapshot = values.copyVector(null);
    }
    return snapshot;
  }

  long getRetainedBytes() {
    return values.getRetainedBytes()
        + shortStrings.getRetainedBytes()
        + snapshot.getSizeBytes()
        + (long) Long.BYTES * entries.length
        + (long) Short.BYTES * slots.length;
  }

  private int getFirstSlot(long hashAndLength) {
    return (int) (hashAndLength >>> Long.numberOfLeadingZeros(slots.length - 1L));
  }

  private int addValue(byte[] source, int start, long word0, long word1, long hashAndLength) {
    int code = values.size();
    int length = (int) hashAndLength;
    if (code == MAX_ENTRY_COUNT || values.getByteCount() + length > MAX_BYTES) {
      return FULL;
    }
    if (code * WORDS_PER_ENTRY == entries.length) {
      entries = Arrays.copyOf(entries, 2 * entries.length);
      slots = new short[2 * slots.length];
      for (int existingCode = 0; existingCode < code; existingCode++) {
        insertSlot(existingCode);
      }
    }
    values.appendValue(source, start, length);
    entries[code * WORDS_PER_ENTRY] = word0;
    entries[code * WORDS_PER_ENTRY + 1] = word1;
    entries[code * WORDS_PER_ENTRY + 2] = hashAndLength;
    insertSlot(code);
    return code;
  }

  private void insertSlot(int code) {
    int slot = getFirstSlot(entries[code * WORDS_PER_ENTRY + 2]);
    while (slots[slot] != 0) {
      slot = (slot + 1) & (slots.length - 1);
    }
    slots[slot] = (short) (code + 1);
  }
}
