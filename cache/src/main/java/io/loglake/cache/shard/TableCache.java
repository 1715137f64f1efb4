package io.loglake.cache.shard;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.common.collect.Lists;
import io.loglake.cache.block.BlockGroup;
import io.loglake.cache.segment.KeyOrdinalBudget;
import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.segment.SegmentTable;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.type.DataType;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Adds to a table its shards, their key ordinals and the recent compactions. Thread-safe. */
public final class TableCache extends SegmentTable {
  /** How long a compaction's input may stand in for its output. */
  private static final long COMPACTION_HISTORY_MILLIS = 180_000;

  private static final Duration STALENESS_CHECK_INTERVAL = Duration.ofMinutes(10);

  final SnapshotLag snapshotLag = new SnapshotLag();
  final KeySegments keySegments;
  final ValueSegments valueSegments;
  private final Semaphore largeBuildPermits;
  private final ReplacementBudget replacementBudget;

  final Map<Shard, ShardCache> shards = new ConcurrentHashMap<>();

  private final Cache<ShardCache, KeyOrdinals> keyOrdinals;
  private final KeyOrdinalBudget keyOrdinalBudget;

  /** The cache has no value that only snapshots before this id had. */
  private volatile long erasedVersion;

  /**
   * The last commit that removed a file with a deletion vector, whose rows the cache has loaded.
   */
  private volatile long purgeVersion;

  private final AtomicLong lastStalenessCheckMillis;
  private final Deque<Compaction> compactions = new ConcurrentLinkedDeque<>();
  private final Map<String, TableChange> compactionByOutputPath = new ConcurrentHashMap<>();

  private record Compaction(TableChange change, long arrivalMillis) {}

  /** What the shards of all tables of a node share. */
  public record ShardResources(
      KeySegments keySegments,
      ValueSegments valueSegments,
      Semaphore largeBuildPermits,
      ReplacementBudget replacementBudget,
      Cache<ShardCache, KeyOrdinals> keyOrdinals,
      KeyOrdinalBudget keyOrdinalBudget) {}

  public TableCache(
      SegmentResources segmentResources,
      ShardResources resources,
      TableSnapshot snapshot,
      long firstRetainedSnapshotId) {
    super(segmentResources, snapshot);
    keySegments = resources.keySegments;
    valueSegments = resources.valueSegments;
    largeBuildPermits = resources.largeBuildPermits;
    replacementBudget = resources.replacementBudget;

    keyOrdinals = resources.keyOrdinals;
    keyOrdinalBudget = resources.keyOrdinalBudget;
    lastStalenessCheckMillis = new AtomicLong(clock.millis());
    erasedVersion = firstRetainedSnapshotId;
  }

  public void setOwnedShards(Set<Shard> owned) {
    ownedShards = owned;
  }

  public Semaphore getLargeBuildPermits() {
    return largeBuildPermits;
  }

  public ReplacementBudget getReplacementBudget() {
    return replacementBudget;
  }

  public Map<Shard, ShardCache> getShards() {
    return shards;
  }

  /** Returns the segments of {@code shard}; see {@link ShardView#hasReplacedFiles}. */
  public ShardView getView(TableSnapshot snapshot, Shard shard) {
    if (snapshot instanceof ViewSnapshot partial) {
      return partial.view();
    }
    ShardCache shardCache = getShard(shard);
    shardCache.setLastQueryMillis(clock.millis());
    snapshotLag.recordQuery(snapshot.getVersion());
    return shardCache.getView(snapshot, true);
  }

  /** Like {@link #getView}, but no segment has both an unreadable file and another one. */
  public ShardView createIsolatingView(
      TableSnapshot snapshot, Shard shard, Predicate<DataFile> isUnreadable) {
    return getShard(shard).createIsolatingView(snapshot, isUnreadable);
  }

  /** Returns the columns that this node reads from every new file; none if no column is in use. */
  public List<Column> listPrefetchedColumns() {
    List<Column> columns =
        derivedColumns.listStoredColumns(columnUsage.getColumnsInUse(clock.millis()));
    TableSchema schema = getSchema();
    Column clusterColumn = clusterColumns.getColumn();
    return schema.columns().stream()
        .filter(
            column ->
                !columns.isEmpty()
                    && (columns.contains(column)
                        || column.equals(clusterColumn)
                        || column.fieldId() == schema.bucketFieldId()
                        || column.fieldId() == schema.timeFieldId()))
        .toList();
  }

  @Override
  public BlockGroup.Retention getRetention(Shard shard) {
    ShardCache shardCache = shards.get(shard);
    if (shardCache == null) {
      return BlockGroup.Retention.NORMAL;
    }
    if (shardCache.getRetentionCount().get() > 0) {
      return BlockGroup.Retention.SHARED_SCAN;
    }
    return !ownedShards.isEmpty() && !ownedShards.contains(shard) && !shardCache.hasRecentQuery()
        ? BlockGroup.Retention.UNUSED
        : BlockGroup.Retention.NORMAL;
  }

  public ShardCache getShard(Shard shard) {
    return shards.computeIfAbsent(shard, _ -> new ShardCache(this, shard));
  }

  @Override
  protected KeyOrdinals acquireKeyOrdinals(Shard shard) {
    DataType keyType = getSchema().getColumn(getSchema().bucketFieldId()).type();
    while (true) {
      KeyOrdinals ordinals =
          keyOrdinals.get(getShard(shard), _ -> new KeyOrdinals(keyType, keyOrdinalBudget));
      if (ordinals.tryRetain()) {
        return ordinals;
      }
    }
  }

