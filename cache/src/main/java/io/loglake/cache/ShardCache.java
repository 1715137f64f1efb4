package io.loglake.cache;

import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Covers the files of a snapshot with the file sets that are cached for one shard. Compaction keeps
 * the rows, so until its output is warm, a view substitutes the cached input for it. Thread-safe.
 */
final class ShardCache {
  /** How long a file set outlives its last view, for queries on slightly older snapshots. */
  private static final long RETIREMENT_MILLIS = 20_000;

  /** How long a shard that this node does not own counts as active after a query. */
  private static final long ACTIVE_MILLIS = 10_000;

  final TableCache table;
  final Shard shard;
  final AtomicBoolean isUnderMaintenance = new AtomicBoolean();

  /** The number of running shared scans of this shard. */
  final AtomicInteger retentionCount = new AtomicInteger();

  volatile long lastQueryMillis;

  final long creationMillis;

  /** The columns for which the last round of maintenance found nothing large left to prefetch. */
  volatile List<Column> warmColumns = List.of();

  volatile long lastAdoptionMillis;
  private final Map<List<String>, FileSet> setsByPaths = new HashMap<>();
  private final Map<String, Integer> publishedCountByPath = new HashMap<>();
  private final Map<ViewKey, ShardView> views = new ConcurrentHashMap<>();

  private long noSubstitutionUntilMillis;

  private record ViewKey(long version, boolean allowsReplacedFiles) {}

  ShardCache(TableCache table, Shard shard) {
    this.table = table;
    this.shard = shard;
    creationMillis = table.clock.millis();
  }

  boolean hasRecentQuery() {
    return table.clock.millis() - lastQueryMillis < ACTIVE_MILLIS;
  }

  /** Returns the published sets above level 0. */
  synchronized List<FileSet> listCompactedSets() {
    return setsByPaths.values().stream().filter(set -> set.isPublished && !set.isFresh()).toList();
  }

  /** Returns the cached bytes of the sets that queries now read, in either tier. */
  long measureSizeBytes() {
    if (table.columnUsage.getColumnsInUse(table.clock.millis()).isEmpty()) {
      return 0;
    }
    return getView(table.latest, true).fileSets.stream()
        .flatMap(set -> set.segments.stream())
        .mapToLong(segment -> segment.blocks.getSizeBytes())
        .sum();
  }

  /** Lets the sets that only earlier queries used expire. */
  synchronized void dropViews() {
    views.clear();
  }

  ShardView getView(TableSnapshot snapshot, boolean allowsReplacedFiles) {
    ViewKey key = new ViewKey(snapshot.getVersion(), allowsReplacedFiles);
    ShardView view = views.get(key);
    if (view == null) {
      view = createView(key, snapshot.findFiles(shard.buckets(), TimeRange.ALL));
    }
    view.lastUseMillis = table.clock.millis();
    return view;
  }

  /**
   * Returns published sets that cover what they can of {@code files}, and new sets for the rest.
   */
  synchronized List<FileSet> coverFiles(Collection<DataFile> files) {
    Map<String, DataFile> uncovered = indexFiles(files);
    List<FileSet> cover = coverWithPublishedSets(uncovered);
    cover.addAll(packFiles(uncovered.values()));
    return cover;
  }

  /** Publishes new sets for those of {@code files} that no published set has. */
  synchronized List<FileSet> addFiles(List<DataFile> files) {
    List<FileSet> sets =
        packFiles(
            files.stream()
                .filter(file -> overlaps(file) && !publishedCountByPath.containsKey(file.path()))
                .toList());
    sets.forEach(this::markPublished);
    return sets;
  }

  /** Makes new views use {@code sets}. */
  synchronized void publishSets(List<FileSet> sets) {
    if (sets.stream().anyMatch(set -> !set.isPublished)) {
      views.values().forEach(view -> markUsed(view.fileSets));
      views.clear();
    }
    sets.forEach(this::markPublished);
  }

