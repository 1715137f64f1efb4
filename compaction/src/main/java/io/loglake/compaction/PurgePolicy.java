package io.loglake.compaction;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Selects the files of one table that are rewritten only to remove their deleted rows. The
 * planner's thread uses it.
 */
final class PurgePolicy {
  /**
   * A deleted row then costs three rewritten ones, and deleted rows add at most a third to a table.
   */
  private static final double MAX_DELETED_SHARE = 0.25;

  private static final long CHECK_INTERVAL_MILLIS = 2000;

  private final Map<String, Long> firstSeenMillisByPath = new HashMap<>();
  private long nextCheckMillis = Long.MIN_VALUE;

  /**
   * Returns erasures first, and then the files with the most deleted rows. No row stays much longer
   * than {@code maxDelay}.
   */
  List<DataFile> listDueFiles(TableSnapshot table, Duration maxDelay, long nowMillis) {
    if (nowMillis < nextCheckMillis) {
      return List.of();
    }
    nextCheckMillis = nowMillis + CHECK_INTERVAL_MILLIS;
    Map<String, DeletionVector> vectors = table.getKeyState().deletionVectors();
    firstSeenMillisByPath.keySet().retainAll(vectors.keySet());
    Set<String> urgentPaths = new HashSet<>();
    Set<String> sparsePaths = new HashSet<>();
    vectors.forEach(
        (path, vector) -> {
          long ageMillis = nowMillis - firstSeenMillisByPath.computeIfAbsent(path, _ -> nowMillis);
          if (vector.isErasure() || ageMillis >= maxDelay.toMillis()) {
            urgentPaths.add(path);
          } else if (vector.rowCount() >= MAX_DELETED_SHARE * vector.fileRowCount()) {
            sparsePaths.add(path);
          }
        });
    if (urgentPaths.isEmpty() && sparsePaths.isEmpty()) {
      return List.of();
    }
    // The files of lower levels soon merge anyway.
    return table.findFiles(BucketRange.ALL, TimeRange.ALL).stream()
        .filter(
            file ->
                urgentPaths.contains(file.path())
                    || (sparsePaths.contains(file.path())
                        && file.level() >= CompactionPolicy.INDEXED_LEVEL))
        .sorted(
            Comparator.comparing((DataFile file) -> !urgentPaths.contains(file.path()))
                .thenComparingDouble(
                    file -> (double) table.getKeyState().countLiveRows(file) / file.rowCount()))
        .toList();
  }
}
