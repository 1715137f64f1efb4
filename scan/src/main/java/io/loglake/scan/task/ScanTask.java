package io.loglake.scan.task;

import static io.loglake.core.ShortLists.mapList;

import io.loglake.cache.block.BlockKey;
import io.loglake.cache.segment.DictionaryLease;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.cache.shard.TableCache;
import io.loglake.core.CpuAccount;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.KeyState;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expressions;
import io.loglake.scan.filter.Cohort;
import io.loglake.scan.filter.Comparisons;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.filter.FilterContext;
import io.loglake.scan.filter.ScanFilter;
import io.loglake.scan.filter.Selection;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows that one pipeline reads from some shards of a snapshot. Not thread-safe. */
public final class ScanTask implements FilterContext.Provider {
  public final ScanResources resources;
  public final TableCache table;
  public final TableSchema schema;
  public final ScanPipeline pipeline;
  public final QueryContext context;
  public final List<Shard> shards;
  public final TableSnapshot snapshot;
  private final DictionaryLease dictionaries;
  private final ScanPredicates predicates;
  private final List<Cohort> cohorts;
  private final FilterContext filterContext;
  private final List<Condition> conditions;
  private final FetchMemory fetchMemory;
  private final SplitLoader splitLoader;
  private long hitCount;

  ScanTask(ScanScope scope, TableRead read) {
    pipeline = read.pipeline();
    resources = scope.resources();
    table = scope.table();
    dictionaries = scope.dictionaries();
    snapshot = scope.snapshot();
    context = scope.context();
    fetchMemory = new FetchMemory(context);
    schema = scope.getSchema();
    cohorts = scope.cohorts();
    predicates = read.predicates();
    shards = scope.shards().stream().filter(shard -> predicates.canMatch(shard.buckets())).toList();
    filterContext = new FilterContext(table, dictionaries, context, resources.dictionaryMatches);
    // No other condition may raise an error for a deleted row.
    conditions =
        Stream.concat(
                hasDeletedRows()
                    ? Stream.of(Condition.createForLiveRows(filterContext, snapshot.getKeyState()))
                    : Stream.empty(),
                Comparisons.mergeBounds(predicates.residual()).stream()
                    .map(conjunct -> createCondition(conjunct, true)))
            .toList();
    splitLoader = new SplitLoader(this);
  }

  private boolean hasDeletedRows() {
    KeyState keyState = snapshot.getKeyState();
    return !keyState.deletionVectors().isEmpty()
        && shards.stream()
            .anyMatch(
                shard ->
                    !keyState
                        .selectVectors(snapshot.findFiles(shard.buckets(), predicates.times()))
                        .isEmpty());
  }

  private Condition createCondition(Expression predicate, boolean isInWhereClause) {
    return new Condition(filterContext, pipeline.scan().columns(), predicate, isInWhereClause);
  }

  @Override
  public boolean recordUse(BlockKey.Index index) {
    return !isLookup() && resources.usage.recordUse(table, index, context);
  }

  @Override
  public void suspendIndexing(BlockKey.Index index) {
    resources.usage.suspendIndexing(table, index);
  }

  public List<Condition> createConditions(Expression predicate) {
    return Comparisons.mergeBounds(Expressions.splitConjuncts(predicate)).stream()
        .map(conjunct -> createCondition(conjunct, false))
        .toList();
  }

  public List<Condition> getConditions() {
    return conditions;
  }

  public SplitLoader getSplitLoader() {
    return splitLoader;
  }

  public TimeRange getTimes() {
    return predicates.times();
  }

  /** Returns whether literals or a cohort restrict the bucket keys. */
  public boolean restrictsKeys() {
    return isLookup() || !cohorts.isEmpty();
  }

  public boolean isLookup() {
    return predicates.keys() != null;
  }

  /**
   * Returns whether evaluating the conditions would load a wide column of a whole shard for a few
   * keys.
   */
  public boolean isLookupOnWideColumns() {
    return isLookup()
        && !conditions.stream()
            .allMatch(
                condition ->
                    condition.isOnCodes()
                        || condition.getColumns().stream()
                            .allMatch(column -> column.type().isLongBacked()));
  }

  /**
   * Returns the WHERE clause for {@code shard}, of which only {@code keys} can match unless null.
   */
  ScanFilter createFilter(Shard shard, @Nullable ColumnVector keys) {
    return new ScanFilter(
        predicates.times(),
        keys,
        mapList(cohorts, cohort -> cohort.createFilter(shard, dictionaries.getKeyOrdinals(shard))),
        conditions,
        filterContext);
  }

  /** Returns the only keys of {@code shard} that can match, or null if any can. */
  @Nullable ColumnVector findKeys(Shard shard) {
    Set<@Nullable Object> keys = predicates.keys();
    return keys == null
        ? null
        : Vectors.createVector(
            schema.getColumn(schema.bucketFieldId()).type(),
            keys.stream()
                .filter(key -> shard.buckets().contains(ScanPredicates.computeBucket(key)))
                .toList());
  }

  /** Adds the cache hits so far to the query's counters. */
  void recordHits() {
    context.addCount(Counter.CACHE_HITS, hitCount);
    hitCount = 0;
  }

  /**
   * Counts a segment's rows as scanned; a lookup or a value index leaves only the rows that it
   * found.
   */
  public void recordRows(SegmentReader reader, Selection selection) {
    long rowCount = reader.getRuns().getRowCount();
    if (isLookup()) {
      rowCount =
          BitSet.valueOf(selection.getAnyRuns()).stream()
              .mapToLong(reader.getRuns()::getLength)
              .sum();
    } else {
      for (Condition condition : conditions) {
        rowCount = Math.min(rowCount, condition.countCandidateRows(reader));
      }
    }
    context.addCount(Counter.ROWS_SCANNED, rowCount);
  }

  @Override
  public DictionaryLease getDictionaries() {
    return dictionaries;
  }

  @Override
  public FilterContext getFilterContext() {
    return filterContext;
  }

  @Override
  public List<Column> getScanColumns() {
    return pipeline.scan().columns();
  }

  @Override
  public boolean isCostly() {
    return context.isCostly();
  }

  @Override
  public void checkCanceled() {
    context.checkCanceled();
  }

  @Override
  public void setFetchedSize(long pageBytes, long decodedBytes) {
    fetchMemory.setSize(pageBytes, decodedBytes);
  }

  @Override
  public void addBatchBytes(long bytes) {
    context.addBatchBytes(bytes);
  }

  @Override
  public CpuAccount getCpuAccount() {
    return context.getCpuAccount();
  }

  @Override
  public Runnable acquireLoadPermit() {
    return context.acquireSplitPermit();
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
  public void recordIndexBuild(long cpuNanos) {
    context.recordIndexBuild(cpuNanos);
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
}
