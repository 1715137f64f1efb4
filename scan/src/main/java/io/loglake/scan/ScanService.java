package io.loglake.scan;

import io.loglake.cache.CacheSettings;
import io.loglake.cache.SegmentCache;
import io.loglake.cache.shard.TableCache;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.Setting;
import io.loglake.core.cost.NodeLoad;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.PlanSource;
import io.loglake.scan.filter.UsageTracker;
import io.loglake.scan.reuse.ReusePath;
import io.loglake.scan.reuse.ReusePolicy;
import io.loglake.scan.streaming.PathSelector;
import io.loglake.scan.streaming.StreamingPolicy;
import io.loglake.scan.task.ScanPipeline;
import io.loglake.scan.task.ScanResources;
import io.loglake.scan.task.ScanScope;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Answers table scans of one query node from its cache. Thread-safe. */
public class ScanService implements AutoCloseable {
  public static final Setting<Boolean> KERNELS =
      Setting.ofBoolean(
          "scan.kernels",
          "true",
          "Whether aggregates and funnels run on encoded data; false runs them in the generic engine");
  public static final Setting<Boolean> ADAPTIVE_INDEXES =
      Setting.ofBoolean(
          "scan.adaptive_indexes",
          "true",
          "Whether per-segment results of recurring predicates and funnel steps are cached");
  public static final Setting<StreamingPolicy> STREAMING =
      new Setting<>(
          "scan.streaming",
          "auto",
          text -> StreamingPolicy.valueOf(text.toUpperCase(Locale.ROOT)),
          "Which scans read Parquet pages without the cache: always, never, or auto for those of which one shard is too large for the cache");
  public static final Setting<ReusePolicy> RESULT_REUSE =
      new Setting<>(
          "scan.result_reuse",
          "auto",
          text -> ReusePolicy.valueOf(text.toUpperCase(Locale.ROOT)),
          "Which aggregates store and reuse the exact partial results of unchanged files: always, never, or auto for repeated ones where that costs less than a scan");
  public static final List<Setting<?>> SETTINGS =
      Stream.concat(
              CacheSettings.SETTINGS.stream(),
              Stream.of(KERNELS, ADAPTIVE_INDEXES, STREAMING, RESULT_REUSE))
          .toList();

  private final SegmentCache cache;
  private final ScanResources resources;
  private final StreamingPolicy streamingPolicy;
  private final ReusePolicy reusePolicy;
  private volatile boolean isRunningWarmUp;

  public ScanService(NodeContext node, ObjectStore store) {
    streamingPolicy = node.settings().get(STREAMING);
    reusePolicy = node.settings().get(RESULT_REUSE);
    cache = new SegmentCache(node, store);
    resources =
        new ScanResources(
            node.settings().get(KERNELS),
            new UsageTracker(node.settings().get(ADAPTIVE_INDEXES)),
            node.coreCount());
  }

  /** Starts the periodic background work of the cache. */
  public void scheduleMaintenance() {
    cache.scheduleMaintenance();
  }

  /** Makes costly index builds yield to scans by the current {@code load} of this node. */
  public void paceIndexBuilds(Supplier<NodeLoad> load) {
    cache.getBuildPacer().setLoadSupplier(load);
  }

  /** Returns the source of the rows of {@code shard}, for use by one thread. */
  public PlanSource createSource(TableSnapshot snapshot, Shard shard, QueryContext context) {
    return createSource(snapshot, List.of(shard), context);
  }

  /**
   * Returns the source of the rows of all {@code shards}, whose bucket ranges must be disjoint. It
   * compiles predicates and accumulates groups once for all of them. It does not answer the scans
   * of other tables.
   */
  public PlanSource createSource(TableSnapshot snapshot, List<Shard> shards, QueryContext context) {
    TableCache table = cache.getTable(snapshot);
    ReusePath reusePath =
        new ReusePath(
            reusePolicy,
            (files, shard) -> createSource(files, List.of(shard), context, streamingPolicy));
    PlanSource reusingSource =
        new LeasingSource(
            table,
            dictionaries ->
                node ->
                    reusePath.tryOpen(
                        new ScanScope(
                            table, dictionaries, snapshot, shards, List.of(), context, resources),
                        node));
    PlanSource scanningSource = createSource(snapshot, shards, context, streamingPolicy);
    return node ->
        reusingSource.tryOpen(node) instanceof BatchStream rows
            ? rows
            : scanningSource.tryOpen(node);
  }

