package io.loglake.catalog.state;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TimeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of files, indexed by bucket range. Each file is in the deepest node of a binary
 * tree over the buckets that contains its range. An update copies only the nodes on its paths.
 */
public final class FileTree {
  static final FileTree EMPTY = new FileTree(List.of(), null, null);

  private final List<DataFile> files;
  private final @Nullable FileTree lower;
  private final @Nullable FileTree upper;
  private final int size;

  private FileTree(List<DataFile> files, @Nullable FileTree lower, @Nullable FileTree upper) {
    this.files = files;
    this.lower = lower;
    this.upper = upper;
    this.size = files.size() + (lower == null ? 0 : lower.size) + (upper == null ? 0 : upper.size);
  }

  public int size() {
    return size;
  }

  FileTree update(List<DataFile> addedFiles, List<DataFile> removedFiles) {
    FileTree tree = update(this, 0, Buckets.BUCKET_COUNT, addedFiles, removedFiles);
    return tree == null ? EMPTY : tree;
  }

  /** Returns whether the set holds a file equal to {@code file}. */
  boolean contains(DataFile file) {
    FileTree node = this;
    int start = 0;
    int end = Buckets.BUCKET_COUNT;
    while (node != null) {
      int middle = (start + end) / 2;
      switch (selectSide(file, start, end)) {
        case LOWER -> {
          node = node.lower;
          end = middle;
        }
        case UPPER -> {
          node = node.upper;
          start = middle;
        }
        case BOTH -> {
          return node.files.contains(file);
        }
      }
    }
    return false;
  }

  public List<DataFile> listFiles() {
    List<DataFile> result = new ArrayList<>(size);
    collectFiles(BucketRange.ALL, TimeRange.ALL, result);
    return result;
  }

  void collectFiles(BucketRange buckets, TimeRange times, List<DataFile> result) {
    collectFiles(0, Buckets.BUCKET_COUNT, buckets, times, result);
  }

  private void collectFiles(
      int start, int end, BucketRange buckets, TimeRange times, List<DataFile> result) {
    for (DataFile file : files) {
      if (file.buckets().overlaps(buckets) && file.times().overlaps(times)) {
        result.add(file);
      }
    }
    int middle = (start + end) / 2;
    if (lower != null && buckets.start() < middle) {
      lower.collectFiles(start, middle, buckets, times, result);
    }
    if (upper != null && buckets.end() > middle) {
      upper.collectFiles(middle, end, buckets, times, result);
    }
  }

  private static @Nullable FileTree update(
      @Nullable FileTree node, int start, int end, List<DataFile> added, List<DataFile> removed) {
    if (added.isEmpty() && removed.isEmpty()) {
      return node;
    }
    FileTree original = node == null ? EMPTY : node;
    List<DataFile> addedHere = selectFiles(added, start, end, Side.BOTH);
    Set<String> removedHere =
        selectFiles(removed, start, end, Side.BOTH).stream()
            .map(DataFile::path)
            .collect(Collectors.toSet());
    List<DataFile> files = original.files;
    if (!addedHere.isEmpty() || !removedHere.isEmpty()) {
      files = new ArrayList<>(original.files.size() + addedHere.size());
      files.addAll(original.files);
      if (!removedHere.isEmpty()) {
        files.removeIf(file -> removedHere.contains(file.path()));
      }
      files.addAll(addedHere);
    }
    int middle = (start + end) / 2;
    var updated =
        new FileTree(
            files,
            update(
                original.lower,
                start,
                middle,
                selectFiles(added, start, end, Side.LOWER),
                selectFiles(removed, start, end, Side.LOWER)),
            update(
                original.upper,
                middle,
                end,
                selectFiles(added, start, end, Side.UPPER),
                selectFiles(removed, start, end, Side.UPPER)));
    return updated.size == 0 ? null : updated;
  }

  private static List<DataFile> selectFiles(List<DataFile> files, int start, int end, Side side) {
    List<DataFile> selected = new ArrayList<>();
    for (DataFile file : files) {
      if (selectSide(file, start, end) == side) {
        selected.add(file);
      }
    }
    return selected;
  }

  private static Side selectSide(DataFile file, int start, int end) {
    if (end - start == 1) {
      return Side.BOTH;
    }
    int middle = (start + end) / 2;
    if (file.buckets().end() <= middle) {
      return Side.LOWER;
    }
    return file.buckets().start() >= middle ? Side.UPPER : Side.BOTH;
  }

  private enum Side {
    LOWER,
    UPPER,
    BOTH
  }
}
