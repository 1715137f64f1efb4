package io.loglake.cache.column;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.loglake.core.vector.BytesVector;

/** The heap that all {@link ValueDictionary dictionaries} of a node share. Thread-safe. */
public final class DictionaryBudget {
  /** Larger dictionaries leave a quarter of the capacity to those up to this size. */
  private static final long SMALL_DICTIONARY_BYTES = 64 << 10;

  private static final int TRANSLATION_SHARE_DIVISOR = 5;
  private static final int TRANSLATION_OVERHEAD_BYTES = 128;

  private final long capacityBytes;

  /** For each vector of a file's dictionary entries, the codes that are known so far. */
  private final Cache<BytesVector, Translation> codesByEntries;

  private long reservedBytes;

  /** A file can outlive the dictionaries of its table, so the codes name their dictionary. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Translation(Object dictionaryId, char[] codes) {}

  public DictionaryBudget(long heapBytes) {
    long translationBytes = heapBytes / TRANSLATION_SHARE_DIVISOR;
    capacityBytes = heapBytes - translationBytes;
    codesByEntries =
        Caffeine.newBuilder()
            .weakKeys()
            .maximumWeight(translationBytes)
            .<BytesVector, Translation>weigher(
                (_, known) -> TRANSLATION_OVERHEAD_BYTES + Character.BYTES * known.codes.length)
            .executor(Runnable::run)
            .build();
  }

  public synchronized long getReservedBytes() {
    return reservedBytes;
  }

  /** Returns whether a dictionary may grow from {@code oldBytes} to {@code newBytes}. */
  synchronized boolean tryReserve(long oldBytes, long newBytes) {
    long limitBytes = newBytes <= SMALL_DICTIONARY_BYTES ? capacityBytes : capacityBytes / 4 * 3;
    if (reservedBytes + newBytes - oldBytes > limitBytes) {
      return false;
    }
    reservedBytes += newBytes - oldBytes;
    return true;
  }

  synchronized void releaseBytes(long sizeBytes) {
    reservedBytes -= sizeBytes;
  }

  /**
   * Returns the code of each of {@code entries} at one more than its position, or 0 where it is not
   * known yet. Encoders of the same file and column share the array and fill it without a lock,
   * since they write equal values.
   */
  char[] getEntryCodes(Object dictionaryId, BytesVector entries) {
    Translation known = codesByEntries.getIfPresent(entries);
    if (known == null || !known.dictionaryId.equals(dictionaryId)) {
      known = new Translation(dictionaryId, new char[entries.size() + 1]);
      codesByEntries.put(entries, known);
    }
    return known.codes;
  }
}
