package io.loglake.format;

/** The compressed bytes that a fetch reads. */
public record FetchSize(long pageBytes, long dictionaryBytes) {
  public static final FetchSize ZERO = new FetchSize(0, 0);

  public FetchSize plus(FetchSize other) {
    return new FetchSize(pageBytes + other.pageBytes, dictionaryBytes + other.dictionaryBytes);
  }

  public long getTotalBytes() {
    return pageBytes + dictionaryBytes;
  }
}
