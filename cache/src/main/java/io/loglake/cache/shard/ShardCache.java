package io.loglake.cache.shard;

import com.google.common.collect.Sets;
import io.loglake.cache.block.BlockKey;
import io.loglake.cache.segment.Segment;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.KeyState;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Covers the files of a snapshot with the file sets that are cached for one shard. Compaction keeps
 * the rows, so until its output is warm, a view substitutes the cached input for it. Thread-safe.
 */
public final class ShardCache {
  /** How long a file set outlives its last view, for queries on slightly older snapshots. */
  private static final long RETIREMENT_MILLIS = 20_000;

  /** The same beyond the {@link SnapshotLag}, for a set that maintenance has replaced. */
  private static final long REPLACED_RETIREMENT_MILLIS = 2500;

  /** How long a shard that this node does not own counts as active after a query. */
  private static final long ACTIVE_MILLIS = 10_000;

  /** The {@link CompactedCover} is rebuilt when it lacks more compacted files than this. */
  private static final int MAX_UNCOVERED_FILE_COUNT = 32;

  private static final long SIZE_INTERVAL_MILLIS = 10_000;

  final TableCache table;
  final Shard shard;
  private final AtomicBoolean isUnderMaintenance = new AtomicBoolean();

  /** The number of running shared scans of this shard. */
  private final AtomicInteger retentionCount = new AtomicInteger();

  private volatile long lastQueryMillis;

  private final long creationMillis;

  /** The columns for which the last round of maintenance found nothing large left to prefetch. */
  volatile List<Column> warmColumns = List.of();

  volatile long lastSwitchMillis;
  volatile long lastIndexCheckMillis;
  volatile long indexCheckIntervalMillis;
  volatile long lastFreshMergeMillis;
  final AtomicInteger scansSinceFreshMerge = new AtomicInteger();

  /** Whether the last attempt to load the output of a compaction failed. */
  volatile boolean isCompactedLoadFailing;

  private final Map<List<String>, FileSet> setsByPaths = new HashMap<>();
  private final Map<String, Integer> publishedCountByPath = new HashMap<>();
  private final Map<ViewKey, ShardView> views = new ConcurrentHashMap<>();

  private CompactedCover compactedCover = CompactedCover.EMPTY;
  private final ScannedTimeRange scannedTimes = new ScannedTimeRange();

  private volatile @Nullable Size warmSize;

  private record Size(long bytes, long timeMillis) {}

  private record ViewKey(long version, boolean allowsReplacedFiles) {}

  public ShardCache(TableCache table, Shard shard) {
    this.table = table;
    this.shard = shard;
    creationMillis = table.getClock().millis();
  }

  public long getCreationMillis() {
    return creationMillis;
  }

  public boolean isCompactedLoadFailing() {
    return isCompactedLoadFailing;
  }

  public long getLastQueryMillis() {
    return lastQueryMillis;
  }

  public void setLastQueryMillis(long lastQueryMillis) {
    this.lastQueryMillis = lastQueryMillis;
  }

  public AtomicInteger getRetentionCount() {
    return retentionCount;
  }

  public Shard getShard() {
    return shard;
  }

  public TableCache getTable() {
    return table;
  }

  public List<Column> getWarmColumns() {
    return warmColumns;
  }

  public void setWarmColumns(List<Column> warmColumns) {
    this.warmColumns = warmColumns;
  }

  /** Returns false if a round of maintenance is still running. */
  public boolean tryStartMaintenance() {
    return isUnderMaintenance.compareAndSet(false, true);
  }

  public void finishMaintenance() {
    isUnderMaintenance.set(false);
  }

  public boolean hasRecentQuery() {
    return table.getClock().millis() - lastQueryMillis < ACTIVE_MILLIS;
  }

  /** Returns whether this is the shard of a hot bucket, or one of its stripes. */
  boolean isOneBucket() {
    return shard.buckets().getBucketCount() == 1;
  }

