package io.loglake.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.loglake.cache.block.BlockCache;
import io.loglake.cache.block.BlockKey;
import io.loglake.cache.dictionary.DictionaryBudget;
import io.loglake.cache.segment.BuildPacer;
import io.loglake.cache.segment.IndexPolicy;
import io.loglake.cache.segment.KeyOrdinalBudget;
import io.loglake.cache.segment.KeyOrdinals;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.segment.SegmentLoader;
import io.loglake.cache.segment.SegmentTable;
import io.loglake.cache.shard.FileSet;
import io.loglake.cache.shard.KeySegments;
import io.loglake.cache.shard.ReplacementBudget;
import io.loglake.cache.shard.ShardCache;
import io.loglake.cache.shard.ShardMaintenance;
import io.loglake.cache.shard.TableCache;
import io.loglake.cache.shard.ValueSegments;
import io.loglake.cache.source.FileReaders;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cache of a query node. It transcodes the rows of each shard into segments that kernels scan
 * without decoding, and keeps the shards that the node owns warm. Thread-safe.
 */
public final class SegmentCache implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentCache.class);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);
  private static final int ROUNDS_PER_HOUSEKEEPING = 5;

  /** How long a shard that this node does not own is kept after a query. */
  private static final long IDLE_SHARD_MILLIS = 600_000;

  /** How long a shard or a table is kept before its first query. */
  private static final long NEW_SHARD_MILLIS = 20_000;

  /** Leaves a very small memory tier enough resident memory for dictionaries and loads. */
  private static final long MIN_RESIDENT_BYTES = 128 << 20;

  private static final double AUTO_DISK_SHARE = 1 / 3.0;
  private static final double MAX_DISK_SHARE = 0.8;

  private final BlockCache blocks;
  private final FileReaders readers;
  private final SegmentLoader loader;
  private final KeySegments keySegments;
  private final ValueSegments valueSegments;
  private final Semaphore largeBuildPermits;
  private final BuildPacer buildPacer;
  private final IndexPolicy indexPolicy;
  private final ReplacementBudget replacementBudget;

  private final DictionaryBudget dictionaryBudget;
  private final Clock clock;
  private final int segmentRows;
  private final Cache<ShardCache, KeyOrdinals> keyOrdinals;
  private final KeyOrdinalBudget keyOrdinalBudget;
  private final Map<Long, TableCache> tables = new ConcurrentHashMap<>();
  private final ScheduledExecutorService scheduler;
  private final ExecutorService maintenanceThreads;
  private final ExecutorService diskWriter =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          BackgroundThreads.createFactory("cache-disk-write-"),
          (write, _) -> write.run());

  private final long maxIndexHeapBytes;
  private final ColumnHeapLimit columnHeapLimit;

  private final long erasureIntervalMillis;
  private long lastErasureMillis;
  private volatile long firstRetainedSnapshotId;
  private long roundCount;

  public SegmentCache(NodeContext node, ObjectStore store) {
    Settings settings = node.settings();
    clock = node.clock();
    erasureIntervalMillis = settings.get(CacheSettings.ERASURE_INTERVAL).toMillis();
    // The nodes of a cluster reload their columns at different times.
    lastErasureMillis =
        clock.millis() - ThreadLocalRandom.current().nextLong(erasureIntervalMillis + 1);
    deleteManifest(node.dataDirectory());
    BlockCache.Limits limits = computeLimits(node);
    blocks =
        new BlockCache(
            limits, node.dataDirectory().resolve("blocks"), diskWriter, node.meterRegistry());

    // Fair, so that a queue of index builds does not hold back merges and compacted files.
    largeBuildPermits = new Semaphore(1 + node.coreCount() / 4, true);
    replacementBudget = new ReplacementBudget(clock, node.coreCount());
    maxIndexHeapBytes = node.heapBytes() / 16;
    columnHeapLimit = new ColumnHeapLimit(node.heapBytes());

    node.meterRegistry().gauge("loglake.cache.warm", this, cache -> cache.isWarm() ? 1 : 0);
    segmentRows = settings.get(CacheSettings.SEGMENT_ROWS);
    readers = new FileReaders(store, node.heapBytes() / 10);
    long dictionaryBytes = BlockCache.UNCHARGED_BYTES + blocks.getMemoryCapacityBytes() / 4;
    dictionaryBudget =
        new DictionaryBudget(dictionaryBytes, node.heapBytes() / 16, blocks::addUnevictableBytes);
    node.meterRegistry()
        .gauge(
            "loglake.cache.dictionary.bytes", dictionaryBudget, DictionaryBudget::getNativeBytes);
    keySegments = new KeySegments(blocks);
    valueSegments = new ValueSegments(blocks);
    loader = new SegmentLoader(node);
    // Eviction follows the weights only every few seconds, so growth has a limit of its own.
    keyOrdinalBudget = new KeyOrdinalBudget(limits.nativeBytes() / 2, blocks::addUnevictableBytes);
    keyOrdinals =
        Caffeine.newBuilder()
            .maximumWeight(Math.min(dictionaryBytes, limits.nativeBytes() / 3))
            .<ShardCache, KeyOrdinals>weigher(
                (_, ordinals) -> Ints.saturatedCast(ordinals.getSizeBytes()))
            .evictionListener((_, ordinals, _) -> Objects.requireNonNull(ordinals).release())
            .build();
    node.meterRegistry()
        .gauge(
            "loglake.cache.key.ordinals.bytes", keyOrdinalBudget, KeyOrdinalBudget::getUsedBytes);
    node.meterRegistry().gauge("loglake.cache.heap.bytes", this, SegmentCache::getHeapBytes);
    // A shard has one round at a time, which mostly waits for the loader.
    maintenanceThreads =
        Executors.newCachedThreadPool(BackgroundThreads.createFactory("cache-maintenance-"));
    buildPacer = new BuildPacer(node.coreCount());
    indexPolicy =
        new IndexPolicy(clock, maintenanceThreads, largeBuildPermits, buildPacer, node.heapBytes());
    scheduler =
        Executors.newSingleThreadScheduledExecutor(
            BackgroundThreads.createFactory("cache-scheduler-"));
  }

  /** Runs {@link #startMaintenance} every second from now on. */
  public void scheduleMaintenance() {
    var _ =
        scheduler.scheduleWithFixedDelay(
            BackgroundThreads.reportFailures(this::startMaintenance),
            MAINTENANCE_INTERVAL.toMillis(),
            MAINTENANCE_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  public TableCache getTable(TableSnapshot snapshot) {
    TableCache table =
        tables.computeIfAbsent(
            snapshot.getDefinition().tableId(),
            _ ->
                new TableCache(
                    new SegmentTable.SegmentResources(
                        blocks, readers, loader, dictionaryBudget, indexPolicy, clock, segmentRows),
                    new TableCache.ShardResources(
                        keySegments,
                        valueSegments,
                        largeBuildPermits,
                        replacementBudget,
                        keyOrdinals,
                        keyOrdinalBudget),
                    snapshot,
                    firstRetainedSnapshotId));
    table.observeSnapshot(snapshot);
    return table;
  }

  /** Notes that no query can read a snapshot before {@code snapshotId} any more. */
  public void setFirstRetainedSnapshotId(long snapshotId) {
    firstRetainedSnapshotId = snapshotId;
  }

  /** Receives commits in order. Does not block. */
  public void applyChange(TableChange change) {
    TableCache table = tables.get(change.tableId());
    if (table == null) {
      return;
    }
    if (change.hasDeletionVectors()) {
      // Its inputs have more rows than its outputs, and so cannot stand in for them.
      table.recordPurge(change.snapshotId());
      return;
    }
    switch (change.operation()) {
      case APPEND -> prefetchFiles(table, change.addedFiles());
      case COMPACT -> table.addCompaction(change);
      case DROP -> {
        table.setOwnedShards(Set.of());
        table.getShards().values().forEach(shard -> shard.setLastQueryMillis(0));
      }
      default -> {}
    }
  }

  /** Sets the shards of one table that this node keeps warm. Does not block. */
  public void setOwnedShards(TableSnapshot latest, List<Shard> owned) {
    TableCache table = getTable(latest);
    table.setOwnedShards(Set.copyOf(owned));
    owned.forEach(table::getShard);
  }

  /**
   * Starts a round of background work, and returns its completion. A shard whose previous round
   * still runs is skipped.
   */
  public synchronized CompletableFuture<Void> startMaintenance() {
    if (maintenanceThreads.isShutdown()) {
      return CompletableFuture.allOf();
    }
    boolean isHousekeepingDue = roundCount++ % ROUNDS_PER_HOUSEKEEPING == 0;
    List<CompletableFuture<Void>> rounds = new ArrayList<>();
    buildPacer.updateWarmUp(!isWarm());
    columnHeapLimit.dropExcessColumns(tables.values());
    for (TableCache table : tables.values()) {
      table.expireCompactions();
      table.updateSnapshotLag();
      table.getColumnUsage().updateRareColumns(clock.millis());
      for (ShardCache shard : table.getShards().values()) {
        if (shard.tryStartMaintenance()) {
          rounds.add(CompletableFuture.runAsync(() -> maintainShard(shard), maintenanceThreads));
        }
      }
    }
    if (isHousekeepingDue) {
      dropUnusedTables();
      blocks.decayScores(MAINTENANCE_INTERVAL.multipliedBy(ROUNDS_PER_HOUSEKEEPING));
      blocks.dropExcessIndexes(maxIndexHeapBytes);
      blocks.resizeTiers();
      blocks.planTiers();

      rounds.add(
          CompletableFuture.runAsync(
              () -> tables.values().forEach(TableCache::replaceStaleDictionaries),
              maintenanceThreads));
      readers.updateWeights();

      keySegments.dropExpiredSegments();
      valueSegments.dropExpiredSegments();
      keyOrdinals.asMap().replaceAll((_, ordinals) -> ordinals);
    }
    if (Math.abs(clock.millis() - lastErasureMillis) >= erasureIntervalMillis) {
      lastErasureMillis = clock.millis();
      rounds.add(
          CompletableFuture.runAsync(
              () ->
                  tables
                      .values()
                      .forEach(table -> table.eraseDeletedValues(firstRetainedSnapshotId)),
              maintenanceThreads));
    }
    rounds.add(indexPolicy.awaitBuilds());
    return CompletableFuture.allOf(rounds.toArray(CompletableFuture[]::new));
  }

  /** Returns whether the columns in use of all owned shards have been prefetched. */
  public boolean isWarm() {
    return tables.values().stream()
        .allMatch(
            table -> {
              List<Column> columns = table.getColumnUsage().getColumnsInUse(clock.millis());
              return table.getOwnedShards().stream()
                  .allMatch(shard -> table.getShard(shard).getWarmColumns().containsAll(columns));
            });
  }

  /** Returns the owned shards whose columns in use have been prefetched; none without columns. */
  public Set<Shard> listWarmShards(TableSnapshot latest) {
    TableCache table = getTable(latest);
    List<Column> columns = table.getColumnUsage().getColumnsInUse(clock.millis());
    return table.getOwnedShards().stream()
        .filter(
            shard ->
                !columns.isEmpty() && table.getShard(shard).getWarmColumns().containsAll(columns))
        .collect(Collectors.toSet());
  }

  /** Returns the field ids of the columns that queries on this node use, by table id. */
  public Map<Long, List<Integer>> getColumnsInUse() {
    return tables.entrySet().stream()
        .collect(
            Collectors.toMap(
                Map.Entry::getKey,
                entry ->
                    entry.getValue().getColumnUsage().getLocalColumnsInUse(clock.millis()).stream()
                        .map(Column::fieldId)
                        .toList()));
  }

  /**
   * Prefetches the columns that other nodes use, so that a node that has seen no query can become
   * warm.
   */
  public void addColumnsInUse(Map<Long, List<Integer>> fieldIdsByTable) {
    tables.forEach(
        (tableId, table) ->
            table
                .getColumnUsage()
                .addSharedColumns(
                    table.getSchema().columns().stream()
                        .filter(
                            column ->
                                fieldIdsByTable
                                    .getOrDefault(tableId, List.of())
                                    .contains(column.fieldId()))
                        .toList(),
                    clock.millis()));
  }

  /** Returns, by table id, the shares of the memory tier that the owned shards need. */
  public Map<Long, DoubleSummaryStatistics> measureShardMemoryShares() {
    return Map.copyOf(
        Maps.transformValues(
            tables,
            table ->
                table.getOwnedShards().stream()
                    .mapToDouble(
                        shard ->
                            (double) table.getShard(shard).measureSizeBytes()
                                / blocks.getMemoryCapacityBytes())
                    .summaryStatistics()));
  }

  /** Returns the start of the last day, whose blocks in use are protected. */
  public long getRecentStartMillis() {
    return clock.millis() - SegmentTable.RECENT_MILLIS;
  }

  /** Returns whether scans repeatedly read the last day and older rows compete for the rest. */
  public boolean evictsOldRows() {
    return blocks.hasRecentBlocks() && !blocks.hasFreeMemory();
  }

  /** Returns the total time that scans have spent on getting evicted blocks back. */
  public long getMissNanos() {
    return loader.getMissNanos().sum();
  }

  /** Has the blocks of {@code shard} evicted last until the returned action runs. */
  public Runnable retainShard(long tableId, Shard shard) {
    TableCache table = tables.get(tableId);
    if (table == null) {
      return () -> {};
    }
    AtomicInteger retentionCount = table.getShard(shard).getRetentionCount();
    retentionCount.incrementAndGet();
    blocks.addSharedScans(1);
    return () -> {
      retentionCount.decrementAndGet();
      blocks.addSharedScans(-1);
    };
  }

  /** Returns the heap that loads and the cache's on-heap structures use now. */
  public long getHeapBytes() {
    return loader.getMemory().getReservedBytes()
        + dictionaryBudget.getHeapBytes()
        + readers.getSizeBytes();
  }

  public BuildPacer getBuildPacer() {
    return buildPacer;
  }

  public long getMemoryBytes() {
    return blocks.getMemoryBytes();
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
    indexPolicy.close();
    // Waits until a running startMaintenance has submitted its tasks.
    synchronized (this) {
      maintenanceThreads.shutdownNow();
    }
    loader.close();
    diskWriter.close();

    tables.values().forEach(TableCache::closeDictionaries);
    blocks.close();
  }

  private void dropUnusedTables() {
    tables.forEach(
        (tableId, table) -> {
          // A scan that has just started may not have opened its shard yet.
          if (clock.millis() - table.getLastLeaseMillis() > NEW_SHARD_MILLIS
              && table.getShards().isEmpty()
              && table.getColumnUsage().getColumnsInUse(clock.millis()).isEmpty()) {
            tables.remove(tableId);
            table.closeDictionaries();
          }
        });
  }

  private void maintainShard(ShardCache shard) {
    TableCache table = shard.getTable();
    long idleMillis = clock.millis() - shard.getLastQueryMillis();
    try {
      if (table.getOwnedShards().contains(shard.getShard()) || shard.hasRecentQuery()) {
        if (idleMillis < IDLE_SHARD_MILLIS
            || !table.getColumnUsage().getColumnsInUse(clock.millis()).isEmpty()) {
          new ShardMaintenance(shard).maintainActiveShard();
        }
      } else {
        shard.setWarmColumns(List.of());
        if (idleMillis > IDLE_SHARD_MILLIS
            && clock.millis() - shard.getCreationMillis() > NEW_SHARD_MILLIS) {
          table.dropShard(shard);
        }
      }
      shard.dropUnusedSets();
    } catch (RuntimeException exception) {
      LOGGER.info(
          "Cache maintenance failed and will be retried: shard={}, cause={}",
          shard.getShard(),
          exception.toString());
    } finally {
      shard.finishMaintenance();
    }
  }

  private void prefetchFiles(TableCache table, List<DataFile> files) {
    List<Column> columns = table.getColumnUsage().getColumnsInUse(clock.millis());
    if (columns.isEmpty()) {
      return;
    }
    for (Shard shard : table.getOwnedShards()) {
      for (FileSet set : table.getShard(shard).addFiles(files)) {
        for (Segment segment : set.getSegments()) {
          var _ =
              loader
                  .requestLoad(
                      segment,
                      BlockKey.Structure.RUNS,
                      columns,
                      ObjectStore.ReadPriority.SCAN,
                      ShardMaintenance.OWNED_SCORE)
                  .thenAccept(SegmentLoader.Result::releaseBlocks);
        }
      }
    }
  }

  /** Earlier releases listed the disk tier in this file, with the values of dictionaries. */
  private static void deleteManifest(Path dataDirectory) {
    try {
      Files.deleteIfExists(dataDirectory.resolve("blocks.manifest"));
      Files.deleteIfExists(dataDirectory.resolve("blocks.manifest.tmp"));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static BlockCache.Limits computeLimits(NodeContext node) {
    long configuredBytes = node.settings().get(CacheSettings.MEMORY_SIZE);
    long sizeBytes = configuredBytes > 0 ? configuredBytes : node.offHeapBytes() / 100 * 85;
    long nativeBytes = Math.max(node.offHeapBytes(), sizeBytes / 4 * 5);
    long residentBytes =
        Math.max(MIN_RESIDENT_BYTES, configuredBytes > 0 ? configuredBytes : nativeBytes);
    // A configured size includes all dictionaries, running loads and fragmentation.
    long memoryBytes =
        configuredBytes > 0
            ? Math.min(sizeBytes, residentBytes / 10 * 9 - BlockCache.UNCHARGED_BYTES)
            : sizeBytes;
    Optional<Long> diskBytes = node.settings().get(CacheSettings.DISK_SIZE);
    return new BlockCache.Limits(
        memoryBytes,
        residentBytes,
        nativeBytes,
        diskBytes.orElse(Long.MAX_VALUE),
        diskBytes.isPresent() ? MAX_DISK_SHARE : AUTO_DISK_SHARE);
  }
}
