package io.loglake.cache.column;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.CodeMatcher;
import io.loglake.cache.block.NativeArray;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.Prefetcher;
import io.loglake.core.table.TimeRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The division of a segment into runs. A run is a sequence of rows in time order that have the same
 * bucket key and the same value of the table's cluster column: typically one session. Runs are
 * sorted by bucket and key. Rows with a NULL time form their own runs, at {@code Long.MIN_VALUE}.
 */
public final class Runs {
  public static final int MAX_RUN_LENGTH = 2048;

  /**
   * A run is stored as its first time, its first row, and its span with the sign bit set for ties.
   */
  static final int RECORD_BYTES = 16;

  /** Ranks are below this. A time's rank is the number of the segment's time quantiles up to it. */
  private static final int RANK_LIMIT = 128;

  private final int runCount;
  private final int rowCount;

  private final long minTime;
  private final long maxTime;
  private final long records;
  private final long quantiles;
  private final long minRanks;
  private final long maxRanks;

  public Runs(Block block) {
    runCount = (int) block.getHeader(0);
    rowCount = (int) block.getHeader(1);
    minTime = block.getHeader(2);
    maxTime = block.getHeader(3);
    records = block.getSection(0);
    quantiles = block.getSection(1);
    minRanks = block.getSection(2);
    maxRanks = block.getSection(3);
  }

  public int findRank(long timeMillis) {
    int rank = 0;
    for (int step = RANK_LIMIT / 2; step > 0; step /= 2) {
      rank += NativeMemory.getLong(quantiles, rank + step - 1) <= timeMillis ? step : 0;
    }
    return rank;
  }

  public int getMinRank(int run) {
    return NativeMemory.getUnsignedByte(minRanks, run);
  }

  public int getMaxRank(int run) {
    return NativeMemory.getUnsignedByte(maxRanks, run);
  }

  /** Returns which of the 64 runs from {@code 64 * word} start at a rank below {@code limit}. */
  public long matchMinRanksBelow(int word, int limit) {
    return CodeMatcher.matchBytesBelow(minRanks + (long) word * Long.SIZE, limit);
  }

  /** Returns which of the 64 runs from {@code 64 * word} end at a rank below {@code limit}. */
  public long matchMaxRanksBelow(int word, int limit) {
    return CodeMatcher.matchBytesBelow(maxRanks + (long) word * Long.SIZE, limit);
  }

  public int getRunCount() {
    return runCount;
  }

  public int getRowCount() {
    return rowCount;
  }

  public TimeRange getTimes() {
    return new TimeRange(minTime, maxTime);
  }

  /** Returns the first row of {@code run}, or the row count for the run after the last. */
  public int getStart(int run) {
    return (int) NativeMemory.getLong(records, 2L * run + 1);
  }

  /** Returns the address of the first row of run 0, which is an int. */
  long getStartsAddress() {
    return records + Long.BYTES;
  }

  /** Returns the run that has {@code row}. */
  public int findRun(int row) {
    int low = 0;
    for (int length = runCount; length > 1; length -= length >>> 1) {
      low += ~(row - getStart(low + (length >>> 1))) >> 31 & length >>> 1;
    }
    return low;
  }

  public int getLength(int run) {
    return getStart(run + 1) - getStart(run);
  }

  public long getMinTime(int run) {
    return NativeMemory.getLong(records, 2L * run);
  }

  /** Returns the milliseconds between the first and the last row of {@code run}. */
  public int getSpan(int run) {
    return (int) (NativeMemory.getLong(records, 2L * run + 1) << 1 >>> 33);
  }

  public long getMaxTime(int run) {
    return getMinTime(run) + getSpan(run);
  }

  /** Returns whether two rows of {@code run} have the same time. */
  public boolean hasTies(int run) {
    return NativeMemory.getLong(records, 2L * run + 1) < 0;
  }

  public void prefetchRun(int run, Prefetcher prefetcher) {
    prefetcher.addRange(records + (long) RECORD_BYTES * run, 2 * RECORD_BYTES);
  }

