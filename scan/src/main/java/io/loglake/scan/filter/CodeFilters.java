package io.loglake.scan.filter;

import io.loglake.cache.SegmentReader;
import io.loglake.cache.block.Block;
import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.column.Runs;
import io.loglake.core.table.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Chooses how to find the rows of a segment that have one of a set of dictionary codes. */
final class CodeFilters {
  private static final int MAX_INDEXED_CODES = 16;

  /** A column of this few constant runs is scanned faster than its index is searched. */
  private static final int MAX_SCANNED_RUNS = 256;

  private static final int SAMPLE_ROWS = 1 << 15;
  private static final int SAMPLE_WINDOW_ROWS = 32;

  private record BitmapName(int fieldId, int code) {}

  /** Some of the codes below {@code codeLimit}. */
  static final class CodeSet {
    private final int[] codes;
    private final int codeLimit;
    private long @Nullable [] bitmap;
    private int @Nullable [] ranges;

    CodeSet(int[] codes, int codeLimit) {
      this.codes = codes;
      this.codeLimit = codeLimit;
    }

    int[] getRanges() {
      if (ranges == null) {
        int[] sorted = codes.clone();
        Arrays.sort(sorted);
        int[] bounds = new int[2 * sorted.length];
        int count = 0;
        for (int code : sorted) {
          if (count == 0 || bounds[count - 1] < code) {
            bounds[count] = code;
            count += 2;
          }
          bounds[count - 1] = code + 1;
        }
        ranges = Arrays.copyOf(bounds, count);
      }
      return ranges;
    }

    private long[] getBitmap() {
      if (bitmap == null) {
        bitmap = Bitmaps.createEmpty(Math.max(codeLimit, Arrays.stream(codes).max().orElse(0) + 1));
        for (int code : codes) {
          Bitmaps.setBit(bitmap, code);
        }
      }
      return bitmap;
    }
  }

  private CodeFilters() {}

  /**
   * Returns null if the segment stores {@code column} without codes. A code gets a row bitmap if it
   * is in more than one mixed run per {@code maxRowsPerMatch} rows.
   */
  static @Nullable RowFilter createFilter(
      SegmentReader reader,
      Column column,
      Supplier<@Nullable CodeSet> codeSupplier,
      @Nullable CodeSet knownCodes,
      int maxRowsPerMatch) {
    if (knownCodes != null && knownCodes.codes.length == 1) {
      // A cached bitmap is enough, even if the column itself has been evicted.
      Block bitmap = reader.findBlock(new BitmapName(column.fieldId(), knownCodes.codes[0]));
      // Another query may have loaded the segment since knownCodes was computed. All its values
      // have
      // codes once it has a bitmap, so the codes that are computed now are complete.
      CodeSet currentCodes = bitmap == null ? null : codeSupplier.get();
      if (bitmap != null && currentCodes != null && currentCodes.codes.length == 1) {
        return new BitmapFilter(bitmap, reader.getRuns());
      }
    }
    if (!(reader.getColumn(column) instanceof FixedColumn values && values.isCoded())) {
      return null;
    }
    CodeSet codeSet = codeSupplier.get();
    if (codeSet == null) {
      return null;
    }
    int[] codes = codeSet.codes;
    Runs runs = reader.getRuns();
    if (codes.length > MAX_INDEXED_CODES
        || (values.getEntryCount() == 0 && runs.getRunCount() <= MAX_SCANNED_RUNS)) {
      return new CodeSetFilter(values, codeSet.getBitmap());
    }
    if (!RunIndex.isWorthBuilding(reader, column.fieldId())) {
      RowFilter filter = new CodeSetFilter(values, codeSet.getBitmap());
      return codes.length == 1 ? cacheAsBitmap(reader, column, codes[0], filter) : filter;
    }
    List<RowFilter> filters = new ArrayList<>();
    RunIndex index = null;
    for (int code : codes) {
      Block bitmap = reader.findBlock(new BitmapName(column.fieldId(), code));
      if (bitmap != null) {
        filters.add(new BitmapFilter(bitmap, runs));
        continue;
      }
      // A column whose queried codes all have bitmaps never needs the much larger index.
      if (index == null
          && !RunIndex.isCached(reader, column.fieldId())
          && isFrequent(values, code, maxRowsPerMatch)) {
        filters.add(cacheAsBitmap(reader, column, code, new EqualityFilter(values, runs, code)));
        continue;
      }
      index = index != null ? index : new RunIndex(reader, column.fieldId(), values);
      int list = index.findList(code);
      if (list >= 0) {
        RowFilter filter = new IndexFilter(values, code, index, list);
        int postingCount = index.getListSize(list + 1);
        // In the long runs of a hot key, the postings of a frequent code understate its rows.
        boolean needsBitmap =
            postingCount > runs.getRowCount() / maxRowsPerMatch
                || (postingCount > runs.getRunCount() / 2
                    && isFrequent(values, code, maxRowsPerMatch));
        filters.add(needsBitmap ? cacheAsBitmap(reader, column, code, filter) : filter);
      }
    }
    return filters.size() == 1
        ? filters.getFirst()
        : new UnionFilter(filters.toArray(RowFilter[]::new));
  }

