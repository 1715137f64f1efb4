package io.loglake.scan.filter;

import io.loglake.cache.column.Runs;

/** The rows that a scan of one query has found, on the heap. */
public final class ScannedRows implements RowFilter {
  private final Runs runs;
  private final long[] rows;
  private final long[] anyBitmap;
  private final long[] allBitmap;

  ScannedRows(Runs runs, long[] rows, long[] anyBitmap, long[] allBitmap) {
    this.runs = runs;
    this.rows = rows;
    this.anyBitmap = anyBitmap;
    this.allBitmap = allBitmap;
  }

  /** Returns the bitmap of matching rows, which has one spare word and must not be changed. */
  public long[] getRowBitmap() {
    return rows;
  }

  @Override
  public void restrictRuns(long[] anyRuns, long[] allRuns) {
    Bitmaps.intersect(anyRuns, anyBitmap);
    Bitmaps.intersect(allRuns, allBitmap);
  }

  @Override
  public long matchRows(int run, int offset) {
    return Bitmaps.readBits(rows, runs.getStart(run) + offset);
  }

  @Override
  public boolean hasRowWords() {
    return true;
  }

  @Override
  public void restrictRowWords(long[] candidates) {
    Bitmaps.intersect(candidates, rows);
  }
}
