package io.loglake.scan;

import io.loglake.cache.block.NativeMemory;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.Selection;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The selected runs of some keys, as parallel arrays in segment order. Reused between shards and
 * queries.
 */
final class FunnelRecords {
  private static final long LOW_BIT_OF_EACH_BYTE = 0x0101010101010101L;

  final List<FunnelSegment> segments = new ArrayList<>();

  /** The end of each segment's records. */
  final IntArrayList segmentEnds = new IntArrayList();

  int count;
  int[] runs = new int[0];

  /** The key's ordinal, until {@link FunnelGroups} replaces it. */
  int[] entities = new int[0];

  /** A bit mask with at least the steps that the run's selected rows satisfy. */
  int[] steps = new int[0];

  /** Bounds of the rank that the run reaches on its own, with chains in row order. */
  byte[] minRanks = new byte[0];

  byte[] maxRanks = new byte[0];

  /** The current segment's words that have records, their records, and the first one's index. */
  private int[] words = new int[0];

  private long[] wordRuns = new long[0];
  private int[] wordStarts = new int[0];
  private int wordCount;
  private int addedCount;

  /** A bit, and a byte, for each record of the current segment. */
  private long[] bits = new long[0];

  private long[] bytes = new long[0];

  void clear() {
    segments.clear();
    segmentEnds.clear();
    count = 0;
  }

  int getSegmentStart(int segment) {
    return segment == 0 ? 0 : segmentEnds.getInt(segment - 1);
  }

  /** Returns the end of a segment's records among the ascending {@code someRecords[from..to)}. */
  int findSegmentEnd(int[] someRecords, int from, int to, int segment) {
    int position = Arrays.binarySearch(someRecords, from, to, segmentEnds.getInt(segment));
    return position >= 0 ? position : ~position;
  }

  /** Adds the runs {@code [fromRun..toRun)}. {@code runOrdinals} is the address of their keys. */
  void addRuns(RunBounds bounds, long runOrdinals, int fromRun, int toRun) {
    FunnelSegment segment = bounds.segment;
    listRuns(bounds.selectedRuns, fromRun, toRun);
    int[] ordinals = entities;
    for (int record = count, end = count + addedCount; record < end; record++) {
      ordinals[record] = NativeMemory.getInt(runOrdinals, runs[record]);
    }
    addSteps(segment.steps());
    countBitmaps(bounds.certainRuns, 0, minRanks);
    countBitmaps(bounds.possibleRuns, 1, maxRanks);
    count += addedCount;
    segments.add(segment);
    segmentEnds.add(count);
  }

  private void listRuns(long[] selectedRuns, int fromRun, int toRun) {
    ensureCapacity(toRun - fromRun);
    int[] target = runs;
    int record = count;
    wordCount = 0;
    for (int word = fromRun >>> 6; Long.SIZE * word < toRun; word++) {
      long selected =
          selectedRuns[word]
              & -1L << Math.max(0, fromRun - Long.SIZE * word)
              & Bitmaps.getLowBits(toRun - Long.SIZE * word);
      words[wordCount] = word;
      wordRuns[wordCount] = selected;
      wordStarts[wordCount] = record - count;
      wordCount += (int) ((selected | -selected) >>> 63);
      int end = record + Long.bitCount(selected);
      for (; record < end; record += Byte.SIZE) {
        for (int index = 0; index < Byte.SIZE; index++, selected &= selected - 1) {
          target[record + index] = word << 6 | Long.numberOfTrailingZeros(selected);
        }
      }
      record = end;
    }
    addedCount = record - count;
  }

  private void addSteps(Selection[] stepRows) {
    for (int firstStep = 0; firstStep < stepRows.length; firstStep += Byte.SIZE) {
      clearBytes(0);
      for (int step = firstStep; step < Math.min(stepRows.length, firstStep + Byte.SIZE); step++) {
        addToBytes(stepRows[step].getAnyRuns(), step - firstStep);
      }
      copyBytes(minRanks);
      int[] target = steps;
      byte[] source = minRanks;
      int keptSteps = (1 << firstStep) - 1;
      for (int record = count, end = count + addedCount; record < end; record++) {
        target[record] = (target[record] & keptSteps) | (source[record] & 0xff) << firstStep;
      }
    }
  }

  /** Writes {@code base} plus the number of {@code bitmaps} that have each record's run. */
  private void countBitmaps(long[][] bitmaps, int base, byte[] target) {
    clearBytes(base * LOW_BIT_OF_EACH_BYTE);
    for (long[] someRuns : bitmaps) {
      addToBytes(someRuns, 0);
    }
    copyBytes(target);
  }

  private void clearBytes(long value) {
    Arrays.fill(bytes, 0, Math.ceilDiv(addedCount, Long.BYTES), value);
  }

  /** Adds {@code 1 << shift} to the byte of each record whose run is in {@code someRuns}. */
  private void addToBytes(long[] someRuns, int shift) {
    long[] packed = bits;
    long pending = 0;
    for (int index = 0; index < wordCount; index++) {
      long selected = wordRuns[index];
      long matches = Long.compress(someRuns[words[index]], selected);
      int start = wordStarts[index];
      long overflow = matches >>> 1 >>> ~start;
      pending |= matches << start;
      packed[start >>> 6] = pending;
      packed[(start >>> 6) + 1] = overflow;
      pending = overflow | (pending & ((start & 63) + Long.bitCount(selected) - Long.SIZE) >> 31);
    }
    long[] target = bytes;
    long mask = LOW_BIT_OF_EACH_BYTE << shift;
    for (int word = 0, end = Math.ceilDiv(addedCount, Long.SIZE); word < end; word++) {
      long matches = packed[word];
      for (int part = 0; part < Long.BYTES; part++) {
        target[Long.BYTES * word + part] += Long.expand(matches >>> (Byte.SIZE * part), mask);
      }
    }
  }

  private void copyBytes(byte[] target) {
    MemorySegment.copy(
        MemorySegment.ofArray(bytes), 0, MemorySegment.ofArray(target), count, addedCount);
  }

  private void ensureCapacity(int runCount) {
    int runWordCount = runCount / Long.SIZE + 2;
    if (words.length < runWordCount) {
      words = new int[2 * runWordCount];
      wordRuns = new long[words.length];
      wordStarts = new int[words.length];
      bits = new long[words.length + 1];
      bytes = new long[Long.BYTES * words.length];
    }
    int limit = count + runCount + Byte.SIZE;
    if (runs.length < limit) {
      runs = Arrays.copyOf(runs, limit + limit / 2);
      entities = Arrays.copyOf(entities, runs.length);
      steps = Arrays.copyOf(steps, runs.length);
      minRanks = Arrays.copyOf(minRanks, runs.length);
      maxRanks = Arrays.copyOf(maxRanks, runs.length);
    }
  }

  long getSizeBytes() {
    return 14L * runs.length + 88L * words.length;
  }
}
