package io.loglake.cache;

import com.github.benmanes.caffeine.cache.LoadingCache;
import io.loglake.cache.block.BlockCache;
import io.loglake.cache.block.BlockGroup;
import io.loglake.cache.column.ColumnCodec;
import io.loglake.cache.column.DictionaryBudget;
import io.loglake.cache.column.ValueDictionary;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import java.time.Clock;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The cached state of one table: its dictionaries, shards and recent compactions. Thread-safe. */
public final class TableCache {
  /** How long a compaction's input may stand in for its output. */
  private static final long COMPACTION_HISTORY_MILLIS = 180_000;

  final BlockCache blocks;
  final FileReaders readers;
  final SegmentLoader loader;
  final KeySegments keySegments;
  final Semaphore largeBuildPermits;
  final AtomicLong standbyRowBudget;
  final Clock clock;
  final int segmentRows;
  final ClusterColumns clusterColumns;
  final ColumnUsage columnUsage = new ColumnUsage();
  final Map<Shard, ShardCache> shards = new ConcurrentHashMap<>();
  volatile TableSnapshot latest;
  volatile Set<Shard> ownedShards = Set.of();
  volatile Set<Shard> standbyShards = Set.of();
  private final LoadingCache<ShardCache, KeyOrdinals> keyOrdinals;
  private final DictionaryBudget dictionaryBudget;
  private final Map<Integer, ColumnCodec> codecs = new ConcurrentHashMap<>();
  private final Deque<Compaction> compactions = new ConcurrentLinkedDeque<>();
  private final Map<String, TableChange> compactionByOutputPath = new ConcurrentHashMap<>();

  private record Compaction(TableChange change, long arrivalMillis) {}

  TableCache(SegmentCache cache, TableSnapshot snapshot) {
    blocks = cache.blocks;
    readers = cache.readers;
    loader = cache.loader;
    keySegments = cache.keySegments;
    largeBuildPermits = cache.largeBuildPermits;
    standbyRowBudget = cache.standbyRowBudget;
    clock = cache.clock;
    segmentRows = cache.segmentRows;
    dictionaryBudget = cache.dictionaryBudget;
    keyOrdinals = cache.keyOrdinals;
    clusterColumns = new ClusterColumns(readers, clock);
    latest = snapshot;
  }

  /** Returns the segments of {@code shard}; see {@link ShardView#hasReplacedFiles}. */
  public ShardView getView(TableSnapshot snapshot, Shard shard) {
    ShardCache shardCache = getShard(shard);
    shardCache.lastQueryMillis = clock.millis();
    return shardCache.getView(snapshot, true);
  }

  /** Notes that {@code query} scans {@code columns}; columns in repeated use are prefetched. */
  public void recordUse(List<Column> columns, Object query) {
    columnUsage.recordUse(columns, query, clock.millis());
  }

  public ColumnCodec getCodec(Column column) {
    return codecs.computeIfAbsent(
        column.fieldId(),
        fieldId ->
            new ColumnCodec(
                column.type(), fieldId != getSchema().bucketFieldId(), dictionaryBudget));
  }

  /** Returns the columns that this node reads from every new file; none if no column is in use. */
  public List<Column> listPrefetchedColumns() {
    List<Column> columns = columnUsage.getColumnsInUse(clock.millis());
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

  BlockGroup.Retention getRetention(Shard shard) {
    ShardCache shardCache = shards.get(shard);
    if (shardCache == null) {
      return BlockGroup.Retention.NORMAL;
    }
    if (shardCache.retentionCount.get() > 0) {
      return BlockGroup.Retention.SHARED_SCAN;
    }
    return standbyShards.contains(shard)
            && !ownedShards.contains(shard)
            && !shardCache.hasRecentQuery()
        ? BlockGroup.Retention.STANDBY
        : BlockGroup.Retention.NORMAL;
  }

  /** Returns the buckets of the owned shards, except those of time stripes. */
  List<BucketRange> listOwnedBuckets() {
    return ownedShards.stream()
        .filter(shard -> shard.stripeCount() == 1)
        .map(Shard::buckets)
        .toList();
  }

  ShardCache getShard(Shard shard) {
    return shards.computeIfAbsent(shard, _ -> new ShardCache(this, shard));
  }

  KeyOrdinals getKeyOrdinals(Shard shard) {
    return keyOrdinals.get(getShard(shard));
  }

  void observeSnapshot(TableSnapshot snapshot) {
    if (snapshot.getVersion() > latest.getVersion()) {
      synchronized (this) {
        latest = snapshot.getVersion() > latest.getVersion() ? snapshot : latest;
      }
    }
  }

  void addCompaction(TableChange change) {
    compactions.addFirst(new Compaction(change, clock.millis()));
    change.addedFiles().forEach(file -> compactionByOutputPath.put(file.path(), change));
  }

  List<TableChange> getCompactionsNewestFirst() {
    return compactions.stream().map(Compaction::change).toList();
  }

  /** Returns the recent compaction that wrote {@code file}, if any. */
  @Nullable TableChange findCompaction(DataFile file) {
    return compactionByOutputPath.get(file.path());
  }

  void expireCompactions() {
    while (!compactions.isEmpty()
        && compactions.getLast().arrivalMillis < clock.millis() - COMPACTION_HISTORY_MILLIS) {
      TableChange change = compactions.removeLast().change;
      change.addedFiles().forEach(file -> compactionByOutputPath.remove(file.path()));
      change.removedFiles().forEach(readers::closeReader);
    }
  }

  void dropShard(ShardCache shard) {
    shards.remove(shard.shard, shard);
    keyOrdinals.invalidate(shard);
    shard.dropAllSets();
  }

  /** Returns the memory of the dictionaries to the node's budget. */
  void closeDictionaries() {
    codecs.values().forEach(codec -> codec.listDictionaries().forEach(ValueDictionary::close));
  }
}
