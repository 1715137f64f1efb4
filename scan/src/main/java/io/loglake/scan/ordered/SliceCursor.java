package io.loglake.scan.ordered;

/** Visits the slices of one shard in bucket order. */
interface SliceCursor extends KeySlice, AutoCloseable {
  /** Moves to the next slice, which may have no bucket, and returns its end bucket. */
  int advance();

  @Override
  void close();
}
