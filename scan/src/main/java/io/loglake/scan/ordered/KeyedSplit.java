package io.loglake.scan.ordered;

import io.loglake.engine.memory.MemoryAccount;
import org.jspecify.annotations.Nullable;

/** The rows of a bucket range for all scans of a plan. The scans share dense ids of the keys. */
interface KeyedSplit {
  int NULL_KEY_ID = 0;

  /**
   * Returns the {@link ScanInput#columns} of a scan. The rows of a key are nearly in time order.
   * Rows whose key is not in {@code requiredKeys} may be omitted.
   */
  KeyedRows readRows(int scanIndex, @Nullable KeySet requiredKeys, MemoryAccount memory);

  long estimateRowCount(int scanIndex);
}
