package io.loglake.scan;

import io.loglake.cache.SegmentReader;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.CodeMatcher;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.scan.filter.Bitmaps;
import io.loglake.scan.filter.BlockName;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * For each prefix of a funnel's steps, a bitmap of the runs that have a chain, and for each one a
 * bound of the duration of its shortest chain. It serves any window, time range and run-level
 * filter, and funnels with a common prefix share its blocks.
 *
 * <p>An entry is the index of the least {@link #SPAN_LIMITS} element that the chain fits, and a bit
 * that tells whether such a chain lies in the run's body: after the first rows, where late rows
 * are. Each 64 entries are stored as one word per bit.
 */
final class SpanIndex {
  private static final int HEAD_ROWS = 3;
  private static final int SPAN_BITS = 4;
  private static final int ENTRY_BITS = SPAN_BITS + 1;
  private static final int BATCH_RUNS = 256;
  private static final BlockName BODY_RANKS = BlockName.of(SpanIndex.class);

  /** Round durations, so that the usual windows need no second look at the rows. */
  private static final long[] SPAN_LIMITS =
      LongStream.of(
              10, 30, 60, 120, 180, 300, 600, 900, 1200, 1800, 3600, 7200, 21_600, 86_400, 1 << 21)
          .map(seconds -> seconds * 1000)
          .toArray();

  private final SegmentReader reader;
  private final Block[] blocks;

  /** Entries below these have a chain that certainly, or possibly, fits the window. */
  private final int certainLimit;

  private final int possibleLimit;

  /** {@code wholeSegment} supplies the steps of all rows if a block must be built. */
  SpanIndex(
      SegmentReader reader,
      List<BlockName> prefixNames,
      long windowMillis,
      Supplier<FunnelSegment> wholeSegment,
      FunnelChunks chunks) {
    this.reader = reader;
    blocks = new Block[prefixNames.size()];
    Arrays.setAll(
        blocks,
        step ->
            reader.getDerivedBlock(
                prefixNames.get(step), () -> buildBlock(wholeSegment.get(), step + 1, chunks)));
    int position = Arrays.binarySearch(SPAN_LIMITS, windowMillis);
    certainLimit = position >= 0 ? position + 1 : ~position;
    possibleLimit = Math.min(SPAN_LIMITS.length, position >= 0 ? position + 1 : ~position + 1);
  }

  /** Returns the number of leading steps that the index covers. */
  int getStepCount() {
    return blocks.length;
  }

  /** Returns those of {@code candidateRuns} whose body starts at a time rank above {@code rank}. */
  long[] findBodiesAfter(long[] candidateRuns, int rank) {
    long ranks = reader.getDerivedBlock(BODY_RANKS, this::buildBodyRanks).getSection(0);
    long[] result = new long[candidateRuns.length];
    for (int word = 0; word < result.length; word++) {
      if (candidateRuns[word] != 0) {
        result[word] =
            candidateRuns[word]
                & ~CodeMatcher.matchBytesBelow(ranks + (long) word * Long.SIZE, rank + 1);
      }
    }
    return result;
  }

  /**
   * Finds the runs that reach level {@code step + 1} on their own. Adds to {@code certainRuns}
   * those that certainly do among {@code wholeRuns}, or with their body among {@code bodyRuns}, and
   * sets {@code possibleRuns} to all that may.
   */
  void matchRuns(
      int step, long[] wholeRuns, long[] bodyRuns, long[] certainRuns, long[] possibleRuns) {
    Block block = blocks[step];
    long[] certain = matchEntries(block, certainLimit);
    long[] possible = possibleLimit == certainLimit ? certain : matchEntries(block, possibleLimit);
    long[] inBody = new long[certain.length];
    long entries = block.getSection(1);
    for (int word = 0; word < inBody.length - 2; word++) {
      inBody[word] =
          certain[word] & NativeMemory.getLong(entries, (long) ENTRY_BITS * word + SPAN_BITS);
    }
    long chainRuns = block.getSection(0);
    for (int word = 0, entry = 0; word < wholeRuns.length; word++) {
      long runs = NativeMemory.getLong(chainRuns, word);
      certainRuns[word] |=
          (Long.expand(Bitmaps.readBits(certain, entry), runs) & wholeRuns[word])
              | (Long.expand(Bitmaps.readBits(inBody, entry), runs) & bodyRuns[word]);
      possibleRuns[word] = Long.expand(Bitmaps.readBits(possible, entry), runs);
      entry += Long.bitCount(runs);
    }
  }

  /** Returns a bitmap, with two spare words, of the entries whose span is below {@code limit}. */
  private static long[] matchEntries(Block block, int limit) {
    long[] matches = new long[(int) block.getHeader(0) + 2];
    long entries = block.getSection(1);
    for (int word = 0; word < matches.length - 2; word++) {
      long isBelow = 0;
      for (int bit = 0; bit < SPAN_BITS; bit++) {
        long zeros = ~NativeMemory.getLong(entries, (long) ENTRY_BITS * word + bit);
        isBelow = (zeros & isBelow) | ((zeros | isBelow) & -(limit >>> bit & 1));
      }
      matches[word] = isBelow;
    }
    return matches;
  }

  private Block buildBodyRanks() {
    Runs runs = reader.getRuns();
    TimeColumn times = reader.getTimes();
    int[] offsets = new int[runs.getRunCount()];
    for (int run = 0; run < offsets.length; run++) {
      offsets[run] =
          times.getOffset(Math.min(runs.getStart(run) + HEAD_ROWS, runs.getStart(run + 1) - 1));
    }
    byte[] ranks = new byte[offsets.length];
    for (int run = 0; run < ranks.length; run++) {
      ranks[run] = (byte) runs.findRank(runs.getMinTime(run) + offsets[run]);
    }
    return Block.create(new long[0], MemorySegment.ofArray(ranks));
  }

  private static Block buildBlock(FunnelSegment segment, int level, FunnelChunks chunks) {
    long[] chainRuns = segment.steps()[0].getAnyRuns().clone();
    for (int step = 1; step < level; step++) {
      Bitmaps.intersect(chainRuns, segment.steps()[step].getAnyRuns());
    }
    int[] runs = Bitmaps.listBits(chainRuns, Bitmaps.countBits(chainRuns));
    Arrays.fill(chainRuns, 0);
    long[] entries = new long[ENTRY_BITS * Math.ceilDiv(runs.length, Long.SIZE)];
    int entryCount = 0;
    for (int from = 0; from < runs.length; from += BATCH_RUNS) {
      chunks.clear(level);
      chunks.addRuns(segment, runs, runs, from, Math.min(runs.length, from + BATCH_RUNS), null);
      chunks.prefetchTimes(0, level > 1 ? chunks.count : 0);
      chunks.loadTimes();
      for (int first = 0, end; first < chunks.count; first = end) {
        end = chunks.findOwnerEnd(first);
        int entry = computeEntry(chunks, first, end, level);
        if (entry != SPAN_LIMITS.length) {
          Bitmaps.setBit(chainRuns, chunks.owners[first]);
          for (int bit = 0; bit < ENTRY_BITS; bit++) {
            entries[ENTRY_BITS * (entryCount >>> 6) + bit] |= (entry >>> bit & 1L) << entryCount;
          }
          entryCount++;
        }
      }
    }
    int wordCount = Math.ceilDiv(entryCount, Long.SIZE);
    return Block.create(
        new long[] {wordCount},
        MemorySegment.ofArray(chainRuns),
        MemorySegment.ofArray(Arrays.copyOf(entries, ENTRY_BITS * wordCount)));
  }

  /** Returns the length of {@link #SPAN_LIMITS} if the run has no chain. */
  private static int computeEntry(FunnelChunks chunks, int firstChunk, int endChunk, int level) {
    int bestSpan = SPAN_LIMITS.length;
    boolean isInBody = false;
    for (int start = Long.SIZE * firstChunk; bestSpan > 0 || !isInBody; start++) {
      int last = chunks.findChainEnd(level, start, endChunk);
      if (last < 0) {
        break;
      }
      start = chunks.findChainStart(level, last);
      int spanMillis = level == 1 ? 0 : chunks.getDistance(start, last);
      if (bestSpan == SPAN_LIMITS.length || spanMillis <= SPAN_LIMITS[bestSpan]) {
        while (bestSpan > 0 && spanMillis <= SPAN_LIMITS[bestSpan - 1]) {
          bestSpan--;
        }
        isInBody = start >= Long.SIZE * firstChunk + HEAD_ROWS;
      }
    }
    return bestSpan | (isInBody ? 1 << SPAN_BITS : 0);
  }
}
