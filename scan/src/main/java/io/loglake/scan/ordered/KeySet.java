package io.loglake.scan.ordered;

/** Ids of non-NULL keys of a {@link KeyedSplit}. */
final class KeySet {
  /** 1 for each member. The last element is 0, and stands for all larger ids. */
  private final byte[] flags;

  KeySet(KeyedRows rows) {
    flags = new byte[rows.getKeyIdLimit() + 1];
    int[] keyIds = rows.keyIds();
    for (int row = 0, rowCount = rows.getRowCount(); row < rowCount; row++) {
      flags[keyIds[row]] = 1;
    }
    flags[KeyedSplit.NULL_KEY_ID] = 0;
  }

  /** Returns 1 for a member and 0 for any other {@code keyId}, even a negative one. */
  int countKey(int keyId) {
    return flags[Math.min(Math.max(keyId, 0), flags.length - 1)];
  }
}
