package io.loglake.sql;

import io.loglake.core.vector.BatchStream;

/**
 * The rows of a query that a cancel request or a timeout can end between two reads. Rows may share
 * a value, so the heap size of a batch does not bound the time to send it.
 */
public interface CancelableStream extends BatchStream {
  /** Throws what the next read would throw if the query has failed or is canceled. */
  void checkCanceled();
}
