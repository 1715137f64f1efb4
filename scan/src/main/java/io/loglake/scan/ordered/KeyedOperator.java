package io.loglake.scan.ordered;

import io.loglake.engine.memory.MemoryAccount;
import org.jspecify.annotations.Nullable;

/** Computes a plan node for one split at a time. It keeps no rows between splits. */
abstract class KeyedOperator {
  /** The most rows that an expression sees at once, which bounds its temporary values. */
  static final int MAX_CHUNK_ROWS = 1 << 15;

  /**
   * Returns the node's rows in {@code split}, and leaves only their size reserved in {@code
   * memory}. Rows whose key is not in {@code requiredKeys} may be omitted.
   */
  final KeyedRows readRows(KeyedSplit split, @Nullable KeySet requiredKeys, MemoryAccount memory) {
    long initialBytes = memory.getUsedBytes();
    KeyedRows rows = computeRows(split, requiredKeys, memory);
    long retainedBytes = initialBytes + rows.getSizeBytes();
    memory.updateUsage(retainedBytes);
    memory.release(memory.getUsedBytes() - retainedBytes);
    memory.getContext().checkCanceled();
    return rows;
  }

  /** A result without rows may have no columns. */
  abstract KeyedRows computeRows(
      KeyedSplit split, @Nullable KeySet requiredKeys, MemoryAccount memory);

  /** Estimates the number of scanned rows whose keys can be in the result. */
  abstract long estimateRowCount(KeyedSplit split);

  /** An operator with one input, and without output for an empty input. */
  abstract static class Unary extends KeyedOperator {
    private final KeyedOperator input;

    Unary(KeyedOperator input) {
      this.input = input;
    }

    abstract KeyedRows transformRows(KeyedRows rows, MemoryAccount memory);

    @Override
    final KeyedRows computeRows(
        KeyedSplit split, @Nullable KeySet requiredKeys, MemoryAccount memory) {
      KeyedRows rows = input.readRows(split, requiredKeys, memory);
      return rows.getRowCount() == 0 ? KeyedRows.EMPTY : transformRows(rows, memory);
    }

    @Override
    final long estimateRowCount(KeyedSplit split) {
      return input.estimateRowCount(split);
    }
  }

  /** Reads the scan {@code scanIndex} of a split. */
  static final class Scan extends KeyedOperator {
    private final int scanIndex;

    Scan(int scanIndex) {
      this.scanIndex = scanIndex;
    }

    @Override
    KeyedRows computeRows(KeyedSplit split, @Nullable KeySet requiredKeys, MemoryAccount memory) {
      return split.readRows(scanIndex, requiredKeys, memory);
    }

    @Override
    long estimateRowCount(KeyedSplit split) {
      return split.estimateRowCount(scanIndex);
    }
  }
}