  /** Returns the decayed number of scans that have read the most read segment. */
  double getScanScore() {
    return listSegments().stream()
        .mapToDouble(segment -> segment.getBlocks().getScore(BlockKey.Structure.RUNS))
        .max()
        .orElse(0);
  }

  public synchronized List<Segment> listSegments() {
    return setsByPaths.values().stream().flatMap(set -> set.segments.stream()).toList();
  }

  /** Notes that a scan, not a lookup, reads {@code times}. */
  public void recordScan(TimeRange times) {
    scannedTimes.recordScan(times.minMillis());
    scansSinceFreshMerge.incrementAndGet();
  }

  /**
   * Returns the times that recent scans of the table on this node have read, if there were several.
   */
  Optional<TimeRange> findScannedTimes() {
    long startMillis =
        table.getShards().values().stream()
            .mapToLong(other -> other.scannedTimes.getStartMillis())
            .min()
            .orElse(ScannedTimeRange.UNKNOWN);
    return startMillis == ScannedTimeRange.UNKNOWN
        ? Optional.empty()
        : Optional.of(new TimeRange(startMillis, Long.MAX_VALUE));
  }

  /**
   * Returns the sets of the latest view that recent scans read, newest first; without scans, all.
   */
  List<FileSet> listScannedSets() {
    return getView(table.getLatest(), true)
        .getFileSetsSince(findScannedTimes().orElse(TimeRange.ALL).minMillis());
  }

  /**
   * Returns the cached bytes of the sets that queries now read, in either tier. The size of a warm
   * shard may be a few seconds old.
   */
  public long measureSizeBytes() {
    long nowMillis = table.getClock().millis();
    if (table.getColumnUsage().getColumnsInUse(nowMillis).isEmpty()) {
      return 0;
    }
    if (warmSize instanceof Size size
        && Math.abs(nowMillis - size.timeMillis) < SIZE_INTERVAL_MILLIS) {
      return size.bytes;
    }
    boolean isWarm = !warmColumns.isEmpty();
    long sizeBytes = measureSizeBytes(key -> !key.isBudgeted());
    warmSize = isWarm ? new Size(sizeBytes, nowMillis) : null;
    return sizeBytes;
  }

  private long measureSizeBytes(Predicate<BlockKey> isSelected) {
    return listScannedSets().stream()
        .flatMap(set -> set.segments.stream())
        .mapToLong(
            segment ->
                segment.getBlocks().getSizeBytes(ShardMaintenance.MIN_NEEDED_SCORE, isSelected))
        .sum();
  }

  /** Lets the sets that only earlier queries used expire. */
  public synchronized void dropViews() {
    views.clear();
  }

  public ShardView getView(TableSnapshot snapshot, boolean allowsReplacedFiles) {
    ViewKey key = new ViewKey(snapshot.getVersion(), allowsReplacedFiles);
    ShardView view = views.get(key);
    if (view == null) {
      List<DataFile> files = snapshot.findFiles(shard.buckets(), TimeRange.ALL);
      view =
          createView(
              key,
              shard.stripeCount() == 1 ? files : files.stream().filter(this::overlaps).toList(),
              snapshot.getKeyState());
    }
    view.setLastUseMillis(table.getClock().millis());
    return view;
  }

  /**
   * Returns published sets that cover what they can of {@code files}, and new sets for the rest.
   */
  private List<FileSet> coverFiles(Collection<DataFile> files) {
    Map<String, DataFile> uncovered = indexFiles(files);
    List<FileSet> cover = coverWithPublishedSets(uncovered);
    cover.addAll(packFiles(uncovered.values()));
    return cover;
  }

  /** Publishes new sets for those of {@code files} that no published set has. */
  public synchronized List<FileSet> addFiles(List<DataFile> files) {
    List<FileSet> sets =
        packFiles(
            files.stream()
                .filter(file -> overlaps(file) && !publishedCountByPath.containsKey(file.path()))
                .toList());
    sets.forEach(this::markPublished);
    return sets;
  }

