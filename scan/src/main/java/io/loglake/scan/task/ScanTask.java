package io.loglake.scan.task;

import com.google.common.collect.Lists;
import io.loglake.cache.segment.DictionaryLease;
import io.loglake.cache.segment.ReadContext;
import io.loglake.cache.segment.SegmentReader;
import io.loglake.cache.shard.ShardView;
import io.loglake.cache.shard.TableCache;
import io.loglake.cache.shard.UnpublishedSnapshot;
import io.loglake.cache.shard.ValueSegments;
import io.loglake.cache.source.UnreadableFileException;
import io.loglake.core.CpuAccount;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.function.PlannerChecks;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expressions;
import io.loglake.scan.filter.BlockName;
import io.loglake.scan.filter.Cohort;
import io.loglake.scan.filter.Comparisons;
import io.loglake.scan.filter.Condition;
import io.loglake.scan.filter.FilterContext;
import io.loglake.scan.filter.ScanFilter;
import io.loglake.scan.filter.Selection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows that one pipeline reads from some shards of a snapshot. Not thread-safe. */
public final class ScanTask implements ReadContext {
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
  private final List<Condition> searchableConditions;
  private final List<ShardView> views = new ArrayList<>();
  private final Set<DataFile> unreadableFiles = new HashSet<>();
  private final FetchMemory fetchMemory;
  private long hitCount;
  private @Nullable List<Column> readColumns;

  /** Columns whose use is recorded once a shard is read without a search of its files. */
  private List<Column> unrecordedColumns = List.of();

  ScanTask(ScanScope scope, ScanPipeline pipeline) {
    this.pipeline = pipeline;
    resources = scope.resources();
    table = scope.table();
    dictionaries = scope.dictionaries();
    snapshot = scope.snapshot();
    context = scope.context();
    fetchMemory = new FetchMemory(context);
    schema = scope.getSchema();
    cohorts = scope.cohorts();
    predicates = ScanPredicates.extract(schema, pipeline.scan().columns(), pipeline.getPredicate());
    shards = scope.shards().stream().filter(shard -> predicates.canMatch(shard.buckets())).toList();
    filterContext =
        new FilterContext(
            table,
            dictionaries,
            context,
            resources.dictionaryMatches,
            this::recordUse,
            name -> resources.usage.suspendIndexing(table, name));
    conditions =
        Comparisons.mergeBounds(predicates.residual()).stream()
            .map(conjunct -> createCondition(conjunct, true))
            .toList();
    searchableConditions =
        isLookup() ? List.of() : FileSearches.selectConditions(schema, conditions);
  }

  private Condition createCondition(Expression predicate, boolean isInWhereClause) {
    return new Condition(filterContext, pipeline.scan().columns(), predicate, isInWhereClause);
  }

  /** Returns whether recent scans have used {@code name} often enough to index it. */
  public boolean recordUse(BlockName name) {
    return !isLookup() && resources.usage.recordUse(table, name, context);
  }

  /** Notes that this task reads {@code columns}; columns in repeated use are prefetched. */
  public void recordColumnUse(List<Column> columns) {
    if (isCostly()) {
      return;
    }
    if (searchableConditions.isEmpty()) {
      table.recordUse(columns, context.getTaskIdentity());
    } else {
      unrecordedColumns = columns;
    }
  }

  public List<Condition> createConditions(Expression predicate) {
    return Comparisons.mergeBounds(Expressions.splitConjuncts(predicate)).stream()
        .map(conjunct -> createCondition(conjunct, false))
        .toList();
  }

