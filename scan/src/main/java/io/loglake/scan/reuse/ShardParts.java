package io.loglake.scan.reuse;

import io.loglake.cache.shard.FileSet;
import io.loglake.cache.shard.ShardView;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The file sets of a shard in a time range: those whose partial results are stored, and the others.
 */
record ShardParts(Shard shard, List<FileSet> reusedSets, List<FileSet> scannedSets) {
  /** Only a set whose rows are all within {@code times} has a result that other ranges share. */
  static ShardParts divideView(
      Shard shard, ShardView view, TimeRange times, Predicate<FileSet> isCandidate) {
    ShardParts parts = new ShardParts(shard, new ArrayList<>(), new ArrayList<>());
    for (FileSet set : view.getFileSetsSince(times.minMillis())) {
      if (isCandidate.test(set)
          && set.getMaxTimeMillis() <= times.maxMillis()
          && set.getFiles().stream()
              .allMatch(file -> file.times().minMillis() >= times.minMillis())) {
        parts.reusedSets.add(set);
      } else if (set.getFiles().stream().anyMatch(file -> file.times().overlaps(times))) {
        parts.scannedSets.add(set);
      }
    }
    return parts;
  }
}
