package io.loglake.compaction;

import com.google.common.collect.Maps;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TimeRange;
import io.loglake.format.SecondaryIndexes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Decides which files to merge next. It is a function of the files and their ages alone. */
final class CompactionPolicy {
  static final int FINAL_LEVEL = 2;

  private static final int SMALL_FILE_MERGE_COUNT = 8;

  /** A table is idle after this many level-0 delays without a new level-0 file. */
  private static final int IDLE_DELAY_FACTOR = 3;

  /** A level-1 file waits at least this many level-0 delays for another one to merge with. */
  private static final int SINGLE_FILE_DELAY_FACTOR = 5;

  /** A file that spans more than this holds late rows, and is merged only with others like it. */
  private static final Duration MAX_NARROW_SPAN = Duration.ofHours(6);

  private static final Comparator<DataFile> TIME_ORDER =
      Comparator.comparingLong((DataFile file) -> file.times().maxMillis())
          .thenComparing(DataFile::path);
  private final CompactionSettings settings;
  private final long maxRowBytes;

  /** A file that no job is using, and the time since the planner first saw it. */
  record Candidate(DataFile file, long ageMillis) {}

  /**
   * Level-1 files merge only within a group, which keeps the bucket and time ranges of the output
   * narrow.
   */
  private record GroupKey(BucketRange node, boolean isWide, long day) {
    /** A node of one bucket is a hot bucket, of which the nodes above it have no rows. */
    boolean encloses(GroupKey other) {
      return isWide == other.isWide
          && day == other.day
          && other.node.getBucketCount() > 1
          && node.overlaps(other.node);
    }
  }

  CompactionPolicy(CompactionSettings settings) {
    this(settings, 0);
  }

  /** {@code maxRowBytes} is the size of the largest row, or 0 if rows fit an ordinary page. */
  CompactionPolicy(CompactionSettings settings, long maxRowBytes) {
    this.settings = settings;
    this.maxRowBytes = maxRowBytes;
  }

  /** Returns whether {@code file} can ever be the input of a merge. */
  boolean isCandidate(DataFile file) {
    return file.level() < FINAL_LEVEL || settings.isSmall(file);
  }

  Optional<JobPlan> planLevel0Merge(List<Candidate> candidates) {
    List<Candidate> files =
        candidates.stream().filter(candidate -> candidate.file.level() == 0).toList();
    boolean isDue =
        files.size() >= settings.getMaxInputCount()
            || files.stream().mapToLong(candidate -> candidate.file.sizeBytes()).sum()
                >= settings.getMaxJobBytes()
            || isOverdue(files, settings.level0Delay());
    return isDue
        ? Optional.of(
            JobPlan.createMerge(
                selectOldest(files, settings.getMaxInputCount(), settings.getMaxJobBytes()), 1))
        : Optional.empty();
  }

  /** {@code idleMillis} is the time since the last level-0 file arrived. */
  Optional<JobPlan> planFinalMerge(List<Candidate> candidates, long idleMillis) {
    boolean isIdle =
        idleMillis >= IDLE_DELAY_FACTOR * settings.level0Delay().toMillis()
            && candidates.stream().noneMatch(candidate -> candidate.file.level() == 0);
    Map<GroupKey, List<Candidate>> groups =
        candidates.stream()
            .filter(candidate -> candidate.file.level() == 1)
            .collect(
                Collectors.groupingBy(
                    candidate -> createGroupKey(candidate.file),
                    LinkedHashMap::new,
                    Collectors.toList()));
    List<Candidate> smallFiles =
        new ArrayList<>(
            candidates.stream()
                .filter(candidate -> candidate.file.level() == FINAL_LEVEL)
                .toList());
    for (Map.Entry<GroupKey, List<Candidate>> group : groups.entrySet()) {
      if (group.getValue().size() >= computeMergeThreshold(group.getKey().node)) {
        return Optional.of(createFinalMerge(group.getValue()));
      }
    }
    groups.values().removeIf(group -> !isIdle && !isOverdue(group, settings.level1Delay()));
    List<List<Candidate>> joinedGroups = joinNestedGroups(groups);
    for (List<Candidate> group : joinedGroups) {
      if (group.size() > 1) {
        return Optional.of(createFinalMerge(group));
      }
      group.stream().filter(candidate -> settings.isSmall(candidate.file)).forEach(smallFiles::add);
    }
    // Retention separates rows with a NULL time from the others; merging them again would undo
    // that.
    return smallFiles.stream()
        .collect(
            Collectors.partitioningBy(
                candidate -> RetentionPolicy.hasOnlyNullTimes(candidate.file)))
        .values()
        .stream()
        .filter(files -> files.size() >= (isIdle ? 2 : SMALL_FILE_MERGE_COUNT))
        .findFirst()
        .map(
            files ->
                JobPlan.createMerge(
                    selectOldest(files, settings.getMaxInputCount(), settings.targetFileBytes()),
                    FINAL_LEVEL))
        .or(() -> planSingleFileRewrite(joinedGroups));
  }