  /**
   * At intervals, empties the dictionaries and key ordinals that mostly have values of expired
   * rows.
   */
  public void replaceStaleDictionaries() {
    long lastMillis = lastStalenessCheckMillis.get();
    if (clock.millis() - lastMillis < STALENESS_CHECK_INTERVAL.toMillis()
        || !lastStalenessCheckMillis.compareAndSet(lastMillis, clock.millis())) {
      return;
    }
    shards.values().forEach(shard -> dropKeyOrdinals(shard, KeyOrdinals::isStale));
    dropObsoleteBlocks(
        codecs.replaceStaleCodecs(Lists.transform(listSegments(), Segment::getBlocks)));
  }

  /**
   * Drops what may still hold values of deleted rows: dictionaries, key ordinals, and the views
   * that keep replaced files of an idle shard. Queries on retained snapshots can load such values
   * again, so this repeats until those have expired.
   */
  public void eraseDeletedValues(long firstRetainedSnapshotId) {
    if (Math.max(getLatest().getErasureVersion(), purgeVersion) <= erasedVersion) {
      return;
    }
    for (ShardCache shard : shards.values()) {
      shard.dropViews();
      dropKeyOrdinals(shard, _ -> true);
    }
    dropObsoleteBlocks(codecs.replaceFilledCodecs());
    erasedVersion = firstRetainedSnapshotId;
  }

  /**
   * Drops the codecs of all columns, with their blocks and all indexes. Running scans keep their
   * generation; the next call drops the blocks that they insert.
   */
  public void dropColumns() {
    columnUsage.clearColumns(clock.millis());
    codecs.replaceAllCodecs();
    for (Segment segment : listSegments()) {
      blocks.dropBlocks(segment.getBlocks(), codecs::isObsolete);
      segment.getPrefetchedFieldIds().clear();
    }
  }

  /** Returns {@code tables} in descending order of the time of their last query. */
  public static List<TableCache> sortByLastQuery(Collection<TableCache> tables) {
    // Each time is read once, because queries change it during the sort.
    return tables.stream()
        .map(table -> Map.entry(table, table.getLastQueryMillis()))
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private long getLastQueryMillis() {
    return shards.values().stream().mapToLong(ShardCache::getLastQueryMillis).max().orElse(0);
  }

  public List<Segment> listSegments() {
    return shards.values().stream().flatMap(shard -> shard.listSegments().stream()).toList();
  }

  private void dropObsoleteBlocks(Set<Integer> fieldIds) {
    if (!fieldIds.isEmpty()) {
      for (Segment segment : listSegments()) {
        blocks.dropBlocks(segment.getBlocks(), codecs::isObsolete);
        segment.getPrefetchedFieldIds().removeAll(fieldIds);
      }
    }
  }

  private void dropKeyOrdinals(ShardCache shard, Predicate<KeyOrdinals> isDropped) {
    KeyOrdinals ordinals = keyOrdinals.policy().getIfPresentQuietly(shard);
    if (ordinals != null
        && isDropped.test(ordinals)
        && keyOrdinals.asMap().remove(shard, ordinals)) {
      ordinals.release();
    }
  }

  @Override
  public void observeSnapshot(TableSnapshot snapshot) {
    if (!(snapshot instanceof ViewSnapshot)) {
      super.observeSnapshot(snapshot);
    }
  }

  public void recordPurge(long snapshotId) {
    purgeVersion = snapshotId;
  }

  public void addCompaction(TableChange change) {
    compactions.addFirst(new Compaction(change, clock.millis()));
    change.addedFiles().forEach(file -> compactionByOutputPath.put(file.path(), change));
  }

  public List<TableChange> getCompactionsNewestFirst() {
    return compactions.stream().map(Compaction::change).toList();
  }

  /** Returns the recent compaction that wrote {@code file}, if any. */
  public @Nullable TableChange findCompaction(DataFile file) {
    return compactionByOutputPath.get(file.path());
  }

  /** Returns whether the input of the compaction that wrote {@code file} expires soon. */
  public boolean isSubstitutionEnding(DataFile file) {
    long cutoffMillis = clock.millis() - COMPACTION_HISTORY_MILLIS * 3 / 4;
    return compactions.reversed().stream()
        .takeWhile(compaction -> compaction.arrivalMillis < cutoffMillis)
        .anyMatch(compaction -> compaction.change.addedFiles().contains(file));
  }

  /** Is called about once a second. */
  public void updateSnapshotLag() {
    snapshotLag.updateLag(getLatest().getVersion(), clock.millis());
  }

  public void expireCompactions() {
    if (shards.values().stream()
        .anyMatch(
            shard ->
                shard.isCompactedLoadFailing()
                    && (ownedShards.contains(shard.getShard()) || shard.hasRecentQuery()))) {
      return;
    }
    while (!compactions.isEmpty()
        && compactions.getLast().arrivalMillis < clock.millis() - COMPACTION_HISTORY_MILLIS) {
      TableChange change = compactions.removeLast().change;
      change.addedFiles().forEach(file -> compactionByOutputPath.remove(file.path()));
      change.removedFiles().forEach(readers::closeReader);
    }
  }

  public void dropShard(ShardCache shard) {
    shards.remove(shard.getShard(), shard);
    dropKeyOrdinals(shard, _ -> true);
    shard.dropAllSets();
  }

  /** Frees the dictionaries and key ordinals once the running scans have ended. */
  public void closeDictionaries() {
    codecs.closeDictionaries();
    dropKeyOrdinals();
  }

  /** Makes later scans number the keys of every shard anew. */
  public void dropKeyOrdinals() {
    shards.values().forEach(shard -> dropKeyOrdinals(shard, _ -> true));
  }
}
