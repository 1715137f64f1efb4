package io.loglake.scan.aggregate;

import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.scan.group.RangeBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * {@code count(DISTINCT key)} without a hash table. A key's rows are adjacent within a segment, so
 * a group counts each key that differs from its last one. Unless that holds for the whole shard, it
 * also collects these pairs of a key ordinal and a group, and finally subtracts the repeated ones.
 */
final class DistinctKeyCount extends CountMeasure {
  /** Clearing a bitmap of more bits per collected pair costs more than sorting the pairs. */
  private static final int MAX_BITS_PER_PAIR = 128;

  private static final int MAX_DIGIT_BITS = 11;

  /** The ordinal that each group saw last. */
  private int[] lastOrdinals = new int[0];

  /** The pairs of each batch, with the ordinal in the high half and the group in the low half. */
  private final List<long[]> pairChunks = new ArrayList<>();

  private long[] batchPairs = new long[0];
  private long pairCount;
  private int groupCount;
  private int ordinalLimit;
  private long runOrdinals;
  private boolean hasAdjacentKeys;

  DistinctKeyCount(MemoryAccount memory) {
    super(memory);
  }

  @Override
  public void expectAdjacentKeys() {
    hasAdjacentKeys = true;
  }

  @Override
  public void bind(KeyOrdinals ordinals, SegmentReader reader) {
    runOrdinals = ordinals.getRunOrdinals(reader);
    ordinalLimit = ordinals.getLimit();
  }

  @Override
  public void ensureGroups(int groupLimit) {
    groupCount = groupLimit;
    super.ensureGroups(groupLimit);
    lastOrdinals = memory.grow(lastOrdinals, groupLimit);
  }

  @Override
  public void writeWeights(RangeBatch batch, double[] weights) {
    for (int index = 0; index < batch.count; index++) {
      weights[batch.groups[index]] = 1;
    }
  }

  @Override
  public void addBatch(RangeBatch batch) {
    if (hasAdjacentKeys) {
      countKeys(batch.runs, batch.groups, batch.count);
      return;
    }
    batchPairs = memory.grow(batchPairs, batch.count);
    int count = collectPairs(batch.runs, batch.groups, batch.count);
    memory.reserve((long) Long.BYTES * count);
    pairChunks.add(Arrays.copyOf(batchPairs, count));
    pairCount += count;
    for (int index = 0; index < count; index++) {
      counts[(int) batchPairs[index]]++;
    }
  }

  private void countKeys(int[] runs, int[] groups, int rangeCount) {
    int[] last = lastOrdinals;
    long[] target = counts;
    for (int index = 0; index < rangeCount; index++) {
      int ordinal = NativeMemory.getInt(runOrdinals, runs[index]);
      int group = groups[index];
      target[group] += countNewKey(ordinal, last[group]);
      last[group] = ordinal;
    }
  }

  /**
   * Returns 1 if {@code ordinal} is neither {@code lastOrdinal} nor 0, the NULL key; otherwise 0.
   */
  private static int countNewKey(int ordinal, int lastOrdinal) {
    return (-(lastOrdinal ^ ordinal) & -ordinal) >>> 31;
  }

  private int collectPairs(int[] runs, int[] groups, int rangeCount) {
    int[] last = lastOrdinals;
    long[] pairs = batchPairs;
    int count = 0;
    for (int index = 0; index < rangeCount; index++) {
      int ordinal = NativeMemory.getInt(runOrdinals, runs[index]);
      int group = groups[index];
      pairs[count] = (long) ordinal << 32 | group;
      count += countNewKey(ordinal, last[group]);
      last[group] = ordinal;
    }
    return count;
  }

  @Override
  public void finishShard() {
    hasAdjacentKeys = false;
    long bitCount = (long) ordinalLimit * groupCount;
    boolean usesBitmap = pairCount > 0 && bitCount <= MAX_BITS_PER_PAIR * pairCount;
    int wordCount =
        MemoryAccount.checkArrayLength(usesBitmap ? Math.ceilDiv(bitCount, Long.SIZE) : pairCount);
    memory.reserve((long) Long.BYTES * wordCount);
    if (usesBitmap) {
      long[] bitmap = new long[wordCount];
      pairChunks.forEach(pairs -> subtractMarkedPairs(pairs, bitmap));
    } else if (pairCount > 0) {
      sortPairsByOrdinal();
      Arrays.fill(lastOrdinals, KeyOrdinals.NULL_ORDINAL);
      subtractRepeatedPairs(pairChunks.getFirst());
    }
    Arrays.fill(lastOrdinals, KeyOrdinals.NULL_ORDINAL);
    memory.release(Long.BYTES * (wordCount + pairCount));
    pairChunks.clear();
    pairCount = 0;
  }

  private void subtractMarkedPairs(long[] pairs, long[] bitmap) {
    for (long pair : pairs) {
      long bit = (pair >>> 32) * groupCount + (int) pair;
      long word = bitmap[(int) (bit >>> 6)];
      bitmap[(int) (bit >>> 6)] = word | 1L << bit;
      counts[(int) pair] -= word >>> bit & 1;
    }
  }

  private void subtractRepeatedPairs(long[] pairs) {
    for (long pair : pairs) {
      int ordinal = (int) (pair >>> 32);
      counts[(int) pair] -= 1 - countNewKey(ordinal, lastOrdinals[(int) pair]);
      lastOrdinals[(int) pair] = ordinal;
    }
  }

  /** A radix sort from the lowest digit, which leaves one chunk. */
  private void sortPairsByOrdinal() {
    int ordinalBits = Integer.SIZE - Integer.numberOfLeadingZeros(ordinalLimit);
    // With several pairs a key, adjacent pairs share their position, so one pass has few cache
    // misses.
    int digitBits =
        ordinalLimit <= pairCount
            ? ordinalBits
            : Math.ceilDiv(ordinalBits, Math.ceilDiv(ordinalBits, MAX_DIGIT_BITS));
    for (int shift = Integer.SIZE; shift < Integer.SIZE + ordinalBits; shift += digitBits) {
      int[] positions = new int[1 << digitBits];
      for (long[] pairs : pairChunks) {
        countDigits(pairs, shift, positions);
      }
      for (int digit = 0, total = 0; digit < positions.length; digit++) {
        total += positions[digit];
        positions[digit] = total - positions[digit];
      }
      long[] sorted = new long[(int) pairCount];
      for (long[] pairs : pairChunks) {
        scatterPairs(pairs, shift, positions, sorted);
      }
      pairChunks.clear();
      pairChunks.add(sorted);
    }
  }

  private static void countDigits(long[] pairs, int shift, int[] digitCounts) {
    for (long pair : pairs) {
      digitCounts[(int) (pair >>> shift) & (digitCounts.length - 1)]++;
    }
  }

  private static void scatterPairs(long[] pairs, int shift, int[] positions, long[] target) {
    for (long pair : pairs) {
      target[positions[(int) (pair >>> shift) & (positions.length - 1)]++] = pair;
    }
  }

  @Override
  public ColumnVector getResults(int start, int count) {
    return new LongVector(Arrays.copyOfRange(counts, start, start + count), null, count);
  }
}