  /** Only a level-2 file has all secondary indexes, so a group of one file is rewritten too. */
  private Optional<JobPlan> planSingleFileRewrite(List<List<Candidate>> groups) {
    return groups.stream()
        .filter(group -> group.getFirst().file.rowCount() >= SecondaryIndexes.MIN_FILE_ROWS)
        .filter(
            group ->
                isOverdue(group, settings.level0Delay().multipliedBy(SINGLE_FILE_DELAY_FACTOR)))
        .findFirst()
        .map(this::createFinalMerge);
  }

  /**
   * Returns the file count at which {@code node} merges. It is up to a quarter below the merge
   * factor, so that the nodes of one depth do not all merge, and reload their caches, in the same
   * minute.
   */
  private int computeMergeThreshold(BucketRange node) {
    int index = node.start() / node.getBucketCount();
    // An odd stride visits every offset, and separates adjacent nodes.
    return settings.mergeFactor()
        - 3 * index % Integer.highestOneBit(Math.max(1, settings.mergeFactor() / 4));
  }

  private JobPlan createFinalMerge(List<Candidate> group) {
    return JobPlan.createMerge(
        selectOldest(
            group, Math.min(settings.getMaxInputCount(), settings.mergeFactor()), Long.MAX_VALUE),
        FINAL_LEVEL);
  }

  /**
   * Joins each group with those of the nodes below it, if one job can take them all. Level-0 merges
   * of different sizes write nodes of different depths, whose files would otherwise never merge.
   */
  private List<List<Candidate>> joinNestedGroups(Map<GroupKey, List<Candidate>> groups) {
    Map<GroupKey, List<Candidate>> remaining = new LinkedHashMap<>(groups);
    List<List<Candidate>> joined = new ArrayList<>();
    while (!remaining.isEmpty()) {
      GroupKey widest =
          Collections.max(
              remaining.keySet(), Comparator.comparingInt(key -> key.node.getBucketCount()));
      List<Candidate> group = new ArrayList<>(remaining.remove(widest));
      Map<GroupKey, List<Candidate>> nested = Maps.filterKeys(remaining, widest::encloses);
      if (group.size() + nested.values().stream().mapToInt(List::size).sum()
          <= Math.min(settings.getMaxInputCount(), settings.mergeFactor())) {
        nested.values().forEach(group::addAll);
        nested.clear();
      }
      joined.add(group);
    }
    return joined;
  }

  private GroupKey createGroupKey(DataFile file) {
    TimeRange times = file.times();
    boolean isWide =
        (double) times.maxMillis() - (double) times.minMillis() > MAX_NARROW_SPAN.toMillis();
    if (settings.isSmall(file) && !RetentionPolicy.hasOnlyNullTimes(file)) {
      return new GroupKey(BucketRange.ALL, isWide, 0);
    }
    return new GroupKey(
        BucketPartitioner.findEnclosingNode(file.buckets()),
        isWide,
        Math.floorDiv(times.maxMillis(), Duration.ofDays(1).toMillis()));
  }

  private static boolean isOverdue(List<Candidate> candidates, Duration delay) {
    return candidates.stream().anyMatch(candidate -> candidate.ageMillis >= delay.toMillis());
  }

  /**
   * Returns the files with the oldest rows, within both limits but at least one. A task holds a
   * decoded page of each, so files that may have very large rows are merged in smaller groups.
   */
  private List<DataFile> selectOldest(List<Candidate> candidates, int maxCount, long maxBytes) {
    List<DataFile> selected = new ArrayList<>();
    long sizeBytes = 0;
    long pageBytes = 0;
    for (DataFile file :
        candidates.stream().map(Candidate::file).sorted(TIME_ORDER).limit(maxCount).toList()) {
      sizeBytes += file.sizeBytes();
      pageBytes += Math.min(maxRowBytes, (file.widestColumnBytes() + 1L) * file.rowCount());
      if ((sizeBytes > maxBytes && !selected.isEmpty())
          || (pageBytes > settings.targetFileBytes() && selected.size() > 1)) {
        break;
      }
      selected.add(file);
    }
    return selected;
  }
}
