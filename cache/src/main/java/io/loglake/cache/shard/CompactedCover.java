package io.loglake.cache.shard;

import io.loglake.core.table.DataFile;
import it.unimi.dsi.fastutil.objects.ReferenceOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The file sets above level 0 of an earlier view. A new view reuses them as long as its snapshot
 * has all their files, so a commit costs little however much history the shard has.
 */
final class CompactedCover {
  static final CompactedCover EMPTY = new CompactedCover(List.of(), List.of());

  final List<FileSet> sets;

  /** The catalog's own instances, which are compared without a cache miss on each file. */
  private final Set<DataFile> files = new ReferenceOpenHashSet<>();

  private final Set<String> paths;

  /** Selects the compacted sets of {@code viewSets} that have only {@code snapshotFiles}. */
  CompactedCover(List<FileSet> viewSets, List<DataFile> snapshotFiles) {
    Set<String> livePaths = snapshotFiles.stream().map(DataFile::path).collect(Collectors.toSet());
    sets =
        viewSets.stream()
            .filter(
                set ->
                    !set.isFresh()
                        && set.files.stream().map(DataFile::path).allMatch(livePaths::contains))
            .toList();
    paths =
        sets.stream()
            .flatMap(set -> set.files.stream())
            .map(DataFile::path)
            .collect(Collectors.toSet());
    snapshotFiles.stream().filter(file -> paths.contains(file.path())).forEach(files::add);
  }

  /** Returns the other files of {@code snapshotFiles}, or null if it lacks a file of this cover. */
  @Nullable List<DataFile> findUncoveredFiles(List<DataFile> snapshotFiles) {
    List<DataFile> uncovered = new ArrayList<>(snapshotFiles);
    uncovered.removeAll(files);
    return snapshotFiles.size() - uncovered.size() == files.size() ? uncovered : null;
  }

  boolean sharesFileWith(FileSet set) {
    return set.files.stream().map(DataFile::path).anyMatch(paths::contains);
  }
}
