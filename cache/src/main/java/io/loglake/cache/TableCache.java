package io.loglake.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.common.collect.Lists;
import io.loglake.cache.block.BlockCache;
import io.loglake.cache.block.BlockGroup;
import io.loglake.cache.column.ColumnCodec;
import io.loglake.cache.column.TableCodecs;
import io.loglake.cache.derived.Derivation;
import io.loglake.cache.derived.DerivedColumns;
import io.loglake.cache.segment.ClusterColumns;
import io.loglake.cache.segment.IndexCosts;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.segment.SegmentLoader;
import io.loglake.cache.shard.IndexSources;
import io.loglake.cache.shard.KeySegments;
import io.loglake.cache.shard.ReplacementBudget;
import io.loglake.cache.shard.ShardCache;
import io.loglake.cache.shard.UnpublishedSnapshot;
import io.loglake.cache.shard.ValueSegments;
import io.loglake.cache.source.FileReaders;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.type.DataType;
import java.time.Clock;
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

/** The cached state of one table: its dictionaries, shards and recent compactions. Thread-safe. */
public final class TableCache {
  /** How long a compaction's input may stand in for its output. */
  private static final long COMPACTION_HISTORY_MILLIS = 180_000;

  private static final Duration STALENESS_CHECK_INTERVAL = Duration.ofMinutes(10);

  /** The longest calendar day. */
  private static final long RECENT_MILLIS = Duration.ofHours(25).toMillis();

  final BlockCache blocks;
  private final FileReaders readers;
  final SegmentLoader loader;
  final KeySegments keySegments;
  final ValueSegments valueSegments;
  private final Semaphore largeBuildPermits;
  private final ReplacementBudget replacementBudget;
  private final IndexSources indexSources;
  private final AtomicLong standbyRowBudget;
  private final Clock clock;
  final int segmentRows;
  private final ClusterColumns clusterColumns;
  final DerivedColumns derivedColumns;
  final ColumnUsage columnUsage;
  private final IndexCosts indexCosts = new IndexCosts();
  final Map<Shard, ShardCache> shards = new ConcurrentHashMap<>();
  private volatile TableSnapshot latest;
  volatile Set<Shard> ownedShards = Set.of();
  volatile Set<Shard> standbyShards = Set.of();
  private final Cache<ShardCache, KeyOrdinals> keyOrdinals;
  private final KeyOrdinalBudget keyOrdinalBudget;
  final TableCodecs codecs;
  volatile long lastLeaseMillis;

  /** The cache has no value that only snapshots before this id had. */
  private volatile long erasedVersion;

  private final AtomicLong lastStalenessCheckMillis;
  private final Deque<Compaction> compactions = new ConcurrentLinkedDeque<>();
  private final Map<String, TableChange> compactionByOutputPath = new ConcurrentHashMap<>();

  private record Compaction(TableChange change, long arrivalMillis) {}

  TableCache(SegmentCache cache, TableSnapshot snapshot) {
    blocks = cache.blocks;
    readers = cache.readers;
    loader = cache.loader;
    keySegments = cache.keySegments;
    valueSegments = cache.valueSegments;
    largeBuildPermits = cache.largeBuildPermits;
    replacementBudget = cache.replacementBudget;
    indexSources = cache.indexSources;
    standbyRowBudget = cache.standbyRowBudget;
    clock = cache.clock;
    segmentRows = cache.segmentRows;
    codecs =
        new TableCodecs(
            cache.dictionaryBudget, clock, snapshot.getDefinition().schema().bucketFieldId());
    lastLeaseMillis = clock.millis();
    lastStalenessCheckMillis = new AtomicLong(clock.millis());
    keyOrdinals = cache.keyOrdinals;
    keyOrdinalBudget = cache.keyOrdinalBudget;
    clusterColumns = new ClusterColumns(readers, clock);
    derivedColumns = new DerivedColumns(codecs::removeColumn);
    columnUsage = new ColumnUsage(column -> derivedColumns.isObsolete(column) || isWide(column));
    latest = snapshot;
    erasedVersion = cache.firstRetainedSnapshotId;
  }

  public long getErasedVersion() {
    return erasedVersion;
  }

  public BlockCache getBlocks() {
    return blocks;
  }

  public Clock getClock() {
    return clock;
  }

  public ClusterColumns getClusterColumns() {
    return clusterColumns;
  }

  private boolean isWide(Column column) {
    return column.fieldId() != getSchema().bucketFieldId()
        && codecs.getCurrent().findCodec(column).filter(ColumnCodec::isWide).isPresent();
  }

  public ColumnUsage getColumnUsage() {
    return columnUsage;
  }

  public IndexCosts getIndexCosts() {
    return indexCosts;
  }

  public DerivedColumns getDerivedColumns() {
    return derivedColumns;
  }

  public Semaphore getLargeBuildPermits() {
    return largeBuildPermits;
  }

  public ReplacementBudget getReplacementBudget() {
    return replacementBudget;
  }

