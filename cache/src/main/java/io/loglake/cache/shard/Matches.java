package io.loglake.cache.shard;

import io.loglake.cache.segment.Segment;
import io.loglake.format.DataFileWriter;
import io.loglake.format.MatchedRows;
import io.loglake.format.RowRange;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The rows of a {@link FileSet} that a search has found.
 *
 * @param segments empty if no part has a row
 * @param isCounted whether a pass of the query has recorded the cost of the search
 */
record Matches(List<MatchedRows> parts, List<Segment> segments, AtomicBoolean isCounted) {
  static final int PAGE_ROWS = DataFileWriter.COMPACTED_PAGE_ROWS;
  private static final int ROWS_PER_RARE_MATCH = 512;

  private static final int RARE_ROW_COUNT = 1000;

  /**
   * More rows than {@link #RARE_ROW_COUNT} are rare if they are in at most this many pages, or in
   * one of this many.
   */
  static final int RARE_PAGE_COUNT = 20;

  /** The result of a search that needed no index of a file. */
  static final Matches NONE = new Matches(List.of(), List.of(), new AtomicBoolean());

  boolean areRare(FileSet set) {
    return parts.stream().mapToInt(part -> RowRange.countRows(part.getRows())).sum()
            <= Math.min(RARE_ROW_COUNT, set.getEstimatedRowCount() / ROWS_PER_RARE_MATCH)
        || segments.getFirst().getEstimatedRowCount()
            <= Math.max(RARE_PAGE_COUNT * PAGE_ROWS, set.getEstimatedRowCount() / RARE_PAGE_COUNT);
  }

  int getRangeCount() {
    return parts.stream().mapToInt(part -> part.getRows().size()).sum();
  }

  static Matches create(FileSet set, List<MatchedRows> parts) {
    List<MatchedRows> nonEmpty = parts.stream().filter(part -> !part.getRows().isEmpty()).toList();
    // The time and the heap of a load follow the pages that it decodes.
    long decodedRowCount =
        Math.min(
            set.getEstimatedRowCount(),
            PAGE_ROWS
                * nonEmpty.stream()
                    .mapToLong(
                        part ->
                            part.getRows().stream()
                                .mapToInt(range -> range.start() / PAGE_ROWS)
                                .distinct()
                                .count())
                    .sum());
    return new Matches(
        parts,
        nonEmpty.isEmpty()
            ? List.of()
            : List.of(set.segments.getFirst().selectRows(nonEmpty, decodedRowCount)),
        new AtomicBoolean());
  }
}
