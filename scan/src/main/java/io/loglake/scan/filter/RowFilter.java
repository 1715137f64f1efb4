package io.loglake.scan.filter;

import io.loglake.cache.block.Prefetcher;

/** A predicate bound to one segment. It answers per run where it can, and per row otherwise. */
public interface RowFilter {
  /** Also replaces a filter whose result a bitmap of runs has in full. */
  RowFilter ALL_ROWS = new AllRows();

  /** Rejects no row. */
  record AllRows() implements RowFilter {
    @Override
    public void restrictRuns(long[] anyRuns, long[] allRuns) {}

    @Override
    public long matchRows(int run, int offset) {
      return -1;
    }

    @Override
    public boolean hasRowWords() {
      return true;
    }
  }

  /**
   * Clears the bit in {@code anyRuns} of each run without a matching row, and the bit in {@code
   * allRuns} of each run that may have a row that does not match. Runs outside {@code anyRuns} may
   * be skipped.
   */
  void restrictRuns(long[] anyRuns, long[] allRuns);

  /**
   * Returns a bit per matching row, for up to 64 rows from {@code offset} of a run that {@link
   * #restrictRuns} kept. Bits past the end of the run are unspecified.
   */
  long matchRows(int run, int offset);

  /** Returns whether {@link #restrictRowWords} clears every row that {@link #matchRows} rejects. */
  default boolean hasRowWords() {
    return false;
  }

  /** Clears some or all rows that do not match in a bitmap of the segment's rows. */
  default void restrictRowWords(long[] candidates) {}

  /** Adds what {@link #matchRows} reads for {@code run}. */
  default void prefetchRows(int run, Prefetcher prefetcher) {}
}
