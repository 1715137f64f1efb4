package io.loglake.bench.oracle;

import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.WorkloadQuery.Condition;
import io.loglake.bench.query.WorkloadQuery.Range;
import io.loglake.workload.Session;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Regenerates the rows of one snapshot that lie in a time range and satisfy a condition, one user
 * at a time.
 */
final class SnapshotRows {
  /** Bounds the memory of a task, which lists the sessions that satisfy the condition. */
  private static final long SESSIONS_PER_SUBSET = 4_000_000;

  private static final int SAMPLED_SESSION_COUNT = 2000;

  /** The time to generate the rows of a session, over the time to open it. */
  private static final double SESSION_COST = 50;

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

  int getSessionCount() {
    return Math.toIntExact(endSessionIndex - firstSessionIndex);
  }

  /**
   * Divides the users into disjoint subsets and returns the relative cost of each, from a sample of
   * sessions.
   */
  double[] estimateSubsetCosts() {
    double weight = (double) getSessionCount() / SAMPLED_SESSION_COUNT;
    int[] userHashes =
        IntStream.range(0, SAMPLED_SESSION_COUNT)
            .mapToObj(index -> openSession((int) (index * weight)))
            .filter(session -> satisfiesCondition(session, true))
            .mapToInt(SnapshotRows::hashUser)
            .toArray();
    double[] costs = new double[1 + (int) (userHashes.length * weight / SESSIONS_PER_SUBSET)];
    Arrays.fill(costs, getSessionCount());
    for (int userHash : userHashes) {
      costs[getSubset(userHash, costs.length)] += weight * SESSION_COST;
    }
    return costs;
  }

  private static int hashUser(Session session) {
    return (int) (HashCommon.mix(session.getUserId()) >>> 33);
  }

  private static int getSubset(int userHash, int subsetCount) {
    return (int) ((long) userHash * subsetCount >>> 31);
  }

  /**
   * Passes the session numbers of each user of a subset to {@code consumer}. NULL counts as one
   * user.
   */
  void forEachUser(int subset, int subsetCount, Consumer<IntArrayList> consumer) {
    LongArrayList hashedSessions = new LongArrayList();
    for (int number = 0; number < endSessionIndex - firstSessionIndex; number++) {
      Session session = openSession(number);
      int userHash = hashUser(session);
      if (getSubset(userHash, subsetCount) == subset && satisfiesCondition(session, true)) {
        hashedSessions.add((long) userHash << 32 | number);
      }
    }
    Arrays.sort(hashedSessions.elements(), 0, hashedSessions.size());
    IntArrayList sessions = new IntArrayList();
    for (int position = 0; position < hashedSessions.size(); ) {
      sessions.clear();
      for (long userHash = hashedSessions.getLong(position) >>> 32;
          position < hashedSessions.size() && hashedSessions.getLong(position) >>> 32 == userHash;
          position++) {
        sessions.add((int) hashedSessions.getLong(position));
      }
      // Different users may have the same hash.
      splitSessions(
          sessions, Session::getUserId, (_, userSessions) -> consumer.accept(userSessions));
    }
  }

  /** Passes each distinct key of {@code sessions}, with its sessions, to {@code consumer}. */
  void splitSessions(
      IntArrayList sessions,
      ToLongFunction<Session> getKey,
      BiConsumer<Long, IntArrayList> consumer) {
    long firstKey = getKey.applyAsLong(openSession(sessions.getInt(0)));
    int sameKeyCount = 1;
    while (sameKeyCount < sessions.size()
        && getKey.applyAsLong(openSession(sessions.getInt(sameKeyCount))) == firstKey) {
      sameKeyCount++;
    }
    if (sameKeyCount == sessions.size()) {
      consumer.accept(firstKey, sessions);
      return;
    }
    Map<Long, IntArrayList> sessionsByKey = new HashMap<>();
    sessions.forEach(
        number ->
            sessionsByKey
                .computeIfAbsent(getKey.applyAsLong(openSession(number)), _ -> new IntArrayList())
                .add(number));
    sessionsByKey.forEach(consumer);
  }

  IntArrayList findUserSessions(long userId) {
    return IntArrayList.toList(
        IntStream.range(0, getSessionCount())
            .filter(number -> openSession(number).getUserId() == userId));
  }

  Session openSession(int number) {
    return dataset.generator().openSession(firstSessionIndex + number);
  }

  /** Moves {@code event} to the next row of its session, and returns whether there is one. */
  boolean advanceToRow(Session event) {
    while (event.advance()) {
      if (isRow(event)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the current event of a listed session is a row. */
  boolean isRow(Session event) {
    long timeMillis = event.getEventTimeMillis();
    return timeMillis >= range.startMillis()
        && timeMillis < range.endMillis()
        && event.getArrivalMillis() >= dataset.getStartMillis()
        && satisfiesCondition(event, false)
        && isInSnapshot(event);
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