  /** Returns a source that reuses no partial results. */
  PlanSource createSource(
      TableSnapshot snapshot, List<Shard> shards, QueryContext context, StreamingPolicy policy) {
    TableCache table = cache.getTable(snapshot);
    PathSelector selector = new PathSelector(policy);
    return new LeasingSource(
        table,
        dictionaries ->
            new ShardSource(
                new ScanScope(table, dictionaries, snapshot, shards, List.of(), context, resources),
                selector));
  }

  /** Returns whether {@code plan} scans only the last day, and the cache keeps that day. */
  public boolean readsProtectedRows(TableSnapshot snapshot, PlanNode plan) {
    if (!(ScanPipeline.tryMatch(plan) instanceof ScanPipeline pipeline)) {
      return plan.getChildren().stream().allMatch(child -> readsProtectedRows(snapshot, child));
    }
    TableCache table = cache.getTable(snapshot);
    return table.getBlocks().keepsRecentBlocks()
        && pipeline.scan().tableId() == snapshot.getDefinition().tableId()
        && table.isRecent(
            pipeline.extractPredicates(snapshot.getDefinition().schema()).times().minMillis());
  }

  /** Receives every commit in order. Does not block. */
  public void applyChange(TableChange change) {
    cache.applyChange(change);
  }

  /** Notes that no query can read a snapshot before {@code snapshotId} any more. */
  public void setFirstRetainedSnapshotId(long snapshotId) {
    cache.setFirstRetainedSnapshotId(snapshotId);
  }

  /** Sets the shards of one table that this node keeps warm. Does not block. */
  public void setOwnedShards(TableSnapshot latest, List<Shard> owned) {
    cache.setOwnedShards(latest, owned);
  }

  /** Returns the columns that this node reads from every new file of a table. */
  public List<Column> listPrefetchedColumns(TableSnapshot latest) {
    return cache.getTable(latest).listPrefetchedColumns();
  }

  /** Returns the shards whose rows this node reads from every new file of a table. */
  public Set<Shard> getPrefetchedShards(TableSnapshot latest) {
    return cache.getTable(latest).getOwnedShards();
  }

  /**
   * Returns whether no warm-up runs and the columns in use of all owned shards have been
   * prefetched.
   */
  public boolean isWarm() {
    return !isRunningWarmUp && cache.isWarm();
  }

  /** Returns the owned shards of a table that a scan would not have to load. */
  public Set<Shard> listWarmShards(TableSnapshot latest) {
    return isRunningWarmUp ? Set.of() : cache.listWarmShards(latest);
  }

  /** Runs {@code warmUp}, during which {@link #isWarm} is false. */
  public void runWarmUp(Runnable warmUp) {
    isRunningWarmUp = true;
    try {
      warmUp.run();
    } finally {
      isRunningWarmUp = false;
    }
  }

  /** Returns the field ids of the columns that queries on this node use, by table id. */
  public Map<Long, List<Integer>> getColumnsInUse() {
    return cache.getColumnsInUse();
  }

  /** Prefetches columns that other nodes have reported through {@link #getColumnsInUse}. */
  public void addColumnsInUse(Map<Long, List<Integer>> fieldIdsByTable) {
    cache.addColumnsInUse(fieldIdsByTable);
  }

  /** Returns, by table id, the shares of the cache's memory that the owned shards need. */
  public Map<Long, DoubleSummaryStatistics> measureShardMemoryShares() {
    return cache.measureShardMemoryShares();
  }

  /** See {@link SegmentCache#getRecentStartMillis}. */
  public long getRecentStartMillis() {
    return cache.getRecentStartMillis();
  }

  /** See {@link SegmentCache#evictsOldRows}. */
  public boolean evictsOldRows() {
    return cache.evictsOldRows();
  }

  /** Returns the total time that scans have spent on getting evicted blocks back. */
  public long getMissNanos() {
    return cache.getMissNanos();
  }

  /** Has the blocks of {@code shard} evicted last until the returned action runs. */
  public Runnable retainShard(long tableId, Shard shard) {
    return cache.retainShard(tableId, shard);
  }

  SegmentCache getCache() {
    return cache;
  }

  public long getCacheHeapBytes() {
    return cache.getHeapBytes();
  }

  @Override
  public void close() {
    cache.close();
  }
}
