package io.loglake.engine.hash;

import io.loglake.core.vector.BytesVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One int per entry of the most recent dictionary, and one for NULL. */
public final class DictionaryCache {
  public static final int EMPTY = Integer.MIN_VALUE;
  private static final int MAX_ENTRIES_PER_ROW = 16;
  private static final int MAX_ENTRY_COUNT = 1 << 20;
  private @Nullable BytesVector dictionary;
  private int @Nullable [] slots;
  private long rowCount;

  /**
   * Returns whether only the last batch, of {@code batchRowCount} rows, has used the most recent
   * dictionary.
   */
  boolean isFirstUse(int batchRowCount) {
    return rowCount == batchRowCount;
  }

  /** Returns the index of a dictionary code in the array of {@link #findSlots}. */
  public static int toSlot(int code) {
    return (code + 1) & ~(code >> 31);
  }

  /**
   * Returns the slots of {@code current}, all {@link #EMPTY} in a new array if the dictionary has
   * changed, or null while too few rows have used the dictionary to pay for them.
   */
  @SuppressWarnings("ReferenceEquality")
  public int @Nullable [] findSlots(BytesVector current, int batchRowCount) {
    if (current != dictionary) {
      dictionary = current;
      slots = null;
      rowCount = 0;
    }
    rowCount += batchRowCount;
    if (slots == null
        && current.size() <= Math.min(MAX_ENTRY_COUNT, MAX_ENTRIES_PER_ROW * rowCount)) {
      slots = new int[current.size() + 1];
      Arrays.fill(slots, EMPTY);
    }
    return slots;
  }
}