  /** Makes new views use {@code sets}. */
  public synchronized void publishSets(List<FileSet> sets) {
    if (sets.stream().anyMatch(set -> !set.isPublished)) {
      markViewsUsed();
      views.clear();
    }
    sets.forEach(this::markPublished);
  }

  /**
   * Returns a view for a task whose reads of some files have failed. Each such file is a set of its
   * own, so that the task can prune it and still read the files that were packed with it.
   */
  public ShardView createIsolatingView(TableSnapshot snapshot, Predicate<DataFile> isUnreadable) {
    ShardView view = getView(snapshot, true);
    if (view.hasReplacedFiles()) {
      ShardView ownView = getView(snapshot, false);
      if (!ownView.listFiles(isUnreadable).containsAll(view.listFiles(isUnreadable))) {
        view = ownView;
      }
    }
    return new ShardView(
            this,
            view.getFileSets().stream()
                .flatMap(
                    set ->
                        set.files.stream().anyMatch(isUnreadable)
                            ? set.files.stream().map(file -> getFileSet(List.of(file)))
                            : Stream.of(set))
                .toList(),
            view.hasReplacedFiles())
        .isolateSets();
  }

  /**
   * Makes new views read the file sets of {@code snapshot} that {@code view} lacks, if all their
   * files are reachable. Otherwise the cached sets of {@code view} may be the only usable copy.
   */
  public CompletableFuture<Void> stopUsingReplacedFiles(ShardView view, TableSnapshot snapshot) {
    Set<FileSet> cachedSets = Set.copyOf(view.getFileSets());
    List<FileSet> sets = getView(snapshot, false).getFileSets();
    return CompletableFuture.allOf(
            sets.stream()
                .filter(set -> !cachedSets.contains(set))
                .flatMap(set -> set.files.stream())
                .map(table.getReaders()::checkReachable)
                .toArray(CompletableFuture[]::new))
        .thenRun(() -> endSubstitution(sets))
        .exceptionally(_ -> null);
  }

  private synchronized void endSubstitution(List<FileSet> sets) {
    if (!isCompactedLoadFailing) {
      publishSets(sets);
      views.clear();
    }
  }

  /** Returns the set of exactly {@code files}, in this order. */
  public synchronized FileSet getFileSet(List<DataFile> files) {
    FileSet set =
        setsByPaths.computeIfAbsent(getPaths(files), _ -> new FileSet(table, shard, files));
    set.lastUseMillis = table.getClock().millis();
    return set;
  }

  /** Drops the views and file sets that are out of use, except the newest view. */
  public void dropUnusedSets() {
    long cutoffMillis = table.getClock().millis() - RETIREMENT_MILLIS;
    long replacedCutoffMillis =
        Math.max(
            cutoffMillis,
            table.getClock().millis()
                - REPLACED_RETIREMENT_MILLIS
                - table.snapshotLag.getLagMillis());
    List<FileSet> unused;
    synchronized (this) {
      long newestVersion = views.keySet().stream().mapToLong(ViewKey::version).max().orElse(0);
      markViewsUsed();
      views
          .entrySet()
          .removeIf(
              entry ->
                  entry.getKey().version < newestVersion
                      && entry.getValue().getLastUseMillis()
                          < cutoffMillis + RETIREMENT_MILLIS / 2);
      unused =
          setsByPaths.values().stream()
              .filter(
                  set -> set.lastUseMillis < (set.isReplaced ? replacedCutoffMillis : cutoffMillis))
              .toList();
    }
    dropSets(unused);
  }

  public void dropAllSets() {
    List<FileSet> sets;
    synchronized (this) {
      views.clear();
      sets = List.copyOf(setsByPaths.values());
    }
    dropSets(sets);
  }

