package io.loglake.format;

import java.util.List;

/** The rows of a file from {@code start} (inclusive) to {@code end} (exclusive). */
public record RowRange(int start, int end) {
  public RowRange {
    if (start < 0 || end < start) {
      throw new IllegalArgumentException(
          "Expected 0 <= start <= end: start=%d, end=%d".formatted(start, end));
    }
  }

  public int getRowCount() {
    return end - start;
  }

  public static int countRows(List<RowRange> ranges) {
    return ranges.stream().mapToInt(RowRange::getRowCount).sum();
  }

  public boolean overlaps(RowRange other) {
    return Math.max(start, other.start) < Math.min(end, other.end);
  }

  /**
   * Appends the rows from {@code start} to {@code end}, if any, joining them to an adjacent last
   * range.
   */
  public static void appendRows(List<RowRange> ranges, int start, int end) {
    if (start < end) {
      ranges.add(
          new RowRange(
              !ranges.isEmpty() && ranges.getLast().end == start
                  ? ranges.removeLast().start
                  : start,
              end));
    }
  }
}
