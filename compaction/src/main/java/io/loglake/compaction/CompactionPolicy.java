package io.loglake.compaction;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TimeRange;
import io.loglake.format.DayPartitioner;
import io.loglake.format.SecondaryIndexes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Decides which files to merge next. It is a function of the files, their ages and a {@link
 * DailyLayout}; see journal/design/daily-files.md.
 */
final class CompactionPolicy {
  /** Files of this level have all secondary indexes, and are split by day. */
  static final int INDEXED_LEVEL = 2;

  /** Files of this level have one bucket range of a closed day, and never merge again. */
  static final int DAILY_LEVEL = 3;

  /** Files that together span at most this many days are split by day, however small they are. */
  private static final int MAX_ALWAYS_SPLIT_DAY_COUNT = 8;

  /** A full level-2 file of one day and at most this many buckets is local on 1,000 nodes. */
  private static final int MAX_FINAL_BUCKET_COUNT = 64;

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
  private static final Comparator<DataFile> BUCKET_ORDER =
      Comparator.comparing(
              (DataFile file) -> BucketPartitioner.findEnclosingNode(file.buckets()),
              Comparator.comparingInt(BucketRange::getBucketCount)
                  .reversed()
                  .thenComparingInt(BucketRange::start))
          .thenComparing(TIME_ORDER);
  private static final Comparator<DayPartitioner.Node> NEWEST_NODE_FIRST =
      Comparator.comparingLong((DayPartitioner.Node node) -> node.startDay() + node.dayCount())
          .thenComparingLong(DayPartitioner.Node::dayCount)
          .reversed();
  private final CompactionSettings settings;
  private final long maxRowBytes;
  private final boolean splitsDays;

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
    this(settings, 0, true);
  }

  /** {@code maxRowBytes} is the size of the largest row, or 0 if rows fit an ordinary page. */
  CompactionPolicy(CompactionSettings settings, long maxRowBytes, boolean splitsDays) {
    this.splitsDays = splitsDays;
    this.settings = settings;
    this.maxRowBytes = maxRowBytes;
  }

  /** Returns whether {@code file} can ever be the input of a merge or a conversion. */
  boolean isCandidate(DataFile file) {
    return isMergeable(file) || SegmentEncoder.needsConversion(file);
  }

  private boolean isMergeable(DataFile file) {
    if (file.level() != INDEXED_LEVEL) {
      return file.level() < INDEXED_LEVEL;
    }
    return settings.isSmall(file)
        || needsDaySplit(List.of(file))
        || (splitsDays && file.buckets().getBucketCount() > MAX_FINAL_BUCKET_COUNT);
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
  boolean isIdle(long idleMillis) {
    return idleMillis >= IDLE_DELAY_FACTOR * settings.level0Delay().toMillis();
  }

  Optional<JobPlan> planFinalMerge(
      List<Candidate> candidates, long idleMillis, DailyLayout layout) {
    boolean isIdle =
        isIdle(idleMillis)
            && candidates.stream().noneMatch(candidate -> candidate.file.level() == 0);
    Map<GroupKey, List<Candidate>> groups =
        candidates.stream()
            .filter(candidate -> candidate.file.level() == 1)
            .collect(
                Collectors.groupingBy(
                    candidate -> createGroupKey(candidate.file),
                    LinkedHashMap::new,
                    Collectors.toList()));
    List<Candidate> mergedFiles =
        new ArrayList<>(
            candidates.stream()
                .filter(
                    candidate ->
                        candidate.file.level() == INDEXED_LEVEL && isMergeable(candidate.file))
                .toList());
    for (Map.Entry<GroupKey, List<Candidate>> group : groups.entrySet()) {
      if (isMergeDue(group.getKey(), group.getValue(), layout.wallMillis())) {
        return Optional.of(createFinalMerge(group.getValue()));
      }
    }
    groups.values().removeIf(group -> !isIdle && !isOverdue(group, settings.level1Delay()));
    List<List<Candidate>> joinedGroups = joinNestedGroups(groups);
    for (List<Candidate> group : joinedGroups) {
      if (group.size() > 1) {
        return Optional.of(createFinalMerge(group));
      }
      DataFile file = group.getFirst().file;
      if (settings.isSmall(file) || needsDaySplit(List.of(file))) {
        mergedFiles.addAll(group);
      }
    }
    Collection<List<Candidate>> timeGroups =
        mergedFiles.stream()
            .collect(
                Collectors.groupingBy(
                    candidate -> findTimeNode(candidate.file),
                    () -> new TreeMap<>(NEWEST_NODE_FIRST),
                    Collectors.toList()))
            .values();
    List<List<Candidate>> mixedGroups =
        timeGroups.stream()
            .filter(group -> needsDaySplit(Lists.transform(group, Candidate::file)))
            .toList();
    List<List<Candidate>> closedGroups =
        timeGroups.stream().filter(group -> needsDailyMerge(group, isIdle, layout)).toList();
    timeGroups.removeAll(mixedGroups);
    timeGroups.removeAll(closedGroups);
    // A day that merged before all its rows were split off would get a second set of daily files.
    Optional<JobPlan> layoutChange =
        mixedGroups.isEmpty()
            ? findPlan(closedGroups, group -> planDailyMerge(group, layout))
            : findPlan(mixedGroups, group -> planDaySplit(group, layout));
    return layoutChange
        .or(() -> findPlan(timeGroups, group -> planSmallFileMerge(group, isIdle)))
        .or(() -> planSingleFileRewrite(joinedGroups))
        .or(
            () ->
                mixedGroups.isEmpty() && closedGroups.isEmpty()
                    ? planConversion(candidates, layout)
                    : Optional.empty());
  }

  /** Converts the newest file first, because queries read it most. */
  private static Optional<JobPlan> planConversion(List<Candidate> candidates, DailyLayout layout) {
    return candidates.stream()
        .map(Candidate::file)
        .filter(SegmentEncoder::needsConversion)
        .max(TIME_ORDER)
        .map(JobPlan::createConversion)
        .filter(plan -> isAdmitted(plan, layout));
  }

  private static Optional<JobPlan> findPlan(
      Collection<List<Candidate>> groups, Function<List<Candidate>, Optional<JobPlan>> planner) {
    return groups.stream().map(planner).flatMap(Optional::stream).findFirst();
  }

  /**
   * Level-2 files merge only within a node of the day tree, so no merge undoes a split. Files of
   * only NULL times, which retention also writes, always have their own node.
   */
  private DayPartitioner.Node findTimeNode(DataFile file) {
    return DayPartitioner.findEnclosingNode(
        splitsDays || RetentionPolicy.hasOnlyNullTimes(file) ? file.times() : TimeRange.ALL);
  }

  private boolean needsDaySplit(List<DataFile> files) {
    long dayCount = DayPartitioner.countDays(DayPartitioner.computeTimeRange(files));
    return splitsDays
        && dayCount > 1
        && (dayCount <= MAX_ALWAYS_SPLIT_DAY_COUNT || hasMinSplitBytes(files));
  }

  private boolean hasMinSplitBytes(List<DataFile> files) {
    return files.stream().mapToLong(DataFile::sizeBytes).sum()
        > CompactionSettings.computeMinSplitBytes(settings.targetFileBytes());
  }

  /** Takes half as many bytes until {@code layout} admits the job. */
  private Optional<JobPlan> planDaySplit(List<Candidate> group, DailyLayout layout) {
    return LongStream.iterate(
            settings.getMaxJobBytes(),
            maxBytes -> maxBytes >= settings.targetFileBytes(),
            maxBytes -> maxBytes / 2)
        .mapToObj(
            maxBytes ->
                JobPlan.createDaySplit(selectOldest(group, settings.getMaxInputCount(), maxBytes)))
        .filter(plan -> isAdmitted(plan, layout))
        .findFirst();
  }

  private static boolean isAdmitted(JobPlan plan, DailyLayout layout) {
    return !plan.changesLayout() || layout.admitsLayoutChange().test(plan.computeInputBytes());
  }

  /**
   * A day that exceeds one job is merged in several, each of files with similar bucket ranges. A
   * job may have twice the usual size, because a bucket is in 45 to 58 level-2 files a day.
   */
  private Optional<JobPlan> planDailyMerge(List<Candidate> group, DailyLayout layout) {
    List<DataFile> inputs =
        selectFiles(
            group, BUCKET_ORDER, settings.getMaxInputCount(), 2 * settings.getMaxJobBytes());
    return Optional.of(JobPlan.createDailyMerge(inputs, layout.minPartCount()))
        .filter(plan -> isAdmitted(plan, layout));
  }

  private boolean needsDailyMerge(List<Candidate> group, boolean isIdle, DailyLayout layout) {
    DayPartitioner.Node node = findTimeNode(group.getFirst().file);
    return node.dayCount() == 1
        && node.startDay() < layout.firstOpenDay()
        && (isIdle || isOverdue(group, settings.level1Delay()))
        && hasMinSplitBytes(Lists.transform(group, Candidate::file));
  }

  /**
   * While {@code group} receives files, a file larger than all smaller ones together is left out,
   * so that each rewrite of a row doubles the size of its file.
   */
  private Optional<JobPlan> planSmallFileMerge(List<Candidate> group, boolean isTableIdle) {
    boolean isIdle =
        isTableIdle
            || group.stream()
                .allMatch(
                    candidate -> candidate.ageMillis >= settings.getDayCloseDelay().toMillis());
    List<Candidate> files =
        group.stream()
            .filter(candidate -> settings.isSmall(candidate.file))
            .sorted(Comparator.comparingLong(candidate -> candidate.file.sizeBytes()))
            .collect(Collectors.toCollection(ArrayList::new));
    long sizeBytes = files.stream().mapToLong(candidate -> candidate.file.sizeBytes()).sum();
    while (!isIdle && !files.isEmpty() && 2 * files.getLast().file.sizeBytes() > sizeBytes) {
      sizeBytes -= files.removeLast().file.sizeBytes();
    }
    return files.size() >= (isIdle ? 2 : SMALL_FILE_MERGE_COUNT)
        ? Optional.of(
            JobPlan.createMerge(
                selectOldest(files, settings.getMaxInputCount(), settings.targetFileBytes()),
                INDEXED_LEVEL))
        : Optional.empty();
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
   * Returns whether {@code group} is full, or has waited for the phase of its node. A period is the
   * time in which a node gets the merge factor of files. The nodes of one depth have evenly spaced
   * phases, so they merge, and reload their caches, in turn.
   */
  private boolean isMergeDue(GroupKey key, List<Candidate> group, long wallMillis) {
    long periodMillis = Math.max(1, settings.mergeFactor() * settings.level0Delay().toMillis());
    // An odd stride visits every phase, and separates adjacent nodes, which share blob nodes.
    long phaseMillis =
        periodMillis * (13 * key.node.start() % Buckets.BUCKET_COUNT) / Buckets.BUCKET_COUNT;
    long millisSincePhase = Math.floorMod(wallMillis - phaseMillis, periodMillis);
    return group.size() >= settings.mergeFactor()
        || (!key.node.equals(BucketRange.ALL)
            && group.stream().filter(file -> file.ageMillis >= millisSincePhase).count()
                >= Math.max(2, settings.mergeFactor() / 16));
  }

  private JobPlan createFinalMerge(List<Candidate> group) {
    List<DataFile> inputs =
        selectOldest(
            group, Math.min(settings.getMaxInputCount(), settings.mergeFactor()), Long.MAX_VALUE);
    return needsDaySplit(inputs)
        ? JobPlan.createDaySplit(inputs)
        : JobPlan.createMerge(inputs, INDEXED_LEVEL);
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

  private List<DataFile> selectOldest(List<Candidate> candidates, int maxCount, long maxBytes) {
    return selectFiles(candidates, TIME_ORDER, maxCount, maxBytes);
  }

  /**
   * Returns the first files in {@code order}, within both limits but at least one. A task holds a
   * decoded page of each, so files that may have very large rows are merged in smaller groups.
   */
  private List<DataFile> selectFiles(
      List<Candidate> candidates, Comparator<DataFile> order, int maxCount, long maxBytes) {
    List<DataFile> selected = new ArrayList<>();
    long sizeBytes = 0;
    long pageBytes = 0;
    for (DataFile file :
        candidates.stream().map(Candidate::file).sorted(order).limit(maxCount).toList()) {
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