  private void dropSets(List<FileSet> sets) {
    synchronized (this) {
      for (FileSet set : sets) {
        if (setsByPaths.remove(getPaths(set.files), set) && set.isPublished) {
          invalidateCover(set);
          set.files.forEach(
              file ->
                  publishedCountByPath.computeIfPresent(
                      file.path(), (_, count) -> count == 1 ? null : count - 1));
        }
      }
    }
    sets.forEach(
        set -> set.segments.forEach(segment -> table.getBlocks().dropGroup(segment.getBlocks())));
  }

  private synchronized ShardView createView(ViewKey key, List<DataFile> files, KeyState keyState) {
    ShardView view = views.get(key);
    if (view != null) {
      return view;
    }
    List<DataFile> uncovered = compactedCover.findUncoveredFiles(files);
    List<FileSet> reusedSets = uncovered == null ? List.of() : compactedCover.sets;
    List<DataFile> otherFiles = uncovered == null ? files : uncovered;
    if (key.allowsReplacedFiles) {
      view = createViewOfReplacedFiles(otherFiles, keyState, reusedSets, new HashSet<>());
    }
    if (view == null) {
      List<FileSet> cover = coverFiles(otherFiles);
      // A view that refuses a warm substitute must not make other queries switch to cold sets.
      if (key.allowsReplacedFiles) {
        cover.forEach(this::markPublished);
      }
      cover.addAll(reusedSets);
      view = new ShardView(this, cover, false);
    }
    if (key.allowsReplacedFiles
        && otherFiles.stream().filter(file -> file.level() > 0).count()
            > MAX_UNCOVERED_FILE_COUNT) {
      compactedCover = new CompactedCover(view.getFileSets(), files);
    }
    view.setLastUseMillis(table.getClock().millis());
    views.put(key, view);
    return view;
  }

  /**
   * Returns a view that reads cached inputs of compactions in place of their outputs, or null if
   * there are none. No published set can supply the {@code unusablePaths}, to which this adds.
   */
  private @Nullable ShardView createViewOfReplacedFiles(
      List<DataFile> files,
      KeyState keyState,
      List<FileSet> reusedSets,
      Set<String> unusablePaths) {
    Map<String, DataFile> uncovered = indexFiles(files);
    boolean hasReplacedFiles = false;
    for (TableChange compaction : table.getCompactionsNewestFirst()) {
      List<DataFile> outputs = compaction.addedFiles().stream().filter(this::overlaps).toList();
      // The inputs still have the rows that were deleted from the outputs.
      if (outputs.stream()
              .allMatch(
                  file -> uncovered.containsKey(file.path()) && keyState.findVector(file) == null)
          && outputs.stream().anyMatch(file -> !publishedCountByPath.containsKey(file.path()))
          && compaction.removedFiles().stream()
              .map(DataFile::path)
              .noneMatch(unusablePaths::contains)
          && hasCachedInputs(compaction)) {
        outputs.forEach(file -> uncovered.remove(file.path()));
        compaction.removedFiles().stream()
            .filter(this::overlaps)
            .forEach(file -> uncovered.put(file.path(), file));
        hasReplacedFiles = true;
      }
    }
    if (!hasReplacedFiles) {
      return null;
    }
    List<FileSet> cover = coverWithPublishedSets(uncovered);
    if (unusablePaths.addAll(Sets.difference(uncovered.keySet(), indexFiles(files).keySet()))) {
      // The inputs of the other compactions may be the only reachable copy of their rows.
      return createViewOfReplacedFiles(files, keyState, reusedSets, unusablePaths);
    }
    List<FileSet> newSets = packFiles(uncovered.values());
    newSets.forEach(this::markPublished);
    cover.addAll(newSets);
    cover.addAll(reusedSets);
    return new ShardView(this, cover, true);
  }

  private boolean hasCachedInputs(TableChange compaction) {
    return compaction.removedFiles().stream()
        .filter(this::overlaps)
        .allMatch(
            file -> {
              TableChange producer = table.findCompaction(file);
              return publishedCountByPath.containsKey(file.path())
                  || (producer != null && hasCachedInputs(producer));
            });
  }

