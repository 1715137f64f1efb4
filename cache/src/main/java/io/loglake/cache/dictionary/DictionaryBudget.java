package io.loglake.cache.dictionary;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** The memory that all {@link ValueDictionary dictionaries} of a node share. Thread-safe. */
public final class DictionaryBudget {
  /** Larger dictionaries leave a quarter of the capacity to those up to this size. */
  private static final long SMALL_DICTIONARY_BYTES = 1 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final long capacityBytes;
  private final LongConsumer sizeListener;
  private final AtomicLong usedBytes = new AtomicLong();

  /** For each vector of a file's dictionary entries, the codes that are known so far. */
  private final Cache<BytesVector, Translation> codesByEntries;

  /** The engine caches results per entry of such a vector, so all batches should share one. */
  private final Cache<Object, ColumnVector> heapCopies;

  /** A file can outlive the dictionaries of its table, so the codes name their dictionary. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Translation(Object dictionaryId, int[] codes) {}

  /** {@code sizeListener} receives each change of the native memory in use. */
  public DictionaryBudget(long nativeBytes, long heapBytes, LongConsumer sizeListener) {
    this.sizeListener = sizeListener;
    capacityBytes = nativeBytes;
    codesByEntries =
        Caffeine.newBuilder()
            .weakKeys()
            .maximumWeight(heapBytes / 2)
            .<BytesVector, Translation>weigher(
                (_, known) -> ENTRY_OVERHEAD_BYTES + Integer.BYTES * known.codes.length)
            .executor(Runnable::run)
            .build();
    heapCopies =
        Caffeine.newBuilder()
            .weakKeys()
            .maximumWeight(heapBytes / 2)
            .<Object, ColumnVector>weigher(
                (_, values) -> ENTRY_OVERHEAD_BYTES + (int) values.getSizeBytes())
            .executor(Runnable::run)
            .build();
  }

  public long getNativeBytes() {
    return usedBytes.get();
  }

  public long getHeapBytes() {
    return CacheWeights.getWeight(codesByEntries) + CacheWeights.getWeight(heapCopies);
  }

  void addBytes(long sizeBytes) {
    usedBytes.addAndGet(sizeBytes);
    sizeListener.accept(sizeBytes);
  }

  /** Returns whether a dictionary that has just grown to {@code sizeBytes} may keep that size. */
  boolean allowsSize(long sizeBytes) {
    return usedBytes.get()
        <= (sizeBytes <= SMALL_DICTIONARY_BYTES ? capacityBytes : capacityBytes / 4 * 3);
  }

  /** Returns the cached values of a dictionary, or reads them if they are under {@code minSize}. */
  ColumnVector getHeapCopy(Object dictionaryId, int minSize, Supplier<ColumnVector> reader) {
    ColumnVector values = heapCopies.getIfPresent(dictionaryId);
    if (values == null || values.size() < minSize) {
      values = reader.get();
      heapCopies.put(dictionaryId, values);
    }
    return values;
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isHeapCopy(Object dictionaryId, ColumnVector values) {
    return heapCopies.getIfPresent(dictionaryId) == values;
  }

  /**
   * Returns the code of each of {@code entries}, or 0 where it is not known yet. Encoders of the
   * same file and column share the array and fill it without a lock, since they write equal values.
   */
  int[] getEntryCodes(Object dictionaryId, BytesVector entries) {
    Translation known = codesByEntries.getIfPresent(entries);
    if (known == null || !known.dictionaryId.equals(dictionaryId)) {
      known = new Translation(dictionaryId, new int[entries.size()]);
      codesByEntries.put(entries, known);
    }
    return known.codes;
  }
}
