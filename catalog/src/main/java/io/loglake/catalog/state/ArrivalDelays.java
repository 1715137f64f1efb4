package io.loglake.catalog.state;

import com.google.common.collect.Maps;
import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds how long before their commits the arrival times of a table's records are. A broker's slow
 * clock cannot be told from a backlog, so retention by arrival time waits for both.
 *
 * @param catalogTimeMillis that of the last recorded commit
 * @param groupsByMagnitude the commits, by the binary logarithm of their delay in milliseconds
 */
record ArrivalDelays(long catalogTimeMillis, Map<Integer, CommitGroup> groupsByMagnitude) {
  static final ArrivalDelays EMPTY = new ArrivalDelays(0, Map.of());

  /** Delays up to this are ordinary, and share one group. */
  private static final long ORDINARY_DELAY_MILLIS = 1 << 14;

  /**
   * Commits with similar delays.
   *
   * @param ageMillis the catalog time from the last of them to the last recorded commit. It ages a
   *     group whose {@code maxCommitMillis} came from a fast clock.
   */
  record CommitGroup(
      long minArrivalMillis, long maxDelayMillis, long maxCommitMillis, long ageMillis) {
    CommitGroup addAge(long elapsedMillis) {
      return new CommitGroup(
          minArrivalMillis, maxDelayMillis, maxCommitMillis, ageMillis + elapsedMillis);
    }

    CommitGroup mergeGroup(CommitGroup other) {
      return new CommitGroup(
          Math.min(minArrivalMillis, other.minArrivalMillis),
          Math.max(maxDelayMillis, other.maxDelayMillis),
          Math.max(maxCommitMillis, other.maxCommitMillis),
          Math.min(ageMillis, other.ageMillis));
    }
  }

  ArrivalDelays recordCommit(Delta.Commit commit, long minArrivalMillis) {
    long elapsedMillis = Math.max(0, commit.catalogTimeMillis() - catalogTimeMillis);
    long delayMillis =
        Math.max(0, LongMath.saturatedSubtract(commit.committedAtMillis(), minArrivalMillis));
    Map<Integer, CommitGroup> groups =
        new HashMap<>(
            Maps.transformValues(groupsByMagnitude, group -> group.addAge(elapsedMillis)));
    groups.merge(
        LongMath.log2(Math.max(delayMillis, ORDINARY_DELAY_MILLIS), RoundingMode.CEILING),
        new CommitGroup(minArrivalMillis, delayMillis, commit.committedAtMillis(), 0),
        CommitGroup::mergeGroup);
    return new ArrivalDelays(commit.catalogTimeMillis(), Map.copyOf(groups));
  }

  /** Returns these delays for another catalog, whose first commit must add no age. */
  ArrivalDelays resetCatalogTime() {
    return new ArrivalDelays(Long.MAX_VALUE, groupsByMagnitude);
  }

  /** See {@link io.loglake.core.table.TableSnapshot#computeArrivalDelayMillis}. */
  long computeDelayMillis(long nowMillis, long periodMillis) {
    long startMillis = LongMath.saturatedSubtract(nowMillis, periodMillis);
    return groupsByMagnitude.values().stream()
        .filter(group -> group.maxCommitMillis >= startMillis && group.ageMillis <= periodMillis)
        .mapToLong(
            group ->
                Math.min(
                    group.maxDelayMillis,
                    LongMath.saturatedSubtract(startMillis, group.minArrivalMillis)))
        .reduce(0, Math::max);
  }
}