  /**
   * Takes the largest disjoint sets whose files are all in {@code uncovered}, and removes those.
   */
  private List<FileSet> coverWithPublishedSets(Map<String, DataFile> uncovered) {
    List<FileSet> candidates = new ArrayList<>(setsByPaths.values());
    candidates.sort(Comparator.comparingInt(set -> -set.files.size()));
    List<FileSet> cover = new ArrayList<>();
    for (FileSet set : candidates) {
      if (set.isPublished
          && set.files.stream().allMatch(file -> uncovered.containsKey(file.path()))) {
        set.files.forEach(file -> uncovered.remove(file.path()));
        cover.add(set);
      }
    }
    markUsed(cover);
    return cover;
  }

  /**
   * Packs files that are close in time. Level-0 files stay apart, as compaction soon removes them.
   */
  private List<FileSet> packFiles(Collection<DataFile> files) {
    List<FileSet> sets = new ArrayList<>();
    List<DataFile> pack = new ArrayList<>();
    long weight = 0;
    for (DataFile file :
        files.stream()
            .sorted(
                Comparator.comparing((DataFile file) -> file.level() == 0)
                    .thenComparingLong(file -> file.times().maxMillis())
                    .thenComparing(DataFile::path))
            .toList()) {
      if (FileSet.isStoredAlone(file, shard)) {
        sets.add(getFileSet(List.of(file)));
        continue;
      }
      long fileWeight = FileSet.estimateWeight(table, file, shard);
      if (!pack.isEmpty()
          && (weight + fileWeight > table.getSegmentRows()
              || (file.level() == 0) != (pack.getFirst().level() == 0)
              || FileSet.shouldSeparateDays(
                  weight + fileWeight,
                  pack.getLast().times().maxMillis(),
                  file.times().maxMillis()))) {
        sets.add(getFileSet(pack));
        pack = new ArrayList<>();
        weight = 0;
      }
      pack.add(file);
      weight += fileWeight;
    }
    if (!pack.isEmpty()) {
      sets.add(getFileSet(pack));
    }
    return sets;
  }

  private void markPublished(FileSet set) {
    set.lastUseMillis = table.getClock().millis();
    if (!set.isPublished) {
      set.isPublished = true;
      invalidateCover(set);
      set.files.forEach(file -> publishedCountByPath.merge(file.path(), 1, Integer::sum));
    }
  }

  private void invalidateCover(FileSet changedSet) {
    if (compactedCover.sharesFileWith(changedSet)) {
      compactedCover = CompactedCover.EMPTY;
    }
  }

  /** Views end with the same old sets, which are marked only once. */
  private void markViewsUsed() {
    List<FileSet> marked = List.of();
    for (ShardView view : views.values()) {
      List<FileSet> sets = view.getFileSets();
      int sharedCount = 0;
      while (sharedCount < Math.min(sets.size(), marked.size())
          && sets.get(sets.size() - 1 - sharedCount)
              == marked.get(marked.size() - 1 - sharedCount)) {
        sharedCount++;
      }
      markUsed(sets.subList(0, sets.size() - sharedCount));
      marked = sets;
    }
  }

  private void markUsed(List<FileSet> sets) {
    long nowMillis = table.getClock().millis();
    sets.forEach(set -> set.lastUseMillis = nowMillis);
  }

  private boolean overlaps(DataFile file) {
    return file.buckets().overlaps(shard.buckets())
        && (shard.stripeCount() == 1 || shard.overlapsTimes(file.times()));
  }

  private static Map<String, DataFile> indexFiles(Collection<DataFile> files) {
    Map<String, DataFile> fileByPath = HashMap.newHashMap(files.size());
    files.forEach(file -> fileByPath.put(file.path(), file));
    return fileByPath;
  }

  private static List<String> getPaths(List<DataFile> files) {
    return files.stream().map(DataFile::path).toList();
  }
}
