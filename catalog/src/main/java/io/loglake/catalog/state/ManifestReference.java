package io.loglake.catalog.state;

import com.google.common.collect.Sets;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TimeRange;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * An immutable list of settled files in the object store, with the bounds of those files.
 *
 * @param removedIndexes the entries that later commits have removed from the table
 */
public record ManifestReference(
    String path, int fileCount, BucketRange buckets, TimeRange times, Set<Integer> removedIndexes) {
  static ManifestReference describeFiles(String path, List<DataFile> files) {
    return new ManifestReference(
        path,
        files.size(),
        new BucketRange(
            files.stream().mapToInt(file -> file.buckets().start()).min().orElseThrow(),
            files.stream().mapToInt(file -> file.buckets().end()).max().orElseThrow()),
        new TimeRange(
            files.stream().mapToLong(file -> file.times().minMillis()).min().orElseThrow(),
            files.stream().mapToLong(file -> file.times().maxMillis()).max().orElseThrow()),
        Set.of());
  }

  ManifestReference removeEntries(Collection<Integer> indexes) {
    return new ManifestReference(
        path,
        fileCount,
        buckets,
        times,
        Set.copyOf(Sets.union(removedIndexes, new HashSet<>(indexes))));
  }

  /** Passes those of this manifest's {@code entries} that are live and overlap both ranges. */
  void visitLiveFiles(
      List<DataFile> entries,
      BucketRange fileBuckets,
      TimeRange fileTimes,
      Consumer<DataFile> consumer) {
    for (int index = 0; index < entries.size(); index++) {
      DataFile file = entries.get(index);
      if (file.buckets().overlaps(fileBuckets)
          && file.times().overlaps(fileTimes)
          && isLive(index)) {
        consumer.accept(file);
      }
    }
  }

  boolean isLive(int index) {
    return index >= 0
        && index < fileCount
        && (removedIndexes.isEmpty() || !removedIndexes.contains(index));
  }
}
