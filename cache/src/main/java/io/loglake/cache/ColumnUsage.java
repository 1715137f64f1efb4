package io.loglake.cache;

import io.loglake.core.table.Column;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Tracks the columns of one table that several recent queries have scanned. Thread-safe. */
final class ColumnUsage {
  private static final double HALF_LIFE_MILLIS = 300_000;
  private static final double MIN_SCORE_IN_USE = 2.5;
  private static final long SHARED_USE_MILLIS = 120_000;

  private final Map<Column, Usage> usageByColumn = new ConcurrentHashMap<>();

  private final Map<Column, Long> sharingMillisByColumn = new ConcurrentHashMap<>();

  private record Usage(double score, long updateMillis, int queryHash) {
    double getScore(long nowMillis) {
      return score * Math.pow(0.5, Math.max(0, nowMillis - updateMillis) / HALF_LIFE_MILLIS);
    }
  }

  /** Counts a use unless it follows one by the same {@code query}. */
  void recordUse(List<Column> columns, Object query, long nowMillis) {
    int queryHash = System.identityHashCode(query);
    for (Column column : columns) {
      Usage usage = usageByColumn.get(column);
      if (usage == null || usage.queryHash != queryHash) {
        usageByColumn.put(
            column,
            new Usage(1 + (usage == null ? 0 : usage.getScore(nowMillis)), nowMillis, queryHash));
      }
    }
  }

  /**
   * Counts {@code columns}, which other nodes or an earlier process scanned, as in use for a while.
   */
  void addSharedColumns(List<Column> columns, long nowMillis) {
    columns.forEach(column -> sharingMillisByColumn.put(column, nowMillis));
  }

  List<Column> getColumnsInUse(long nowMillis) {
    Stream<Column> shared =
        sharingMillisByColumn.entrySet().stream()
            .filter(entry -> nowMillis - entry.getValue() < SHARED_USE_MILLIS)
            .map(Map.Entry::getKey);
    return Stream.concat(getLocalColumnsInUse(nowMillis).stream(), shared).distinct().toList();
  }

  List<Column> getLocalColumnsInUse(long nowMillis) {
    return usageByColumn.entrySet().stream()
        .filter(entry -> entry.getValue().getScore(nowMillis) >= MIN_SCORE_IN_USE)
        .map(Map.Entry::getKey)
        .toList();
  }
}
