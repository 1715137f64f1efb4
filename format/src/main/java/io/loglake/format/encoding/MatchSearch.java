package io.loglake.format.encoding;

/**
 * The parameters of zstd's match finder at its fastest level. A match that saves less than its
 * offset and length cost makes a page larger, so no setting is the best for all columns; see
 * journal/design/file-format.md.
 */
public enum MatchSearch {
  DEFAULT(6, 11),
  /** Few matches, for values that entropy coding compresses better. */
  SPARSE(7, 6),
  /** Short matches at small offsets, for text with a repeating structure. */
  NEAR(5, 8),
  /** The shortest matches, for integers with constant bytes. */
  DENSE(4, 11);

  final int minMatchBytes;
  final int hashTableBits;

  MatchSearch(int minMatchBytes, int hashTableBits) {
    this.minMatchBytes = minMatchBytes;
    this.hashTableBits = hashTableBits;
  }
}