  public IndexSources getIndexSources() {
    return indexSources;
  }

  public TableSnapshot getLatest() {
    return latest;
  }

  public SegmentLoader getLoader() {
    return loader;
  }

  public FileReaders getReaders() {
    return readers;
  }

  public Map<Shard, ShardCache> getShards() {
    return shards;
  }

  public AtomicLong getStandbyRowBudget() {
    return standbyRowBudget;
  }

  /** Returns the segments of {@code shard}; see {@link ShardView#hasReplacedFiles}. */
  public ShardView getView(TableSnapshot snapshot, Shard shard) {
    if (snapshot instanceof UnpublishedSnapshot unpublished) {
      return unpublished.view();
    }
    ShardCache shardCache = getShard(shard);
    shardCache.setLastQueryMillis(clock.millis());
    return shardCache.getView(snapshot, true);
  }

  /** Like {@link #getView}, but no segment has both an unreadable file and another one. */
  public ShardView createIsolatingView(
      TableSnapshot snapshot, Shard shard, Predicate<DataFile> isUnreadable) {
    return getShard(shard).createIsolatingView(snapshot, isUnreadable);
  }

  /** Returns whether {@code timeMillis} is in the last day, whose rows the cache protects. */
  public boolean isRecent(long timeMillis) {
    return timeMillis >= clock.millis() - RECENT_MILLIS;
  }

  /** Returns whether many queries scan this table and few of them {@code column}. */
  public boolean isRareColumn(Column column) {
    return columnUsage.isRare(column.fieldId())
        && column.fieldId() != getSchema().timeFieldId()
        && column.fieldId() != getSchema().bucketFieldId();
  }

  /** Notes that {@code query} scans {@code columns}; columns in repeated use are prefetched. */
  public void recordUse(List<Column> columns, Object query) {
    columnUsage.recordUse(columns, query, clock.millis());
  }

  /** Returns the column that caches {@code derivation}, or null if it has failed on some row. */
  public @Nullable Column findDerivedColumn(Derivation derivation) {
    return derivedColumns.findColumn(derivation);
  }

  /** Returns what a scan needs to decode blocks. The caller must close it. */
  public DictionaryLease leaseDictionaries() {
    lastLeaseMillis = clock.millis();
    return new DictionaryLease(this);
  }

  /** Returns the codecs in which new blocks are encoded. */
  public TableCodecs.Generation getCurrentCodecs() {
    return codecs.getCurrent();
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

  public Set<Shard> getOwnedShards() {
    return ownedShards;
  }

  /** Returns the column by which new segments sort the rows of a key, or null. */
  public @Nullable Column getClusterColumn() {
    return clusterColumns.getColumn();
  }

  public int getSegmentRows() {
    return segmentRows;
  }

  public TableSchema getSchema() {
    return latest.getDefinition().schema();
  }

  public BlockGroup.Retention getRetention(Shard shard) {
    ShardCache shardCache = shards.get(shard);
    if (shardCache == null) {
      return BlockGroup.Retention.NORMAL;
    }
    if (shardCache.getRetentionCount().get() > 0) {
      return BlockGroup.Retention.SHARED_SCAN;
    }
    return (standbyShards.contains(shard) || !ownedShards.isEmpty())
            && !ownedShards.contains(shard)
            && !shardCache.hasRecentQuery()
        ? BlockGroup.Retention.STANDBY
        : BlockGroup.Retention.NORMAL;
  }

  /** Returns the buckets of the owned shards, except those of time stripes. */
  public List<BucketRange> listOwnedBuckets() {
    return ownedShards.stream()
        .filter(shard -> shard.stripeCount() == 1)
        .map(Shard::buckets)
        .toList();
  }

  public ShardCache getShard(Shard shard) {
    return shards.computeIfAbsent(shard, _ -> new ShardCache(this, shard));
  }

  /** Returns a reference that the caller must release. */
  KeyOrdinals acquireKeyOrdinals(Shard shard) {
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
  void replaceStaleDictionaries() {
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
  void eraseDeletedValues(long firstRetainedSnapshotId) {
    if (latest.getErasureVersion() <= erasedVersion) {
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
  void dropColumns() {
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

  List<Segment> listSegments() {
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

  void observeSnapshot(TableSnapshot snapshot) {
    if (!(snapshot instanceof UnpublishedSnapshot) && snapshot.getVersion() > latest.getVersion()) {
      synchronized (this) {
        latest = snapshot.getVersion() > latest.getVersion() ? snapshot : latest;
      }
    }
  }

  void addCompaction(TableChange change) {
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

  void expireCompactions() {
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

  void dropShard(ShardCache shard) {
    shards.remove(shard.getShard(), shard);
    dropKeyOrdinals(shard, _ -> true);
    shard.dropAllSets();
  }

  /** Frees the dictionaries and key ordinals once the running scans have ended. */
  void closeDictionaries() {
    codecs.closeDictionaries();
    shards.values().forEach(shard -> dropKeyOrdinals(shard, _ -> true));
  }
}
