package io.loglake.bench.oracle;

import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.WorkloadQuery.Condition;
import io.loglake.bench.query.WorkloadQuery.Range;
import io.loglake.workload.Session;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Regenerates the rows of one snapshot that lie in a time range and satisfy a condition, one user
 * at a time.
 */
final class SnapshotRows {
  /** Bounds the memory of a task, which lists its sessions. */
  private static final long SESSIONS_PER_SUBSET = 8_000_000;

  private final Dataset dataset;
  private final long[] lastOrders;
  private final long minLastOrder;
  private final long maxLastOrder;
  private final Range range;
  private final @Nullable Condition condition;
  private final int[] conditionValues;
  private final long firstSessionIndex;
  private final long endSessionIndex;

  SnapshotRows(
      Dataset dataset,
      long[] lastOrders,
      long endMillis,
      Range range,
      @Nullable Condition condition) {
    this.dataset = dataset;
    this.lastOrders = lastOrders;
    this.range = range;
    this.condition = condition;
    minLastOrder = Arrays.stream(lastOrders).min().orElseThrow();
    maxLastOrder = Arrays.stream(lastOrders).max().orElseThrow();
    conditionValues =
        condition == null
            ? new int[0]
            : condition.values().stream().mapToInt(Integer::intValue).toArray();
    // An event never arrives before its time, but it may arrive days after.
    firstSessionIndex =
        dataset
            .generator()
            .findSessionIndex(
                Math.max(range.startMillis(), dataset.getStartMillis())
                    - Session.MAX_DURATION_MILLIS);
    endSessionIndex = dataset.generator().findSessionIndex(endMillis + 1);
  }

  /** Returns the number of disjoint subsets into which {@link #forEachUser} divides the users. */
  int getSubsetCount() {
    return (int)
        Math.max(1, Math.ceilDiv(endSessionIndex - firstSessionIndex, SESSIONS_PER_SUBSET));
  }

  /**
   * Passes the session numbers of each user of a subset to {@code consumer}. NULL counts as one
   * user.
   */
  void forEachUser(int subset, Consumer<IntArrayList> consumer) {
    int subsetCount = getSubsetCount();
    LongArrayList hashedSessions = new LongArrayList();
    for (int number = 0; number < endSessionIndex - firstSessionIndex; number++) {
      Session session = openSession(number);
      int userHash = (int) (HashCommon.mix(session.getUserId()) >>> 33);
      if (userHash % subsetCount == subset && satisfiesCondition(session, true)) {
        hashedSessions.add((long) userHash << 32 | number);
      }
    }
    Arrays.sort(hashedSessions.elements(), 0, hashedSessions.size());
    for (int position = 0; position < hashedSessions.size(); ) {
      Map<Long, IntArrayList> sessionsByUser = new TreeMap<>();
      for (long userHash = hashedSessions.getLong(position) >>> 32;
          position < hashedSessions.size() && hashedSessions.getLong(position) >>> 32 == userHash;
          position++) {
        int number = (int) hashedSessions.getLong(position);
        sessionsByUser
            .computeIfAbsent(openSession(number).getUserId(), _ -> new IntArrayList())
            .add(number);
      }
      sessionsByUser.values().forEach(consumer);
    }
  }

  IntArrayList findUserSessions(long userId) {
    return IntArrayList.toList(
        IntStream.range(0, Math.toIntExact(endSessionIndex - firstSessionIndex))
            .filter(number -> openSession(number).getUserId() == userId));
  }

  Session openSession(int number) {
    return dataset.generator().openSession(firstSessionIndex + number);
  }

  /** Moves {@code event} to the next row of its session, and returns whether there is one. */
  boolean advanceToRow(Session event) {
    while (event.advance()) {
      long timeMillis = event.getEventTimeMillis();
      if (timeMillis >= range.startMillis()
          && timeMillis < range.endMillis()
          && event.getArrivalMillis() >= dataset.getStartMillis()
          && satisfiesCondition(event, false)
          && isInSnapshot(event)) {
        return true;
      }
    }
    return false;
  }

  private boolean isInSnapshot(Session event) {
    long order = dataset.getProduceOrder(event);
    return order <= minLastOrder
        || (order <= maxLastOrder && order <= lastOrders[dataset.getPartition(event)]);
  }

  /** Tests the condition if its attribute is of the given kind. */
  private boolean satisfiesCondition(Session event, boolean isFixedInSession) {
    if (condition == null || condition.attribute().isFixedInSession() != isFixedInSession) {
      return true;
    }
    int value = condition.attribute().getValue(event);
    return conditionValues.length == 0
        ? value != Session.NULL
        : com.google.common.primitives.Ints.contains(conditionValues, value);
  }
}
