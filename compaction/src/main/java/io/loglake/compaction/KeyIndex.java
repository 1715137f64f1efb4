package io.loglake.compaction;

import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.format.KeyHasher;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** A hash index over the keys of some records, which links those with equal keys. Immutable. */
final class KeyIndex {
  static final int NO_RECORD = -1;

  private final List<ColumnVector> keyColumns;

  /** The upper half of a key's hash, and its first record plus one; or 0. */
  private final long[] slots;

  private final int[] nextRecords;
  private final BitSet firstRecords = new BitSet();

  /** The key is in the first {@code keyColumnCount} columns of {@code records}. */
  KeyIndex(Batch records, int keyColumnCount) {
    keyColumns = records.columns().subList(0, keyColumnCount);
    slots = new long[4 * Integer.highestOneBit(Math.max(1, records.rowCount()))];
    nextRecords = new int[records.rowCount()];
    long[] hashes = new KeyHasher(keyColumnCount).hashKeys(records);
    for (int record = 0; record < hashes.length; record++) {
      int slot = findSlot(hashes[record], records, record);
      if (slots[slot] == 0) {
        slots[slot] = (hashes[record] & -1L << Integer.SIZE) | (record + 1);
        nextRecords[record] = NO_RECORD;
        firstRecords.set(record);
      } else {
        int first = getRecord(slot);
        nextRecords[record] = nextRecords[first];
        nextRecords[first] = record;
      }
    }
  }

  /** Returns one record of each key, which stands for that key. */
  IntStream streamFirstRecords() {
    return firstRecords.stream();
  }

  /** Returns a further record with the same key, in no order, or {@link #NO_RECORD}. */
  int getNextRecord(int record) {
    return nextRecords[record];
  }

  /** Returns, for each of {@code rows}, the first record with its key or {@link #NO_RECORD}. */
  int[] findRecords(Batch rows, long[] hashes) {
    int[] records = new int[rows.rowCount()];
    // This loop has no branch, so that its cache misses overlap.
    for (int row = 0; row < records.length; row++) {
      records[row] = getRecord((int) hashes[row] & (slots.length - 1));
    }
    for (int row = 0; row < records.length; row++) {
      if (records[row] != NO_RECORD) {
        records[row] = getRecord(findSlot(hashes[row], rows, row));
      }
    }
    return records;
  }

  private int getRecord(int slot) {
    return (int) slots[slot] - 1;
  }

  /** Returns the slot of the key of {@code row}, or the empty one that it would get. */
  private int findSlot(long hash, Batch rows, int row) {
    int slot = (int) hash & (slots.length - 1);
    while (slots[slot] != 0
        && !((slots[slot] ^ hash) >>> Integer.SIZE == 0
            && hasEqualKey(getRecord(slot), rows, row))) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private boolean hasEqualKey(int record, Batch rows, int row) {
    for (int column = 0; column < keyColumns.size(); column++) {
      if (!hasEqualValue(keyColumns.get(column), record, rows.getColumn(column), row)) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasEqualValue(
      ColumnVector left, int leftRow, ColumnVector right, int rightRow) {
    if (left instanceof LongVector numbers) {
      return numbers.values()[leftRow] == ((LongVector) right).values()[rightRow];
    }
    if (left instanceof DictionaryVector encoded) {
      return hasEqualValue(encoded.dictionary(), encoded.codes()[leftRow], right, rightRow);
    }
    if (right instanceof DictionaryVector) {
      return hasEqualValue(right, rightRow, left, leftRow);
    }
    BytesVector leftText = (BytesVector) left;
    BytesVector rightText = (BytesVector) right;
    return Arrays.equals(
        leftText.bytes(),
        leftText.offsets()[leftRow],
        leftText.offsets()[leftRow + 1],
        rightText.bytes(),
        rightText.offsets()[rightRow],
        rightText.offsets()[rightRow + 1]);
  }
}
