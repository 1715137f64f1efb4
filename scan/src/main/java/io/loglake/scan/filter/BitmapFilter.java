package io.loglake.scan.filter;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.FixedColumn;
import io.loglake.cache.column.Runs;
import io.loglake.cache.segment.SegmentReader;
import java.lang.foreign.MemorySegment;

/** The cached result of a filter: one bit per row and two per run. */
public final class BitmapFilter implements RowFilter {
  private final Runs runs;
  private final long anyBitmap;
  private final long allBitmap;
  private final long rowBitmap;

  public BitmapFilter(Block block, Runs runs) {
    this.runs = runs;
    anyBitmap = block.getSection(0);
    allBitmap = block.getSection(1);
    rowBitmap = block.getSection(2);
  }

  /** Finds all rows of {@code column} that have one of {@code codes}. */
  static Block buildBlock(SegmentReader reader, FixedColumn column, IntegerSet codes) {
    Selection allRows = Selection.selectAll(reader.getRuns());
    long[] rows = allRows.createRowBitmap(reader);
    StoredValueScan.restrictRowsOnce(reader, column, codes, rows);
    Selection selection = allRows.selectRows(rows, reader);
    return Block.create(
        new long[0],
        MemorySegment.ofArray(selection.getAnyRuns()),
        MemorySegment.ofArray(selection.getAllRuns()),
        MemorySegment.ofArray(rows));
  }

  /** Returns the address of the bitmap of matching rows. */
  public long getRowBitmap() {
    return rowBitmap;
  }

  @Override
  public void restrictRuns(long[] anyRuns, long[] allRuns) {
    for (int word = 0; word < anyRuns.length; word++) {
      anyRuns[word] &= NativeMemory.getLong(anyBitmap, word);
      allRuns[word] &= NativeMemory.getLong(allBitmap, word);
    }
  }

  @Override
  public long matchRows(int run, int offset) {
    return NativeMemory.getBits(rowBitmap, runs.getStart(run) + offset);
  }

  @Override
  public boolean hasRowWords() {
    return true;
  }

  @Override
  public void restrictRowWords(long[] candidates) {
    for (int word = 0; word < candidates.length; word++) {
      candidates[word] &= NativeMemory.getLong(rowBitmap, word);
    }
  }

  @Override
  public void prefetchRows(int run, Prefetcher prefetcher) {
    prefetcher.addAddress(rowBitmap + (runs.getStart(run) >>> 3));
  }
}