  public List<Condition> getConditions() {
    return conditions;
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

  public ScanFilter createFilter(Shard shard) {
    return new ScanFilter(
        predicates.times(),
        findKeys(shard),
        cohorts.stream()
            .map(cohort -> cohort.createFilter(shard, dictionaries.getKeyOrdinals(shard)))
            .toList(),
        conditions,
        filterContext);
  }

  /** Returns the only keys of {@code shard} that can match, or null if any can. */
  private @Nullable ColumnVector findKeys(Shard shard) {
    Set<@Nullable Object> keys = predicates.keys();
    return keys == null
        ? null
        : Vectors.createVector(
            schema.getColumn(schema.bucketFieldId()).type(),
            keys.stream()
                .filter(key -> shard.buckets().contains(ScanPredicates.computeBucket(key)))
                .toList());
  }

  /** Returns the segments of {@code shard} that overlap the time range. */
  public ShardReader openShard(Shard shard, List<Column> expectedColumns) {
    context.checkCanceled();
    ShardView wholeView =
        unreadableFiles.isEmpty()
            ? table.getView(snapshot, shard)
            : table.createIsolatingView(snapshot, shard, unreadableFiles::contains);
    ShardView view = wholeView.omitOlderSets(predicates.times());
    views.add(view);
    List<SegmentReader> segments = new ArrayList<>();
    int scannedCount = 0;
    ValueSegments.Result matches = searchFiles(view, shard, expectedColumns);
    if (!isLookup() && matches.isEmpty()) {
      view.recordScan(predicates.times());
    }
    int prunedCount = view.countOmittedFiles() + matches.getPrunedFileCount();
    for (SegmentReader reader : openReaders(view, shard, matches, expectedColumns)) {
      if (reader.getTimeBounds().overlaps(predicates.times())) {
        segments.add(reader);
        scannedCount += reader.getFileCount();
      } else {
        prunedCount += reader.getFileCount();
      }
    }
    return new ShardReader(view, segments, scannedCount, prunedCount, matches);
  }

  private ValueSegments.Result searchFiles(
      ShardView view, Shard shard, List<Column> expectedColumns) {
    ValueSegments.Result matches =
        view.searchFiles(
            Lists.transform(
                searchableConditions,
                condition -> FileSearches.createRequest(schema, condition, expectedColumns)),
            predicates.times(),
            new ValueSegments.Scan(shard, this::listReadColumns, this));
    if (matches.isEmpty() && !unrecordedColumns.isEmpty()) {
      table.recordUse(unrecordedColumns, context.getTaskIdentity());
      unrecordedColumns = List.of();
    }
    return matches;
  }

  /** Returns the stored columns that the result depends on. */
  private List<Column> listReadColumns() {
    if (readColumns == null) {
      List<Column> columns = new ArrayList<>(FileSearches.listReferencedColumns(pipeline));
      if (restrictsKeys()) {
        columns.add(schema.getColumn(schema.bucketFieldId()));
      }
      readColumns = table.getDerivedColumns().listStoredColumns(columns);
    }
    return readColumns;
  }

  private List<SegmentReader> openReaders(
      ShardView view, Shard shard, ValueSegments.Result matches, List<Column> expectedColumns) {
    ColumnVector keys = findKeys(shard);
    if (keys == null) {
      return view.openMatchReaders(matches, expectedColumns, predicates.times(), this);
    }
    Stream<Column> filterColumns =
        conditions.stream()
            .filter(Condition::isOnCodes)
            .flatMap(condition -> condition.getColumns().stream());
    return view.openKeyReaders(
        keys,
        Stream.concat(expectedColumns.stream(), filterColumns).distinct().toList(),
        predicates.times(),
        this);
  }

  /** Adds the files of {@code shard} and the cache hits so far to the query's counters. */
  public void recordFiles(ShardReader shard) {
    context.addCount(Counter.FILES_SCANNED, shard.scannedFileCount);
    context.addCount(Counter.FILES_PRUNED, shard.prunedFileCount);
    if (!shard.matches.isEmpty()) {
      context.addCount(Counter.PATH_FILE_SEARCH, 1);
      context.addCount(Counter.PAGES_PRUNED, shard.matches.getPrunedPages().pageCount());
      context.addCount(Counter.BYTES_PRUNED, shard.matches.getPrunedPages().sizeBytes());
    }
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

  /**
   * Runs {@code kernel} and counts {@code path}, or returns null and counts why the kernel
   * declined. Kernels evaluate predicates in their own order, so after a data error the engine
   * decides whether the query fails. The engine can also work in less memory.
   */
  public <T> @Nullable T tryRunKernel(Counter path, Supplier<T> kernel) {
    Counter reason = null;
    while (reason == null) {
      try {
        T result = kernel.get();
        context.addCount(path, 1);
        return result;
      } catch (KernelDeclinedException declined) {
        reason = declined.getReason();
      } catch (LogLakeException failure) {
        reason = findDeclineReason(failure);
        if (reason == null && !recoverFrom(failure)) {
          throw failure;
        }
      } catch (ArithmeticException _) {
        reason = Counter.DECLINED_OVERFLOW;
      }
    }
    context.addCount(reason, 1);
    return null;
  }

  /** Returns why the engine may avoid a kernel's {@code failure}, or null if it cannot. */
  public static @Nullable Counter findDeclineReason(LogLakeException failure) {
    ErrorCode code = failure.getErrorCode();
    if (code == ErrorCode.OUT_OF_MEMORY || code == ErrorCode.PROGRAM_LIMIT_EXCEEDED) {
      return Counter.DECLINED_MEMORY;
    }
    return PlannerChecks.isEvaluationError(code) ? Counter.DECLINED_DATA_ERROR : null;
  }

  /**
   * Returns whether {@code failure} is that of a file that was not yet known to be unreadable. A
   * further attempt may not need that file: compaction may have replaced it, or only other files of
   * its segment may match.
   */
  public boolean recoverFrom(LogLakeException failure) {
    boolean hasNewFile = false;
    if (failure instanceof UnreadableFileException unreadable
        && !(snapshot instanceof UnpublishedSnapshot)) {
      for (ShardView view : views) {
        List<DataFile> failedFiles =
            view.listFiles(file -> file.path().equals(unreadable.getPath()));
        hasNewFile |= unreadableFiles.addAll(failedFiles);
        if (view.hasReplacedFiles() && !failedFiles.isEmpty()) {
          await(view.stopUsingReplacedFiles(snapshot));
        }
      }
    }
    views.clear();
    return hasNewFile;
  }

  @Override
  public DictionaryLease getDictionaries() {
    return dictionaries;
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
    return context.acquireSlicePermit();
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

  /** The open segments of one shard, newest first. */
  public record ShardReader(
      ShardView view,
      List<SegmentReader> segments,
      int scannedFileCount,
      int prunedFileCount,
      ValueSegments.Result matches)
      implements AutoCloseable {
    @Override
    public void close() {
      segments.forEach(SegmentReader::close);
    }
  }
}