  /** Loads {@code runs[from..to)} into the CPU cache. */
  public void prefetchRuns(int[] runs, int from, int to, Prefetcher prefetcher) {
    prefetcher.loadElements(records, RECORD_BYTES, runs, from, to);
    prefetcher.loadElements(records + RECORD_BYTES + Long.BYTES, RECORD_BYTES, runs, from, to);
  }

  public RowRanges getAllRows() {
    RowRanges ranges = new RowRanges();
    for (int run = 0; run < runCount; run++) {
      ranges.addRange(run, 0, getLength(run));
    }
    return ranges;
  }

  /** Returns all rows in order, in batches of whole runs with about {@code batchRowCount} rows. */
  public List<RowRanges> splitRows(int batchRowCount) {
    List<RowRanges> batches = new ArrayList<>();
    for (int run = 0; run < runCount; run++) {
      if (batches.isEmpty() || batches.getLast().getRowCount() >= batchRowCount) {
        batches.add(new RowRanges());
      }
      batches.getLast().addRange(run, 0, getLength(run));
    }
    return batches;
  }

  /** Fills the quantiles and the ranks of a new block from its records. */
  private void writeRanks() {
    long[] sample = new long[RANK_LIMIT - 1];
    Arrays.setAll(sample, index -> getMinTime((int) ((long) index * runCount / sample.length)));
    Arrays.sort(sample);
    for (int index = 0; index < sample.length; index++) {
      NativeMemory.setLong(quantiles, index, sample[index]);
    }
    RankTable ranks = new RankTable(sample, runCount);
    for (int run = 0; run < runCount; run++) {
      NativeMemory.setByte(minRanks, run, ranks.findRank(getMinTime(run)));
      NativeMemory.setByte(maxRanks, run, ranks.findRank(getMaxTime(run)));
    }
  }

  /** Collects the runs of a segment in order. */
  public static final class Builder implements AutoCloseable {
    private final NativeArray records = new NativeArray();
    private long runCount;
    private int rowCount;
    private long minTime = Long.MAX_VALUE;
    private long maxTime = Long.MIN_VALUE;

    public Builder() {}

    public Builder(int expectedRunCount) {
      records.resize(computeBlockBytes(expectedRunCount));
    }

    /**
     * Adds a run of {@code length} rows, of which {@code tieCount} have the time of the row before.
     */
    public void addRun(long firstTime, long lastTime, int length, int tieCount) {
      writeRecord(firstTime, (-tieCount & Long.MIN_VALUE) | (lastTime - firstTime) << 32);
      runCount++;
      rowCount += length;
      minTime = Math.min(minTime, firstTime);
      maxTime = Math.max(maxTime, lastTime);
    }

    private void writeRecord(long firstTime, long spanBits) {
      if (RECORD_BYTES * (runCount + 1) > records.getSizeBytes()) {
        records.resize(RECORD_BYTES * Math.max(Long.SIZE, 2 * runCount));
      }
      NativeMemory.setLong(records.getAddress(), 2 * runCount, firstTime);
      NativeMemory.setLong(records.getAddress(), 2 * runCount + 1, spanBits | rowCount);
    }

    public Block build() {
      writeRecord(0, 0);
      if (records.getSizeBytes() < computeBlockBytes(runCount)) {
        records.resize(computeBlockBytes(runCount));
      }
      Block block =
          records.transferToBlock(
              new long[] {runCount, rowCount, minTime, maxTime}, listSectionSizes(runCount));
      new Runs(block).writeRanks();
      return block;
    }

    private static long[] listSectionSizes(long runCount) {
      return new long[] {
        RECORD_BYTES * (runCount + 1), Long.BYTES * (RANK_LIMIT - 1L), runCount, runCount
      };
    }

    private static long computeBlockBytes(long runCount) {
      return Arrays.stream(listSectionSizes(runCount)).map(Block::alignSection).sum();
    }

    @Override
    public void close() {
      records.close();
    }
  }
}
