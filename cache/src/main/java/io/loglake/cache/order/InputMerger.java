package io.loglake.cache.order;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Shard;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import java.util.List;
import java.util.PriorityQueue;

/** Merges the inputs of a {@link RowOrder} by bucket and key. */
final class InputMerger {
  private final PriorityQueue<InputCursor> cursors = new PriorityQueue<>();
  private final Shard shard;

  /** The last key that was moved to a batch is at {@link #lastPosition} of these. */
  private ColumnVector lastKeys = new LongVector(new long[0], null, 0);

  private int lastPosition;
  private long lastPrefix = -1;

  InputMerger(List<RowOrder.Input> inputs, Shard shard) {
    this.shard = shard;
    int firstPosition = 0;
    for (RowOrder.Input input : inputs) {
      enqueueCursor(new InputCursor(input, firstPosition));
      firstPosition += input.rowCount();
    }
  }

  /**
   * Adds the rows of the next keys to the empty {@code batch}, and returns false if none is left.
   */
  boolean fillBatch(KeyBatch batch, int minRowCount) {
    while (!cursors.isEmpty()) {
      boolean isNewKey = isNewKey(cursors.element());
      if (isNewKey && batch.getRowCount() >= minRowCount) {
        break;
      }
      moveRows(cursors.remove(), isNewKey, batch);
    }
    return batch.getRowCount() > 0;
  }

  private void moveRows(InputCursor cursor, boolean isNewKey, KeyBatch batch) {
    int firstRow = batch.getRowCount();
    boolean isStripe = shard.stripeCount() > 1;
    // The rest of a key is moved alone, so that the batch can end after it.
    long prefixLimit =
        !isNewKey || isStripe
            ? 0
            : cursors.isEmpty() ? Long.MAX_VALUE : cursors.element().getPrefix();
    cursor.moveRows(isNewKey, prefixLimit, batch);
    if (isStripe) {
      batch.keepStripe(shard, firstRow);
    }
    lastKeys = cursor.getKeys();
    lastPosition = cursor.getMovedKey();
    lastPrefix = cursor.getMovedPrefix();
    enqueueCursor(cursor);
  }

  private void enqueueCursor(InputCursor cursor) {
    if (cursor.findKey()) {
      cursors.add(cursor);
    }
  }

  private boolean isNewKey(InputCursor cursor) {
    int order =
        cursor.getPrefix() == lastPrefix
            ? cursor.compareKey(lastKeys, lastPosition)
            : Long.compare(cursor.getPrefix(), lastPrefix);
    if (order < 0) {
      throw createOrderError(Buckets.computeBucket(lastKeys, lastPosition));
    }
    return order > 0;
  }

  static LogLakeException createOrderError(int bucket) {
    return new LogLakeException(
        ErrorCode.DATA_CORRUPTED,
        "Rows of a data file are not sorted by bucket and key: bucket=" + bucket);
  }
}
