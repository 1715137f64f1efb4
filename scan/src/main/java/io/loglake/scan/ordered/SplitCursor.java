package io.loglake.scan.ordered;

/** Visits the splits of one shard in bucket order. */
interface SplitCursor extends KeyedSplit, AutoCloseable {
  /** Moves to the next split, which may have no bucket, and returns its end bucket. */
  int advance();

  @Override
  void close();
}
