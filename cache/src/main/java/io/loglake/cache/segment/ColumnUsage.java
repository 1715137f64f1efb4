package io.loglake.cache.segment;

import io.loglake.core.table.Column;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tracks the columns of one table that several recent queries have scanned. Thread-safe. */
public final class ColumnUsage {
  private static final double HALF_LIFE_MILLIS = 300_000;
  private static final double MIN_SCORE_IN_USE = 2.5;

  /** A column with less than this share of the score of the most used column is rare. */
  private static final double MIN_COMMON_SHARE = 0.01;

  /** The columns of costly scans come into use only if very many such scans read them. */
  private static final double COSTLY_SCAN_WEIGHT = 0.1;

  private static final double MIN_KEPT_SCORE = 0.1;
  private static final long SHARED_USE_MILLIS = 120_000;

  /** How long {@link #addSharedColumns} has no effect after {@link #clearColumns}. */
  private static final long SHARING_PAUSE_MILLIS = 600_000;

  private final Map<Column, Usage> usageByColumn = new ConcurrentHashMap<>();

  private final Map<Column, Long> sharingMillisByColumn = new ConcurrentHashMap<>();

  private final Predicate<Column> isExcluded;

  /** Null while too few queries have run for any column to be rare. */
  private volatile @Nullable IntSet commonFieldIds;

  private volatile long sharingResumeMillis = Long.MIN_VALUE;

  private record Usage(double score, long updateMillis, int queryHash) {
    double getScore(long nowMillis) {
      return score * Math.pow(0.5, Math.max(0, nowMillis - updateMillis) / HALF_LIFE_MILLIS);
    }
  }

  /** A column for which {@code isExcluded} holds is never in use. */
  ColumnUsage(Predicate<Column> isExcluded) {
    this.isExcluded = isExcluded;
  }

  /** Counts a use unless it follows one by the same {@code query}. */
  void recordUse(List<Column> columns, Object query, boolean isCostly, long nowMillis) {
    double weight = isCostly ? COSTLY_SCAN_WEIGHT : 1;
    int queryHash = System.identityHashCode(query);
    for (Column column : columns) {
      Usage usage = usageByColumn.get(column);
      if (usage == null || usage.queryHash != queryHash) {
        usageByColumn.put(
            column,
            new Usage(
                weight + (usage == null ? 0 : usage.getScore(nowMillis)), nowMillis, queryHash));
      }
    }
  }

  /**
   * Counts {@code columns}, which other nodes or an earlier process scanned, as in use for a while.
   */
  public void addSharedColumns(List<Column> columns, long nowMillis) {
    if (nowMillis >= sharingResumeMillis) {
      columns.forEach(column -> sharingMillisByColumn.put(column, nowMillis));
    }
  }

  /** Stops the prefetch of all columns until queries on this node scan them again. */
  public void clearColumns(long nowMillis) {
    sharingResumeMillis = nowMillis + SHARING_PAUSE_MILLIS;
    sharingMillisByColumn.clear();
    usageByColumn.clear();
  }

  /**
   * Returns the columns to prefetch. Shared ones count only while this node has seen few queries.
   */
  public List<Column> getColumnsInUse(long nowMillis) {
    List<Column> local = getLocalColumnsInUse(nowMillis);
    if (commonFieldIds != null) {
      return local;
    }
    Stream<Column> shared =
        sharingMillisByColumn.entrySet().stream()
            .filter(entry -> nowMillis - entry.getValue() < SHARED_USE_MILLIS)
            .map(Map.Entry::getKey)
            .filter(isExcluded.negate());
    return Stream.concat(local.stream(), shared).distinct().toList();
  }

  /** Decides which columns are rare, and removes those that are no longer scanned. */
  public void updateRareColumns(long nowMillis) {
    usageByColumn
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().getScore(nowMillis) < MIN_KEPT_SCORE
                    || isExcluded.test(entry.getKey()));
    double minScore = computeMinCommonScore(nowMillis);
    commonFieldIds =
        minScore < MIN_SCORE_IN_USE
            ? null
            : IntOpenHashSet.toSet(
                listColumns(minScore, nowMillis).stream().mapToInt(Column::fieldId));
  }

  /** Returns whether many queries scan the table and few of them the column {@code fieldId}. */
  public boolean isRare(int fieldId) {
    IntSet fieldIds = commonFieldIds;
    return fieldIds != null && !fieldIds.contains(fieldId);
  }

  private double computeMinCommonScore(long nowMillis) {
    return MIN_COMMON_SHARE
        * usageByColumn.values().stream()
            .mapToDouble(usage -> usage.getScore(nowMillis))
            .max()
            .orElse(0);
  }

  public List<Column> getLocalColumnsInUse(long nowMillis) {
    return listColumns(Math.max(MIN_SCORE_IN_USE, computeMinCommonScore(nowMillis)), nowMillis);
  }

  private List<Column> listColumns(double minScore, long nowMillis) {
    return usageByColumn.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().getScore(nowMillis) >= minScore
                    && !isExcluded.test(entry.getKey()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
