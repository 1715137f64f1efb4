package io.loglake.scan.covering;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.CodeMatcher;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.column.Runs;
import io.loglake.cache.column.TimeColumn;
import io.loglake.cache.segment.IndexType;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.core.cost.IndexEstimate;
import io.loglake.scan.filter.IndexBuilds;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of those entries of a {@link RangeIndex} that are {@link RangeIndex#getSource runs}, by
 * intervals of time. It clips all of them at a time bound in one sequential pass, where a search
 * has several cache misses for each. Each row is the number of its entry, and a checkpoint has the
 * row count of every entry so far.
 */
final class TimeOrder {
  /** Searching one entry costs as much as counting the rows of this many. */
  private static final int ENTRIES_PER_SEARCH = 64;

  private static final int ENTRY_LIMIT = 1 << Character.SIZE;
  private static final int MIN_ROWS_PER_ENTRY = 4;
  private static final int MEAN_INTERVAL_ROWS = 16;

  /** The times of the rows of a bound's interval are read one by one. */
  private static final int MAX_INTERVAL_ROWS = 256;

  /** The distance between two checkpoints, in rows for each entry. */
  private static final int CHECKPOINT_ROWS_PER_ENTRY = 2;

  /** The intervals leave out the earliest and the latest of this many rows, which may be late. */
  private static final int ROWS_PER_OUTLIER = 256;

  private static final int SAMPLE_COUNT = 2048;

  /** Vector copies write past the counts. */
  private static final int PADDING = 64;

  private static final IndexEstimate ESTIMATE = new IndexEstimate(0.12, 4, 1.3);

  private final RangeIndex index;
  private final Intervals intervals;
  private final long intervalStarts;
  private final long rowEntries;
  private final long checkpoints;

  /** The entries of {@code parent} are the same whenever it is built. */
  private record Type(RangeIndex.Type parent) implements IndexType {
    @Override
    public List<Integer> listInputs() {
      return parent.listInputs();
    }

    @Override
    public IndexEstimate getEstimate() {
      return ESTIMATE;
    }

    @Override
    public IndexType adaptTo(SegmentReader reader) {
      return new Type(parent.adaptTo(reader));
    }

    @Override
    public Block buildBlock(SegmentReader reader) {
      return RangeIndex.tryOpen(reader, parent, reader.getIndex(parent)) instanceof RangeIndex index
          ? TimeOrder.buildBlock(index)
          : Block.create(new long[0]);
    }
  }

  /**
   * Intervals of {@code 1 << shift} milliseconds, of which the first and the last are unbounded.
   */
  private record Intervals(long startMillis, int shift, int count) {
    int findInterval(long timeMillis) {
      // The difference is unsigned, so it cannot overflow.
      long interval = timeMillis <= startMillis ? 0 : (timeMillis - startMillis) >>> shift;
      return interval < 0 || interval >= count ? count - 1 : (int) interval;
    }
  }

  private TimeOrder(RangeIndex index, Block block) {
    this.index = index;
    intervals =
        new Intervals(block.getHeader(0), (int) block.getHeader(1), (int) block.getHeader(2));
    intervalStarts = block.getSection(0);
    rowEntries = block.getSection(1);
    checkpoints = block.getSection(2);
  }

  /**
   * Returns null if the segment does not have the index yet, cannot have it, or searches for {@code
   * cutCount} entries cost less.
   */
  static @Nullable TimeOrder requestIndex(RangeIndex index, int cutCount) {
    return index.type.shape().isMerged()
            && cutCount
                > MEAN_INTERVAL_ROWS
                    + Math.min(index.entryCount / ENTRIES_PER_SEARCH, EntryBatch.CAPACITY / 4)
            && IndexBuilds.requestIndex(index.reader, new Type(index.type)) instanceof Block block
            && block.getSizeBytes() > 0
        ? new TimeOrder(index, block)
        : null;
  }

  /**
   * Returns by entry its rows before {@code timeMillis}, in {@code buffer} or a larger array, or
   * null if too many rows have about that time.
   */
  char @Nullable [] countEarlierRows(long timeMillis, char[] buffer) {
    int interval = intervals.findInterval(timeMillis);
    int firstRow = NativeMemory.getInt(intervalStarts, interval);
    int endRow = NativeMemory.getInt(intervalStarts, interval + 1);
    if (endRow - firstRow > MAX_INTERVAL_ROWS) {
      return null;
    }
    int entryCount = index.entryCount;
    char[] counts = buffer.length < entryCount + PADDING ? new char[entryCount + PADDING] : buffer;
    int checkpointRows = CHECKPOINT_ROWS_PER_ENTRY * entryCount;
    int checkpoint = firstRow / checkpointRows;
    CodeMatcher.copyShorts(checkpoints + 2L * checkpoint * entryCount, entryCount, counts, 0);
    for (int row = checkpoint * checkpointRows; row < firstRow; row++) {
      counts[NativeMemory.getUnsignedShort(rowEntries, row)]++;
    }
    Runs runs = index.reader.getRuns();
    TimeColumn times = index.reader.getTimes();
    for (int row = firstRow; row < endRow; row++) {
      int entry = NativeMemory.getUnsignedShort(rowEntries, row);
      int run = index.getSource(entry);
      long nextMillis = runs.getMinTime(run) + times.getOffset(runs.getStart(run) + counts[entry]);
      counts[entry] += (char) (nextMillis < timeMillis ? 1 : 0);
    }
    return counts;
  }

  private static Block buildBlock(RangeIndex index) {
    Runs runs = index.reader.getRuns();
    int[] entries =
        IntStream.range(0, index.entryCount).filter(entry -> index.getSource(entry) >= 0).toArray();
    int rowCount = Arrays.stream(entries).map(index::getSource).map(runs::getLength).sum();
    if (entries.length == 0
        || index.entryCount > ENTRY_LIMIT
        || rowCount < MIN_ROWS_PER_ENTRY * index.entryCount) {
      return Block.create(new long[0]);
    }
    Intervals intervals = planIntervals(index, entries, rowCount);
    int[] rowIntervals = findRowIntervals(index, entries, intervals, rowCount);
    // A counting sort, which leaves each interval's start at its own position.
    int[] starts = new int[intervals.count + 2];
    for (int interval : rowIntervals) {
      starts[interval + 2]++;
    }
    for (int interval = 0; interval < intervals.count; interval++) {
      starts[interval + 2] += starts[interval + 1];
    }
    char[] rowEntries = new char[rowCount];
    int row = 0;
    for (int entry : entries) {
      for (int end = row + runs.getLength(index.getSource(entry)); row < end; row++) {
        rowEntries[starts[rowIntervals[row] + 1]++] = (char) entry;
      }
    }
    return Block.create(
        new long[] {intervals.startMillis, intervals.shift, intervals.count},
        MemorySegment.ofArray(starts),
        MemorySegment.ofArray(rowEntries),
        MemorySegment.ofArray(buildCheckpoints(rowEntries, index.entryCount)));
  }

  private static Intervals planIntervals(RangeIndex index, int[] entries, int rowCount) {
    Runs runs = index.reader.getRuns();
    TimeColumn times = index.reader.getTimes();
    int stride = Math.ceilDiv(rowCount, SAMPLE_COUNT);
    LongArrayList samples = new LongArrayList();
    int offset = 0;
    for (int entry : entries) {
      int run = index.getSource(entry);
      for (; offset < runs.getLength(run); offset += stride) {
        samples.add(runs.getMinTime(run) + times.getOffset(runs.getStart(run) + offset));
      }
      offset -= runs.getLength(run);
    }
    samples.sort(null);
    int outlierCount = samples.size() / ROWS_PER_OUTLIER;
    long startMillis = samples.getLong(outlierCount);
    long spanMillis = samples.getLong(samples.size() - 1 - outlierCount) - startMillis;
    long widthMillis = Long.divideUnsigned(spanMillis, rowCount / MEAN_INTERVAL_ROWS + 2);
    int shift = Math.min(Long.SIZE - 1, Long.SIZE - Long.numberOfLeadingZeros(widthMillis));
    return new Intervals(startMillis, shift, (int) (spanMillis >>> shift) + 1);
  }

  private static int[] findRowIntervals(
      RangeIndex index, int[] entries, Intervals intervals, int rowCount) {
    Runs runs = index.reader.getRuns();
    TimeColumn times = index.reader.getTimes();
    int[] rowIntervals = new int[rowCount];
    int position = 0;
    for (int entry : entries) {
      int run = index.getSource(entry);
      long runMillis = runs.getMinTime(run);
      for (int row = runs.getStart(run), end = runs.getStart(run + 1); row < end; row++) {
        rowIntervals[position++] = intervals.findInterval(runMillis + times.getOffset(row));
      }
    }
    return rowIntervals;
  }

  private static char[] buildCheckpoints(char[] rowEntries, int entryCount) {
    int checkpointRows = CHECKPOINT_ROWS_PER_ENTRY * entryCount;
    char[] counts = new char[(rowEntries.length / checkpointRows + 1) * entryCount];
    for (int start = entryCount, row = 0; start < counts.length; start += entryCount) {
      System.arraycopy(counts, start - entryCount, counts, start, entryCount);
      for (int end = row + checkpointRows; row < end; row++) {
        counts[start + rowEntries[row]]++;
      }
    }
    return counts;
  }
}