  /** Tells from a sample whether {@code code} has enough rows in mixed runs for a bitmap. */
  private static boolean isFrequent(FixedColumn values, int code, int maxRowsPerMatch) {
    int sampleCount = Math.min(values.getEntryCount(), SAMPLE_ROWS);
    long stride = values.getEntryCount() / Math.max(1, sampleCount / SAMPLE_WINDOW_ROWS);
    int matchCount = 0;
    for (int sample = 0; sample < sampleCount / SAMPLE_WINDOW_ROWS * SAMPLE_WINDOW_ROWS; sample++) {
      int entry = (int) (sample / SAMPLE_WINDOW_ROWS * stride) + sample % SAMPLE_WINDOW_ROWS;
      matchCount += values.getEntry(entry) == code ? 1 : 0;
    }
    return matchCount > sampleCount / maxRowsPerMatch;
  }

  private static RowFilter cacheAsBitmap(
      SegmentReader reader, Column column, int code, RowFilter filter) {
    BitmapName name = new BitmapName(column.fieldId(), code);
    Runs runs = reader.getRuns();
    return reader.isIndexWorthBuilding(name)
        ? new BitmapFilter(
            reader.getDerivedBlock(name, () -> BitmapFilter.buildBlock(runs, filter)), runs)
        : filter;
  }

  /** Compares the rows of every mixed run with one code. */
  private record EqualityFilter(FixedColumn values, Runs runs, int code) implements RowFilter {
    @Override
    public void restrictRuns(long[] anyRuns, long[] allRuns) {
      for (int run = 0; run < runs.getRunCount(); run++) {
        long rows = 0;
        for (int offset = 0, length = runs.getLength(run);
            offset < length && rows == 0;
            offset += Long.SIZE) {
          rows = matchRows(run, offset) & Bitmaps.getLowBits(length - offset);
        }
        anyRuns[run >>> 6] &= ~((rows == 0 ? 1L : 0L) << run);
        allRuns[run >>> 6] &= ~((rows == 0 || !values.isConstant(run) ? 1L : 0L) << run);
      }
    }

    @Override
    public long matchRows(int run, int offset) {
      return values.matchCode(run, offset, code);
    }
  }

  /** Finds the runs of one code in the index, and compares the rows of mixed runs. */
  private record IndexFilter(FixedColumn values, int code, RunIndex index, int list)
      implements RowFilter {
    @Override
    public void restrictRuns(long[] anyRuns, long[] allRuns) {
      long[] matches = new long[anyRuns.length];
      index.markRuns(list, matches);
      Bitmaps.intersect(allRuns, matches);
      index.markRuns(list + 1, matches);
      Bitmaps.intersect(anyRuns, matches);
    }

    @Override
    public long matchRows(int run, int offset) {
      return values.matchCode(run, offset, code);
    }

    @Override
    public void prefetchRows(int run, Prefetcher prefetcher) {
      values.prefetchRun(run, prefetcher);
    }
  }

  /** The disjunction of filters that can match the rows of any run. */
  private static final class UnionFilter implements RowFilter {
    private final RowFilter[] filters;

    UnionFilter(RowFilter[] filters) {
      this.filters = filters;
    }

    @Override
    public void restrictRuns(long[] anyRuns, long[] allRuns) {
      long[] anyUnion = new long[anyRuns.length];
      long[] allUnion = new long[anyRuns.length];
      for (RowFilter filter : filters) {
        long[] any = anyRuns.clone();
        long[] all = anyRuns.clone();
        filter.restrictRuns(any, all);
        for (int word = 0; word < any.length; word++) {
          anyUnion[word] |= any[word];
          allUnion[word] |= all[word];
        }
      }
      Bitmaps.intersect(anyRuns, anyUnion);
      Bitmaps.intersect(allRuns, allUnion);
    }

    @Override
    public long matchRows(int run, int offset) {
      long rows = 0;
      for (RowFilter filter : filters) {
        rows |= filter.matchRows(run, offset);
      }
      return rows;
    }

    @Override
    public void prefetchRows(int run, Prefetcher prefetcher) {
      for (RowFilter filter : filters) {
        filter.prefetchRows(run, prefetcher);
      }
    }
  }

  /** Looks up each run's or row's code in a bitmap of codes. */
  private static final class CodeSetFilter implements RowFilter {
    private final FixedColumn values;
    private final long[] matchingCodes;

    CodeSetFilter(FixedColumn values, long[] matchingCodes) {
      this.values = values;
      this.matchingCodes = matchingCodes;
    }

    @Override
    public void restrictRuns(long[] anyRuns, long[] allRuns) {
      for (int word = 0; word < anyRuns.length; word++) {
        long any = 0;
        long all = 0;
        for (long bits = anyRuns[word]; bits != 0; bits &= bits - 1) {
          int run = word << 6 | Long.numberOfTrailingZeros(bits);
          int entry = values.getFirstEntry(run);
          int end = values.getFirstEntry(run + 1);
          if (entry == end) {
            all |= matchCode(values.getRunValue(run)) << run;
          } else {
            while (entry < end && matchCode(values.getEntry(entry)) == 0) {
              entry++;
            }
            any |= (entry < end ? 1L : 0L) << run;
          }
        }
        anyRuns[word] = any | all;
        allRuns[word] &= all;
      }
    }

    @Override
    public long matchRows(int run, int offset) {
      if (values.isConstant(run)) {
        return -matchCode(values.getRunValue(run));
      }
      int firstEntry = values.getFirstEntry(run) + offset;
      long rows = 0;
      for (int index = 0, count = Math.min(Long.SIZE, values.getFirstEntry(run + 1) - firstEntry);
          index < count;
          index++) {
        rows |= matchCode(values.getEntry(firstEntry + index)) << index;
      }
      return rows;
    }

    private long matchCode(long code) {
      return matchingCodes[(int) code >>> 6] >>> code & 1;
    }
  }
}
