package io.loglake.scan.filter;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.IndexType;
import io.loglake.cache.segment.SegmentReader;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Converts between bitmaps of runs and bitmaps of rows, in constant time for each word of 64 rows
 * however short the runs are. It caches a bit for the last row of each run, and the run of each
 * word's first row.
 */
public final class RunBoundaries {

  private final long lastRows;
  private final long firstRuns;

  private enum Type implements IndexType {
    INSTANCE;

    @Override
    public List<Integer> listInputs() {
      return List.of();
    }

    @Override
    public Block buildBlock(SegmentReader reader) {
      return RunBoundaries.buildBlock(reader.getRuns());
    }
  }

  public RunBoundaries(SegmentReader reader) {
    Block block = reader.getIndex(Type.INSTANCE);
    lastRows = block.getSection(0);
    firstRuns = block.getSection(1);
  }

  /** Returns the run of the row {@code 64 * word}. */
  public int getFirstRun(int word) {
    return NativeMemory.getInt(firstRuns, word);
  }

  /** Returns a bit for each row of {@code word} that ends a run. */
  public long getLastRows(int word) {
    return NativeMemory.getLong(lastRows, word);
  }

  public int findRun(int row) {
    return getFirstRun(row >>> 6) + Bitmaps.countBitsBelow(getLastRows(row >>> 6), row);
  }

  /** Returns a bit for each row of {@code word} whose run is in the bitmap {@code runs}. */
  public long expandRuns(long[] runs, int word) {
    int firstRun = getFirstRun(word);
    long next = runs[Math.min((firstRun >>> 6) + 1, runs.length - 1)];
    return expandRunBits(runs[firstRun >>> 6] >>> firstRun | next << 1 << ~firstRun, word);
  }

  /** Returns those {@code rows} of {@code word} whose run {@code filter} maps to 1 and not to 0. */
  public long filterRuns(long rows, int word, IntUnaryOperator filter) {
    int firstRun = getFirstRun(word);
    long keptRuns = 0;
    for (long bits = findRunBits(rows, word); bits != 0; bits &= bits - 1) {
      int bit = Long.numberOfTrailingZeros(bits);
      keptRuns |= (long) filter.applyAsInt(firstRun + bit) << bit;
    }
    return rows & expandRunBits(keptRuns, word);
  }

  /** Converts {@code bits} for the runs of {@code word} to bits for their rows. */
  private long expandRunBits(long bits, int word) {
    long ends = getLastRows(word) | Long.MIN_VALUE;
    // The bit after a run minus the bit of its first row is a mask of its rows.
    return (Long.expand(bits, ends) << 1) - Long.expand(bits, ends << 1 | 1);
  }

  /** Returns a bit for each run of {@code word}, which is set if it has one of {@code rows}. */
  private long findRunBits(long rows, int word) {
    long ends = getLastRows(word) | Long.MIN_VALUE;
    // Adding ones to the other rows of a run carries into its last row if any of them is set.
    return Long.compress(((rows & ~ends) + ~ends) | rows, ends);
  }

  /** Sets the bit in {@code runs} of each run that has one of the {@code rows} of {@code word}. */
  void markRuns(long rows, int word, long[] runs) {
    long bits = findRunBits(rows, word);
    int firstRun = getFirstRun(word);
    runs[firstRun >>> 6] |= bits << firstRun;
    runs[Math.min((firstRun >>> 6) + 1, runs.length - 1)] |= bits >>> 1 >>> ~firstRun;
  }

  /** Clears the {@code rows} whose run is not in the bitmap {@code runs}. */
  void restrictRows(long[] runs, long[] rows) {
    for (int first = 0; first < rows.length; first += Long.SIZE) {
      for (long words = Bitmaps.matchNonzeroWords(rows, first); words != 0; words &= words - 1) {
        int word = first + Long.numberOfTrailingZeros(words);
        rows[word] &= expandRuns(runs, word);
      }
    }
  }

  /** Sets the bit in {@code runs} of each run that has one of {@code rows}. */
  public void markRuns(long[] rows, long[] runs) {
    for (int first = 0; first < rows.length; first += Long.SIZE) {
      for (long words = Bitmaps.matchNonzeroWords(rows, first); words != 0; words &= words - 1) {
        int word = first + Long.numberOfTrailingZeros(words);
        markRuns(rows[word], word, runs);
      }
    }
  }

  private static Block buildBlock(Runs runs) {
    long[] lastRows = Bitmaps.createRows(runs);
    for (int run = 1; run <= runs.getRunCount(); run++) {
      Bitmaps.setBit(lastRows, runs.getStart(run) - 1);
    }
    int[] firstRuns = new int[lastRows.length];
    for (int word = 1; word < lastRows.length; word++) {
      firstRuns[word] = firstRuns[word - 1] + Long.bitCount(lastRows[word - 1]);
    }
    return Block.create(
        new long[0], MemorySegment.ofArray(lastRows), MemorySegment.ofArray(firstRuns));
  }
}
