package io.loglake.scan;

import io.loglake.cache.ReadContext;
import io.loglake.cache.SegmentReader;
import io.loglake.cache.ShardView;
import io.loglake.cache.TableCache;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.QueryContext;
import io.loglake.engine.QueryContext.Counter;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expressions;
import io.loglake.scan.filter.BlockName;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.filter.ScanFilter;
import io.loglake.scan.filter.Selection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows that one pipeline reads from some shards of a snapshot. Not thread-safe. */
final class ScanTask implements ReadContext {
  final ScanResources resources;
  final TableCache table;
  final TableSchema schema;
  final ScanPipeline pipeline;
  final QueryContext context;
  final List<Shard> shards;
  private final TableSnapshot snapshot;
  private final ScanPredicates predicates;
  private final List<Condition> conditions;
  private final List<ShardView> views = new ArrayList<>();
  private long hitCount;

  ScanTask(
      ScanResources resources,
      TableCache table,
      TableSnapshot snapshot,
      List<Shard> shards,
      ScanPipeline pipeline,
      QueryContext context) {
    this.resources = resources;
    this.table = table;
    this.snapshot = snapshot;
    this.pipeline = pipeline;
    this.context = context;
    schema = snapshot.getDefinition().schema();
    predicates = ScanPredicates.extract(schema, pipeline.scan().columns(), pipeline.getPredicate());
    this.shards = shards.stream().filter(shard -> predicates.canMatch(shard.buckets())).toList();
    conditions =
        predicates.residual().stream().map(conjunct -> createCondition(conjunct, true)).toList();
  }

  private Condition createCondition(Expression predicate, boolean isInWhereClause) {
    return new Condition(
        table, pipeline.scan().columns(), predicate, isInWhereClause, this::recordUse);
  }

  /** Returns whether recent scans have used {@code name} often enough to index it. */
  boolean recordUse(BlockName name) {
    return !isLookup() && resources.usage.recordUse(name, context);
  }

  List<Condition> createConditions(Expression predicate) {
    return Expressions.splitConjuncts(predicate).stream()
        .map(conjunct -> createCondition(conjunct, false))
        .toList();
  }

  List<Condition> getConditions() {
    return conditions;
  }

  TimeRange getTimes() {
    return predicates.times();
  }

  /** Returns a range that holds the time of every selected row. */
  TimeRange computeRowTimes() {
    TimeRange times = getTimes();
    long minMillis = Long.MAX_VALUE;
    long maxMillis = Long.MIN_VALUE;
    for (Shard shard : shards) {
      for (DataFile file : snapshot.findFiles(shard.buckets(), times)) {
        minMillis = Math.min(minMillis, file.times().minMillis());
        maxMillis = Math.max(maxMillis, file.times().maxMillis());
      }
    }
    return new TimeRange(
        Math.max(minMillis, times.minMillis()), Math.min(maxMillis, times.maxMillis()));
  }

  boolean isLookup() {
    return predicates.keys() != null;
  }

  /**
   * Returns whether evaluating the conditions would load a wide column of a whole shard for a few
   * keys.
   */
  boolean isLookupOnWideColumns() {
    return isLookup()
        && !conditions.stream()
            .allMatch(
                condition ->
                    condition.isOnCodes()
                        || condition.getColumns().stream()
                            .allMatch(column -> column.type().isLongBacked()));
  }

  ScanFilter createFilter(Shard shard) {
    Set<@Nullable Object> keys = predicates.keys();
    return new ScanFilter(
        predicates.times(),
        keys == null
            ? null
            : Vectors.createVector(
                schema.getColumn(schema.bucketFieldId()).type(),
                keys.stream()
                    .filter(key -> shard.buckets().contains(ScanPredicates.computeBucket(key)))
                    .toList()),
        conditions);
  }

  /** Returns the segments of {@code shard} that overlap the time range. */
  ShardReader openShard(Shard shard, List<Column> expectedColumns) {
    context.checkCanceled();
    ShardView view = table.getView(snapshot, shard);
    views.add(view);
    List<SegmentReader> segments = new ArrayList<>();
    int scannedCount = 0;
    int prunedCount = 0;
    for (SegmentReader reader : openReaders(view, shard, expectedColumns)) {
      if (reader.getTimeBounds().overlaps(predicates.times())) {
        segments.add(reader);
        scannedCount += reader.getFileCount();
      } else {
        prunedCount += reader.getFileCount();
      }
    }
    return new ShardReader(view, segments, scannedCount, prunedCount);
  }

  private List<SegmentReader> openReaders(
      ShardView view, Shard shard, List<Column> expectedColumns) {
    ScanFilter filter = createFilter(shard);
    if (filter.keys() == null) {
      return view.openReaders(expectedColumns, predicates.times(), this);
    }
    Stream<Column> filterColumns =
        conditions.stream()
            .filter(Condition::isOnCodes)
            .flatMap(condition -> condition.getColumns().stream());
    return view.openKeyReaders(
        filter.keys(),
        Stream.concat(expectedColumns.stream(), filterColumns).distinct().toList(),
        predicates.times(),
        this);
  }

  /** Adds the files of {@code shard} and the cache hits so far to the query's counters. */
  void recordFiles(ShardReader shard) {
    context.addCount(Counter.FILES_SCANNED, shard.scannedFileCount);
    context.addCount(Counter.FILES_PRUNED, shard.prunedFileCount);
    context.addCount(Counter.CACHE_HITS, hitCount);
    hitCount = 0;
  }

  /** Counts a segment's rows as scanned; a lookup scans only the runs that it found. */
  void recordRows(SegmentReader reader, Selection selection) {
    long rowCount = reader.getRuns().getRowCount();
    if (isLookup()) {
      rowCount =
          BitSet.valueOf(selection.getAnyRuns()).stream()
              .mapToLong(reader.getRuns()::getLength)
              .sum();
    }
    context.addCount(Counter.ROWS_SCANNED, rowCount);
  }

  /**
   * Returns whether {@code failure} may come from a file that compaction replaced and garbage
   * collection deleted. If so, later attempts read the snapshot's own files.
   */
  boolean recoverFrom(LogLakeException failure) {
    List<ShardView> suspects = views.stream().filter(ShardView::hasReplacedFiles).toList();
    views.clear();
    if (failure.getErrorCode() != ErrorCode.UNAVAILABLE) {
      return false;
    }
    suspects.forEach(ShardView::stopUsingReplacedFiles);
    return !suspects.isEmpty();
  }

  @Override
  public ReadPriority getPriority() {
    return isLookup() ? ReadPriority.LOOKUP : ReadPriority.SCAN;
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    return context.await(future);
  }

  @Override
  public void recordHit() {
    hitCount++;
  }

  @Override
  public void recordMiss(long remoteBytes) {
    context.addCount(Counter.CACHE_MISSES, 1);
    context.addCount(Counter.REMOTE_BYTES, remoteBytes);
  }

  /** The open segments of one shard, newest first. */
  record ShardReader(
      ShardView view, List<SegmentReader> segments, int scannedFileCount, int prunedFileCount)
      implements AutoCloseable {
    @Override
    public void close() {
      segments.forEach(SegmentReader::close);
    }
  }
}
