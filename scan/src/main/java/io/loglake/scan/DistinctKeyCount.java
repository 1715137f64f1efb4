package io.loglake.scan;

import io.loglake.cache.KeyOrdinals;
import io.loglake.cache.SegmentReader;
import io.loglake.cache.ShardView;
import io.loglake.cache.block.NativeMemory;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.plan.AggregateCall;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * {@code count(DISTINCT key)} without a hash set. It chains the ranges of each key across segments,
 * then visits one key at a time and counts a group when that group last saw another key.
 */
final class DistinctKeyCount implements Accumulator {
  private long[] counts = new long[0];
  private @Nullable KeyOrdinals ordinals;
  private int[] lastRangeByOrdinal = new int[0];

  /** Per range, from index 1: the previous range of its key or 0, and the end of its entries. */
  private int[] previousRanges = new int[64];

  private int[] entryEnds = new int[64];
  private int[] entries = new int[64];
  private int[] seenOrdinals = new int[64];
  private int rangeCount;
  private int keyCount;

  @Override
  public void addBatch(ShardView view, SegmentReader reader, RangeGroups batch, int groupLimit) {
    counts = Accumulator.ensureCapacity(counts, groupLimit);
    if (ordinals == null) {
      ordinals = view.getKeyOrdinals();
    }
    long runOrdinals = ordinals.getRunOrdinals(reader);
    int addedCount = batch.ranges.getCount();
    int firstEntry = entryEnds[rangeCount];
    int addedEntryCount = batch.firstEntries[addedCount];
    lastRangeByOrdinal = grow(lastRangeByOrdinal, ordinals.getLimit());
    previousRanges = grow(previousRanges, rangeCount + addedCount + 1);
    entryEnds = grow(entryEnds, rangeCount + addedCount + 1);
    seenOrdinals = grow(seenOrdinals, keyCount + addedCount + 1);
    entries = grow(entries, Math.addExact(firstEntry, addedEntryCount));
    System.arraycopy(batch.entries, 0, entries, firstEntry, addedEntryCount);
    for (int index = 0; index < addedCount; index++) {
      int ordinal = NativeMemory.getInt(runOrdinals, batch.ranges.getRun(index));
      int range = ++rangeCount;
      int previous = lastRangeByOrdinal[ordinal];
      lastRangeByOrdinal[ordinal] = range;
      previousRanges[range] = previous;
      entryEnds[range] = firstEntry + batch.firstEntries[index + 1];
      seenOrdinals[keyCount] = ordinal;
      keyCount += (previous - 1) >>> 31;
    }
  }

  @Override
  public void finishShard() {
    int[] lastKeyByGroup = new int[counts.length];
    for (int key = 1; key <= keyCount; key++) {
      int ordinal = seenOrdinals[key - 1];
      for (int range = ordinal == KeyOrdinals.NULL_ORDINAL ? 0 : lastRangeByOrdinal[ordinal];
          range != 0;
          range = previousRanges[range]) {
        for (int entry = entryEnds[range - 1], end = entryEnds[range]; entry < end; entry++) {
          int group = entries[entry];
          counts[group] += (lastKeyByGroup[group] - key) >>> 31;
          lastKeyByGroup[group] = key;
        }
      }
      lastRangeByOrdinal[ordinal] = 0;
    }
    ordinals = null;
    rangeCount = 0;
    keyCount = 0;
  }

  @Override
  public ColumnVector buildResult(AggregateCall call, int[] groups) {
    return Accumulator.gatherCounts(counts, groups);
  }

  @Override
  public long getSizeBytes() {
    return 12L * counts.length
        + 4L * (lastRangeByOrdinal.length + 3L * previousRanges.length + entries.length);
  }

  private static int[] grow(int[] values, int size) {
    return values.length >= size
        ? values
        : Arrays.copyOf(values, Math.max(size, 2 * values.length));
  }
}
