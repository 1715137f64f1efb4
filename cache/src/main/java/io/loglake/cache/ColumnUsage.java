package io.loglake.cache;

import io.loglake.core.table.Column;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Tracks the columns of one table that several recent queries have scanned. Thread-safe. */
final class ColumnUsage {
  private static final double HALF_LIFE_MILLIS = 300_000;
  private static final double MIN_SCORE_IN_USE = 2.5;

  private final Map<Column, Usage> usageByColumn = new ConcurrentHashMap<>();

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

  List<Column> getColumnsInUse(long nowMillis) {
    return usageByColumn.entrySet().stream()
        .filter(entry -> entry.getValue().getScore(nowMillis) >= MIN_SCORE_IN_USE)
        .map(Map.Entry::getKey)
        .toList();
  }
}
