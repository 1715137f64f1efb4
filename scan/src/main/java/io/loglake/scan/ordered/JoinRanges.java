package io.loglake.scan.ordered;

import io.loglake.core.vector.LongVector;
import io.loglake.engine.hash.GroupIndex;
import io.loglake.engine.memory.Batches;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.plan.SortKey;
import io.loglake.engine.sort.PositionSorter;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds by binary search the inner rows of a group that satisfy the inequalities of a join with an
 * outer row. The range of a NULL outer value is arbitrary, so the join still tests each pair.
 */
final class JoinRanges {
  static final JoinRanges UNBOUNDED = new JoinRanges(List.of(), List.of());

  private final List<Bound> lowerBounds;
  private final List<Bound> upperBounds;

  /** A conjunct that compares two integer-backed columns of one type, one from each side. */
  record Inequality(int leftColumn, int rightColumn, boolean isLeftSmaller, boolean isStrict) {
    private int getColumn(boolean isLeft) {
      return isLeft ? leftColumn : rightColumn;
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Bound(
      long[] outerValues, long[] innerValues, int[] positions, boolean skipsEqualValues) {
    /** Returns the insertion point of the value of {@code outerRow} in {@code start..end}. */
    int findIndex(int outerRow, int start, int end) {
      long outerValue = outerValues[outerRow];
      while (start < end) {
        int middle = (start + end) >>> 1;
        long value = innerValues[positions[middle]];
        if (value < outerValue || (skipsEqualValues && value == outerValue)) {
          start = middle + 1;
        } else {
          end = middle;
        }
      }
      return start;
    }
  }

  private JoinRanges(List<Bound> lowerBounds, List<Bound> upperBounds) {
    this.lowerBounds = lowerBounds;
    this.upperBounds = upperBounds;
  }

  /**
   * Sorts each group of {@code innerIndex} by the first inner column of {@code inequalities} that
   * has no NULL, and uses each inequality whose inner column then ascends.
   */
  static JoinRanges create(
      List<Inequality> inequalities,
      KeyedRows outer,
      KeyedRows inner,
      GroupIndex innerIndex,
      boolean isLeftOuter,
      QueryContext context) {
    List<Bound> lowerBounds = new ArrayList<>();
    List<Bound> upperBounds = new ArrayList<>();
    for (Inequality inequality : inequalities) {
      int innerColumn = inequality.getColumn(!isLeftOuter);
      long[] innerValues = Batches.findNonNullLongs(inner.batch().getColumn(innerColumn));
      if (innerValues == null
          || !(outer.batch().getColumn(inequality.getColumn(isLeftOuter))
              instanceof LongVector outerColumn)) {
        continue;
      }
      if (lowerBounds.isEmpty() && upperBounds.isEmpty()) {
        PositionSorter.sortGroups(
            inner.batch(), List.of(new SortKey(innerColumn, false, false)), innerIndex, context);
      } else if (!isAscending(innerValues, innerIndex)) {
        continue;
      }
      boolean isLowerBound = inequality.isLeftSmaller == isLeftOuter;
      (isLowerBound ? lowerBounds : upperBounds)
          .add(
              new Bound(
                  outerColumn.values(),
                  innerValues,
                  innerIndex.positions(),
                  isLowerBound == inequality.isStrict));
    }
    return new JoinRanges(lowerBounds, upperBounds);
  }

  /** Returns the first index in {@code start..end} that satisfies all lower bounds. */
  int findStart(int outerRow, int start, int end) {
    for (Bound bound : lowerBounds) {
      start = bound.findIndex(outerRow, start, end);
    }
    return start;
  }

  /** Returns the index after the last in {@code start..end} that satisfies all upper bounds. */
  int findEnd(int outerRow, int start, int end) {
    for (Bound bound : upperBounds) {
      end = bound.findIndex(outerRow, start, end);
    }
    return end;
  }

  private static boolean isAscending(long[] values, GroupIndex groups) {
    int[] offsets = groups.offsets();
    int[] positions = groups.positions();
    for (int group = 0; group + 1 < offsets.length; group++) {
      for (int index = offsets[group] + 1; index < offsets[group + 1]; index++) {
        if (values[positions[index]] < values[positions[index - 1]]) {
          return false;
        }
      }
    }
    return true;
  }
}
