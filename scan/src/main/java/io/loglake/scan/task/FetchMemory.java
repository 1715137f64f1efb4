package io.loglake.scan.task;

import io.loglake.engine.memory.BatchMemory;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.engine.memory.QueryContext;

/** The memory of a scan's current read from the files' pages. Not thread-safe. */
final class FetchMemory {
  /** More decoded values than this are no ordinary batch, and count toward the query's limit. */
  private static final long MAX_BATCH_BYTES = 16 << 20;

  private final BatchMemory batchMemory;
  private final MemoryAccount excessMemory;

  FetchMemory(QueryContext context) {
    batchMemory = new BatchMemory(context);
    excessMemory = new MemoryAccount(context);
  }

  void setSize(long pageBytes, long decodedBytes) {
    if (decodedBytes > MAX_BATCH_BYTES) {
      excessMemory.updateUsage(decodedBytes - MAX_BATCH_BYTES);
    } else {
      excessMemory.close();
    }
    batchMemory.setSize(pageBytes + Math.min(decodedBytes, MAX_BATCH_BYTES));
  }
}
