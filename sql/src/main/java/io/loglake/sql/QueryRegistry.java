package io.loglake.sql;

import com.google.common.collect.EvictingQueue;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.engine.QueryContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The running and recently finished queries of this node, and each user's concurrency limit.
 * Thread-safe.
 */
final class QueryRegistry {
  private final String idPrefix =
      HexFormat.of().toHexDigits(new SplittableRandom().nextInt()) + "-";
  private final AtomicLong nextQueryNumber = new AtomicLong(1);
  private final Set<RunningQuery> runningQueries = new LinkedHashSet<>();
  private final Map<String, Integer> runningCountByUser = new HashMap<>();
  private final Queue<QuerySummary> finishedQueries;

  /**
   * A row of {@code system.queries}. {@code counts} is indexed by the ordinals of {@code
   * QueryContext.Counter}.
   */
  record QuerySummary(
      String queryId,
      String userName,
      String sqlText,
      String state,
      @Nullable Long snapshotId,
      long startTimeMillis,
      long elapsedMillis,
      List<Long> counts,
      @Nullable String errorCode,
      @Nullable String errorMessage) {
    long getCount(QueryContext.Counter counter) {
      return counts.get(counter.ordinal());
    }
  }

  QueryRegistry(int historySize) {
    finishedQueries = EvictingQueue.create(historySize);
  }

  String createQueryId() {
    return idPrefix + nextQueryNumber.getAndIncrement();
  }

  /** Throws OVERLOADED if {@code user} is at its limit. */
  synchronized void addQuery(RunningQuery query, UserAccount user) {
    if (user.maxConcurrentQueries() > 0
        && runningCountByUser.getOrDefault(user.name(), 0) >= user.maxConcurrentQueries()) {
      throw new LogLakeException(
          ErrorCode.OVERLOADED,
          "user \"%s\" already runs its limit of %d queries on this node"
              .formatted(user.name(), user.maxConcurrentQueries()));
    }
    runningQueries.add(query);
    runningCountByUser.merge(user.name(), 1, Integer::sum);
  }

  synchronized void finishQuery(RunningQuery query, QuerySummary summary) {
    if (runningQueries.remove(query)) {
      runningCountByUser.computeIfPresent(
          summary.userName(), (_, count) -> count == 1 ? null : count - 1);
    }
    finishedQueries.add(summary);
  }

  List<QuerySummary> listQueries() {
    List<QuerySummary> summaries;
    List<RunningQuery> running;
    synchronized (this) {
      summaries = new ArrayList<>(finishedQueries);
      running = List.copyOf(runningQueries);
    }
    running.forEach(query -> summaries.add(query.createSummary()));
    return summaries;
  }
}
