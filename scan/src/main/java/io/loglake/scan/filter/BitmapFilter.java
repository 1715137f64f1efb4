package io.loglake.scan.filter;

import io.loglake.cache.block.Block;
import io.loglake.cache.block.NativeMemory;
import io.loglake.cache.block.Prefetcher;
import io.loglake.cache.column.Runs;
import java.lang.foreign.MemorySegment;

/** The cached result of a filter: one bit per row and two per run. */
public final class BitmapFilter implements RowFilter {
  private final Runs runs;
  private final long anyBitmap;
  private final long allBitmap;
  private final long rowBitmap;

  BitmapFilter(Block block, Runs runs) {
    this.runs = runs;
    anyBitmap = block.getSection(0);
    allBitmap = block.getSection(1);
    rowBitmap = block.getSection(2);
  }

  /** Evaluates {@code filter} on every row. */
  static Block buildBlock(Runs runs, RowFilter filter) {
    Selection selection = Selection.selectAll(runs).restrict(filter);
    long[] rows = Bitmaps.createEmpty(runs.getRowCount() + Long.SIZE);
    for (int run = 0; run < runs.getRunCount(); run++) {
      if (Bitmaps.isSet(selection.getAnyRuns(), run)) {
        for (int offset = 0, length = runs.getLength(run); offset < length; offset += Long.SIZE) {
          Bitmaps.writeBits(
              rows, runs.getStart(run) + offset, selection.matchRows(run, offset, length));
        }
      }
    }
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
  public void prefetchRows(int run, Prefetcher prefetcher) {
    prefetcher.addAddress(rowBitmap + (runs.getStart(run) >>> 3));
  }
}
