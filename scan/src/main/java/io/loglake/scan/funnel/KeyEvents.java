package io.loglake.scan.funnel;

import io.loglake.cache.column.Runs;
import io.loglake.engine.memory.MemoryAccount;
import java.util.Arrays;

/** Merges runs of one key into events in time order, for the builder of a {@link ChainIndex}. */
final class KeyEvents {
  /** The time since the origin, above {@code codeBits} of the code plus 1. */
  long[] events = new long[0];

  int count;

  private final long originMillis;
  private final int codeBits;
  private final MemoryAccount memory;
  private final int[] runCodes = new int[Runs.MAX_RUN_LENGTH];

  /** Rows before {@code originMillis} are left out. */
  KeyEvents(long originMillis, int codeBits, MemoryAccount memory) {
    this.originMillis = originMillis;
    this.codeBits = codeBits;
    this.memory = memory;
  }

  /** Appends the rows of {@code run}, whose time must not be NULL. */
  void addRun(CodedRows rows, int run) {
    int start = rows.runs().getStart(run);
    int length = rows.runs().getLength(run);
    long runMillis = rows.runs().getMinTime(run) - originMillis;
    events = memory.grow(events, (long) count + length);
    rows.column().readCodes(run, 0, length, runCodes, 0);
    int end = count;
    for (int offset = 0; offset < length; offset++) {
      long time = runMillis + rows.times().getOffset(start + offset);
      events[end] = time << codeBits | (runCodes[offset] + 1);
      end += (int) (~time >>> 63);
    }
    count = end;
  }

  /** Sorts by time. That is fastest if the runs were added in the order of their times. */
  void sortEvents() {
    // Each event moves a few positions at most, unless sessions of a hot key overlap.
    long remainingMoveCount = 16L * count;
    for (int index = 1; index < count; index++) {
      long event = events[index];
      int target = index;
      for (; target > 0 && events[target - 1] > event; target--) {
        events[target] = events[target - 1];
      }
      events[target] = event;
      remainingMoveCount -= index - target;
      if (remainingMoveCount < 0) {
        Arrays.sort(events, 0, count);
        return;
      }
    }
  }

  /**
   * Returns the end of the sorted events up to {@code limit} that have the time of {@code first}.
   */
  int findTieEnd(int first, int limit) {
    int end = first + 1;
    while (end < limit && (events[end] ^ events[first]) >>> codeBits == 0) {
      end++;
    }
    return end;
  }
}
