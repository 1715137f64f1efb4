package io.loglake.cache.order;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cluster column in a sample of a file: the most selective column whose value stays the
 * same over consecutive rows of a key, such as a session id. Sorting each key's rows by it
 * separates interleaved sessions, so every attribute of a session becomes constant within a run.
 */
public final class ClusterDetector {
  /** A hot key interleaves many sessions, and could otherwise fill the whole sample. */
  private static final int MAX_SAMPLED_KEY_ROWS = 256;

  private static final int MIN_REPEATED_KEY_ROWS = 200;

  /** The least share of a key's later rows that repeat the value of the row before. */
  private static final double MIN_ADJACENT_SHARE = 0.5;

  /** The least share of a key's later rows that repeat the value of any row before. */
  private static final double MIN_REPEATED_SHARE = 0.85;

  private static final int MAX_SHORT_CLUSTER_ROWS = 8;
  private static final int MIN_PAUSE_RATIO = 100;

  private ClusterDetector() {}

  /** Returns the bucket key, the time column and the candidates. */
  public static List<Column> listSampledColumns(TableSchema schema) {
    return Stream.concat(
            Stream.of(schema.bucketFieldId(), schema.timeFieldId()).map(schema::getColumn),
            schema.columns().stream()
                .filter(
                    candidate ->
                        !candidate.isHidden()
                            && switch (candidate.type().kind()) {
                              case BIGINT, INTEGER, VARCHAR ->
                                  candidate.fieldId() != schema.bucketFieldId();
                              default -> false;
                            }))
        .toList();
  }

  /**
   * Returns the cluster column, or null.
   *
   * @param columns the result of {@link #listSampledColumns}
   * @param sample returns the {@link RowHashes} of the sampled rows for an index in {@code columns}
   */
  public static @Nullable Column findColumn(List<Column> columns, IntFunction<long[]> sample) {
    long[] keys = sample.apply(0);
    Column best = null;
    int bestCount = 1;
    long[] bestValues = keys;
    for (int index = 2; index < columns.size(); index++) {
      long[] values = sample.apply(index);
      int distinctCount = isStable(keys, values) ? new LongOpenHashSet(values).size() : 0;
      if (distinctCount > bestCount) {
        best = columns.get(index);
        bestCount = distinctCount;
        bestValues = values;
      }
    }
    return best == null || arePausesEnough(keys, sample.apply(1), bestValues, bestCount)
        ? null
        : best;
  }

  /**
   * Returns whether pauses give the same runs without reading the column: if it is constant in each
   * key across pauses, or has short clusters that pauses separate.
   */
  private static boolean arePausesEnough(
      long[] keys, long[] times, long[] values, int clusterCount) {
    int pauseCount = 0;
    int changeCount = 0;
    int changeWithoutPauseCount = 0;
    for (int row = 1; row < keys.length; row++) {
      if (keys[row] == keys[row - 1]) {
        boolean isPause = times[row] - times[row - 1] > SortedBatches.MAX_GAP_MILLIS;
        boolean isChange = values[row] != values[row - 1];
        pauseCount += isPause ? 1 : 0;
        changeCount += isChange ? 1 : 0;
        changeWithoutPauseCount += isChange && !isPause ? 1 : 0;
      }
    }
    return (changeCount == 0 || keys.length < MAX_SHORT_CLUSTER_ROWS * clusterCount)
        && pauseCount > MIN_PAUSE_RATIO * (changeWithoutPauseCount + 1);
  }

  private static boolean isStable(long[] keys, long[] values) {
    LongSet pairs = new LongOpenHashSet();
    int laterRowCount = 0;
    int adjacentCount = 0;
    int repeatedCount = 0;
    for (int row = 0, keyStart = 0; row < keys.length; row++) {
      keyStart = keys[row] == keys[keyStart] ? keyStart : row;
      // A column that is mostly NULL would otherwise look stable.
      if (row - keyStart >= MAX_SAMPLED_KEY_ROWS || values[row] == Long.MIN_VALUE) {
        continue;
      }
      boolean isRepeated = !pairs.add(keys[row] * 0x9e3779b97f4a7c15L + values[row]);
      if (row > 0 && keys[row] == keys[row - 1]) {
        laterRowCount++;
        adjacentCount += values[row] == values[row - 1] ? 1 : 0;
        repeatedCount += isRepeated ? 1 : 0;
      }
    }
    // Keys with many concurrent sessions lower both shares, so a majority of rows is enough.
    return laterRowCount >= MIN_REPEATED_KEY_ROWS
        && adjacentCount >= MIN_ADJACENT_SHARE * laterRowCount
        && repeatedCount >= MIN_REPEATED_SHARE * laterRowCount;
  }
}