  synchronized void stopUsingReplacedFiles() {
    noSubstitutionUntilMillis = table.clock.millis() + RETIREMENT_MILLIS;
    views.clear();
  }

  /** Returns the set of exactly {@code files}, in this order. */
  synchronized FileSet getFileSet(List<DataFile> files) {
    FileSet set =
        setsByPaths.computeIfAbsent(getPaths(files), _ -> new FileSet(table, shard, files));
    set.lastUseMillis = table.clock.millis();
    return set;
  }

  /** Drops the views and file sets that are out of use, except the newest view. */
  void dropUnusedSets() {
    long cutoffMillis = table.clock.millis() - RETIREMENT_MILLIS;
    List<FileSet> unused;
    synchronized (this) {
      long newestVersion = views.keySet().stream().mapToLong(ViewKey::version).max().orElse(0);
      views.values().forEach(view -> markUsed(view.fileSets));
      views
          .entrySet()
          .removeIf(
              entry ->
                  entry.getKey().version < newestVersion
                      && entry.getValue().lastUseMillis < cutoffMillis + RETIREMENT_MILLIS / 2);
      unused =
          setsByPaths.values().stream().filter(set -> set.lastUseMillis < cutoffMillis).toList();
    }
    dropSets(unused);
  }

  void dropAllSets() {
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
          set.files.forEach(
              file ->
                  publishedCountByPath.computeIfPresent(
                      file.path(), (_, count) -> count == 1 ? null : count - 1));
        }
      }
    }
    sets.forEach(set -> set.segments.forEach(segment -> table.blocks.dropGroup(segment.blocks)));
  }

  private synchronized ShardView createView(ViewKey key, List<DataFile> files) {
    ShardView view = views.get(key);
    if (view != null) {
      return view;
    }
    if (key.allowsReplacedFiles && table.clock.millis() >= noSubstitutionUntilMillis) {
      view = createViewOfReplacedFiles(files);
    }
    if (view == null) {
      view = new ShardView(this, coverFiles(files), false);
      // A view that refuses a warm substitute must not make other queries switch to cold sets.
      if (key.allowsReplacedFiles) {
        view.fileSets.forEach(this::markPublished);
      }
    }
    view.lastUseMillis = table.clock.millis();
    views.put(key, view);
    return view;
  }

  private @Nullable ShardView createViewOfReplacedFiles(List<DataFile> files) {
    Map<String, DataFile> uncovered = indexFiles(files);
    boolean hasReplacedFiles = false;
    for (TableChange compaction : table.getCompactionsNewestFirst()) {
      List<DataFile> outputs = compaction.addedFiles().stream().filter(this::overlaps).toList();
      if (outputs.stream().allMatch(file -> uncovered.containsKey(file.path()))
          && outputs.stream().anyMatch(file -> !publishedCountByPath.containsKey(file.path()))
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
    if (!indexFiles(files).keySet().containsAll(uncovered.keySet())) {
      return null;
    }
    List<FileSet> newSets = packFiles(uncovered.values());
    newSets.forEach(this::markPublished);
    cover.addAll(newSets);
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
      long fileWeight = FileSet.estimateWeight(table, file, shard);
      if (!pack.isEmpty()
          && (weight + fileWeight > table.segmentRows
              || (file.level() == 0) != (pack.getFirst().level() == 0))) {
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
    set.lastUseMillis = table.clock.millis();
    if (!set.isPublished) {
      set.isPublished = true;
      set.files.forEach(file -> publishedCountByPath.merge(file.path(), 1, Integer::sum));
    }
  }

  private void markUsed(List<FileSet> sets) {
    long nowMillis = table.clock.millis();
    sets.forEach(set -> set.lastUseMillis = nowMillis);
  }

  private boolean overlaps(DataFile file) {
    return file.buckets().overlaps(shard.buckets());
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
