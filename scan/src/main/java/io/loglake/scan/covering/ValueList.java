package io.loglake.scan.covering;

import java.util.Arrays;

/** The selected non-NULL values of one column, each with its group. */
public final class ValueList {
  int[] groups = new int[64];
  long[] values = new long[64];

  /** The key ordinal of each value. */
  int[] ordinals = new int[64];

  int count;

  /** Receives the first {@code count} values and their groups. */
  public interface Consumer {
    void addValues(int[] groups, long[] values, int count);
  }

  void reserveValues(int additionCount) {
    if (values.length - count <= additionCount) {
      values = Arrays.copyOf(values, Subentries.computeCapacity(count + additionCount + 1));
      groups = Arrays.copyOf(groups, values.length);
      ordinals = Arrays.copyOf(ordinals, values.length);
    }
  }

  /** Replaces the groups of {@code firstValue} and the values of the same key that follow it. */
  void mapGroups(int firstValue, int[] targetByGroup) {
    for (int value = firstValue;
        value < count && ordinals[value] == ordinals[firstValue];
        value++) {
      groups[value] = targetByGroup[groups[value]];
    }
  }

  long getSizeBytes() {
    return 16L * values.length;
  }
}
