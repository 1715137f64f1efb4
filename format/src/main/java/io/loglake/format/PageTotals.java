package io.loglake.format;

/** A number of column pages and their compressed size. */
public record PageTotals(long pageCount, long sizeBytes) {
  public static final PageTotals ZERO = new PageTotals(0, 0);

  public PageTotals plus(PageTotals other) {
    return new PageTotals(pageCount + other.pageCount, sizeBytes + other.sizeBytes);
  }

  /** Saturates at zero. */
  public PageTotals minus(PageTotals other) {
    return new PageTotals(
        Math.max(0, pageCount - other.pageCount), Math.max(0, sizeBytes - other.sizeBytes));
  }
}
