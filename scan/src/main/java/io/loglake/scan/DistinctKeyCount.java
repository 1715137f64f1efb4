package io.loglake.scan;

import io.loglake.cache.KeyOrdinals;
import io.loglake.cache.SegmentReader;
import io.loglake.cache.block.NativeMemory;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.plan.AggregateCall;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * {@code count(DISTINCT key)} without a hash set. A key's runs are adjacent within a segment, so a
 * group counts a key when it last saw another one. The groups of each visit of a key are kept, and
 * at the end of the shard, keys that several segments have are corrected.
 */
final class DistinctKeyCount implements Accumulator {
  private final ScanResources resources;
  private final MemoryAccount account;
  private long[] counts = new long[0];
  private int[] lastVisitByGroup = new int[0];

  private @Nullable Buffers buffers;
  private int visitCount;
  private int entryCount;
  private int repeatedKeyCount;
  private int lastOrdinal = -1;

  /** A visit is the adjacent ranges of one key; visits are numbered from 1, and 0 ends a list. */
  static final class Buffers {
    /** All zero between shards. */
    private int[] lastVisitByOrdinal = new int[0];

    private int[] visitOrdinals = new int[1];
    private int[] previousVisits = new int[1];
    private int[] entryEnds = new int[1];
    private int[] entries = new int[0];
    private int[] repeatedOrdinals = new int[0];

    long getSizeBytes() {
      return 4L
          * (lastVisitByOrdinal.length
              + 3L * previousVisits.length
              + entries.length
              + repeatedOrdinals.length);
    }
  }

  DistinctKeyCount(ScanResources resources, MemoryAccount account) {
    this.resources = resources;
    this.account = account;
  }

  @Override
  public void addBatch(
      KeyOrdinals ordinals, SegmentReader reader, RangeGroups batch, int groupLimit) {
    counts = Accumulator.ensureCapacity(counts, groupLimit, account);
    lastVisitByGroup = grow(lastVisitByGroup, groupLimit);
    if (buffers == null) {
      buffers = resources.takeDistinctBuffers();
    }
    long runOrdinals = ordinals.getRunOrdinals(reader);
    int rangeCount = batch.ranges.getCount();
    Buffers memory = buffers;
    memory.lastVisitByOrdinal = grow(memory.lastVisitByOrdinal, ordinals.getLimit());
    memory.visitOrdinals = grow(memory.visitOrdinals, visitCount + rangeCount + 1);
    memory.previousVisits = grow(memory.previousVisits, visitCount + rangeCount + 1);
    memory.entryEnds = grow(memory.entryEnds, visitCount + rangeCount + 1);
    memory.repeatedOrdinals = grow(memory.repeatedOrdinals, repeatedKeyCount + rangeCount + 1);
    memory.entries = grow(memory.entries, Math.addExact(entryCount, batch.entryCount + 1));
    batch.ranges.prefetchRunElements(runOrdinals, Integer.BYTES, batch.prefetcher);
    int[] rangeOrdinals = new int[rangeCount];
    for (int range = 0; range < rangeCount; range++) {
      rangeOrdinals[range] = NativeMemory.getInt(runOrdinals, batch.ranges.getRun(range));
    }
    int firstVisit = visitCount + 1;
    countVisits(memory, batch, rangeOrdinals);
    linkVisits(memory, firstVisit);
  }

  private void countVisits(Buffers memory, RangeGroups batch, int[] rangeOrdinals) {
    long[] target = counts;
    int[] lastVisits = lastVisitByGroup;
    int[] groups = batch.groups;
    int[] entries = memory.entries;
    int visit = visitCount;
    int count = entryCount;
    int previousOrdinal = lastOrdinal;
    for (int range = 0; range < rangeOrdinals.length; range++) {
      int ordinal = rangeOrdinals[range];
      if (ordinal == KeyOrdinals.NULL_ORDINAL) {
        continue;
      }
      visit += ordinal == previousOrdinal ? 0 : 1;
      previousOrdinal = ordinal;
      int entry = batch.firstEntries[range];
      int end = batch.firstEntries[range + 1];
      do {
        int group = groups[entry];
        int isNew = (lastVisits[group] - visit) >>> 31;
        lastVisits[group] = visit;
        target[group] += isNew;
        entries[count] = group;
        count += isNew;
      } while (++entry < end);
      memory.visitOrdinals[visit] = ordinal;
      memory.entryEnds[visit] = count;
    }
    visitCount = visit;
    entryCount = count;
    lastOrdinal = previousOrdinal;
  }

  private void linkVisits(Buffers memory, int firstVisit) {
    int count = repeatedKeyCount;
    for (int visit = firstVisit; visit <= visitCount; visit++) {
      int ordinal = memory.visitOrdinals[visit];
      int previous = memory.lastVisitByOrdinal[ordinal];
      memory.lastVisitByOrdinal[ordinal] = visit;
      memory.previousVisits[visit] = previous;
      // A key is listed at its second visit.
      memory.repeatedOrdinals[count] = ordinal;
      count += (-previous & (memory.previousVisits[previous] - 1)) >>> 31;
    }
    repeatedKeyCount = count;
  }

  @Override
  public void finishShard() {
    Buffers memory = buffers;
    if (memory == null) {
      return;
    }
    long[] target = counts;
    int[] lastKeys = lastVisitByGroup;
    for (int index = 0; index < repeatedKeyCount; index++) {
      int key = visitCount + 1 + index;
      for (int visit = memory.lastVisitByOrdinal[memory.repeatedOrdinals[index]];
          visit != 0;
          visit = memory.previousVisits[visit]) {
        for (int entry = memory.entryEnds[visit - 1], end = memory.entryEnds[visit];
            entry < end;
            entry++) {
          int group = memory.entries[entry];
          target[group] -= ~(lastKeys[group] - key) >>> 31;
          lastKeys[group] = key;
        }
      }
    }
    for (int visit = 1; visit <= visitCount; visit++) {
      memory.lastVisitByOrdinal[memory.visitOrdinals[visit]] = 0;
    }
    Arrays.fill(lastVisitByGroup, 0);
    resources.returnDistinctBuffers(memory);
    buffers = null;
    visitCount = 0;
    entryCount = 0;
    repeatedKeyCount = 0;
    lastOrdinal = -1;
  }

  @Override
  public ColumnVector buildResult(AggregateCall call, int[] groups) {
    return Accumulator.gatherCounts(counts, groups);
  }

  @Override
  public long getSizeBytes() {
    return 12L * counts.length + (buffers == null ? 0 : buffers.getSizeBytes());
  }

  private static int[] grow(int[] values, int size) {
    return values.length >= size
        ? values
        : Arrays.copyOf(values, Math.max(size, 2 * values.length));
  }
}
