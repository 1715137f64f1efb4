package io.loglake.scan.streaming;

import io.loglake.cache.source.FileReaders;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.AggregateSplit;
import io.loglake.engine.AggregateSplitter;
import io.loglake.engine.Engine;
import io.loglake.engine.aggregate.AggregateStep;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.operator.IntervalAggregation;
import io.loglake.engine.operator.LazyStream;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.PlanNode;
import io.loglake.format.DataFileWriter;
import io.loglake.scan.task.ScanPipeline;
import io.loglake.scan.task.ScanScope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opens the nodes of a plan whose scan bypasses the cache. */
public final class StreamingPath {

  /** The state of an aggregate for each row, if few rows share a group. */
  private static final int STATE_BYTES_PER_ROW = 100;

  /** The state for each row of a typical funnel. An aggregate that needs more runs in passes. */
  private static final int TYPICAL_STATE_BYTES_PER_ROW = 25;

  /** Smaller splits fit the CPU cache better, but each decodes one page of every file again. */
  private static final long SPLIT_ROWS_PER_FILE = 16L * DataFileWriter.COMPACTED_PAGE_ROWS;

  private final ScanScope scope;
  private final PlanNode node;
  private final PageScan scan;

  StreamingPath(PlanNode node, PageScan scan) {
    this.node = node;
    this.scan = scan;
    scope = scan.scope;
  }

  /** Returns null if the engine must compute the node from its input. */
  public @Nullable BatchStream tryOpen() {
    if (scope.tryMatchPipeline(node) != null) {
      return new LazyStream(deferStreams(startScan(scan), scan::openRows));
    }
    return node instanceof PlanNode.Aggregate aggregate
            && scope.tryMatchPipeline(aggregate.input()) != null
        ? tryOpenAggregate(aggregate)
        : null;
  }

  /** Returns whether a file of the scan was lately unreachable, and the cache may have its rows. */
  public boolean needsCachedRows() {
    return scan.needsCachedRows();
  }

  /** Returns null unless the state of {@code aggregate} grows with the number of keys. */
  private @Nullable BatchStream tryOpenAggregate(PlanNode.Aggregate aggregate) {
    Set<Integer> keyColumns = scan.findOutputs(PageScan.KEY_INDEX);
    if (!Collections.disjoint(aggregate.groupColumns(), keyColumns)) {
      return openBucketRanges(split -> aggregateByKey(aggregate, split));
    }
    List<AggregateCall> distinctCalls =
        aggregate.calls().stream().filter(AggregateCall::distinct).toList();
    if (distinctCalls.isEmpty()
        || distinctCalls.stream()
            .anyMatch(call -> Collections.disjoint(call.arguments(), keyColumns))
        || aggregate.calls().stream()
            .anyMatch(call -> AggregateStep.parseStep(call.function()) != AggregateStep.COMPLETE)) {
      return null;
    }
    return AggregateSplitter.split(aggregate, keyColumns)
        .map(this::combineBucketRanges)
        .orElse(null);
  }

  private BatchStream combineBucketRanges(AggregateSplit steps) {
    PlanNode partial = steps.getPartial();
    return scope.executeOver(
        steps.createFinish(steps.createCombine(new PlanNode.Input(0, partial.getOutputTypes()))),
        openBucketRanges(split -> executePlan(partial, split)));
  }

  /** Counts the scan and its files, and returns its splits. */
  static Stream<PageSplit> startScan(PageScan scan) {
    ScanScope scope = scan.scope;
    scope.context().addCount(Counter.PATH_STREAMED, 1);
    List<PageSplit> splits = scan.listSplits();
    for (PageSplit split : splits) {
      int fileCount = split.listFiles(scope.snapshot()).size();
      scope.context().addCount(Counter.FILES_SCANNED, fileCount);
      scope
          .context()
          .addCount(
              Counter.FILES_PRUNED,
              scope.snapshot().findFiles(split.shard().buckets(), TimeRange.ALL).size()
                  - fileCount);
    }
    return splits.stream();
  }

  private int getMaxSplitRows(int bytesPerRow) {
    return Math.clamp(
        scope.context().getOperatorMemoryShare() / bytesPerRow, 1, scope.table().getSegmentRows());
  }

  private BatchStream openBucketRanges(Function<PageSplit, BatchStream> opener) {
    return new LazyStream(
        deferStreams(
            startScan(scan).flatMap(this::splitByBucket),
            split -> new ThrottledStream(scope, opener.apply(split))));
  }

  private Stream<PageSplit> splitByBucket(PageSplit split) {
    List<DataFile> files = split.listFiles(scope.snapshot());
    return split.splitByBucket(
        files,
        Math.min(getMaxSplitRows(TYPICAL_STATE_BYTES_PER_ROW), files.size() * SPLIT_ROWS_PER_FILE),
        getMaxSplitRows(STATE_BYTES_PER_ROW));
  }

  /** No group spans two bucket ranges, so the results of a split are final. */
  private BatchStream aggregateByKey(PlanNode.Aggregate aggregate, PageSplit split) {
    List<DataFile> files = split.listFiles(scope.snapshot());
    if (split.shard().buckets().getBucketCount() > 1
        || split.estimateBucketRows(files) <= getMaxSplitRows(STATE_BYTES_PER_ROW)
        || aggregate.calls().stream()
            .noneMatch(call -> call.function().equals(AggregateCall.FUNNEL_FUNCTION))) {
      return executePlan(aggregate, split);
    }
    List<TimeRange> pageTimes = new ArrayList<>();
    for (DataFile file : files) {
      pageTimes.addAll(
          scope
              .context()
              .await(
                  scope
                      .table()
                      .getReaders()
                      .openReader(file)
                      .thenCompose(
                          reader ->
                              reader.findPageTimes(
                                  split.shard().buckets(), FileReaders.INDEX_PRIORITY))));
    }
    List<PageSplit> intervals =
        split.splitByTime(
            pageTimes,
            Math.ceilDiv(getMaxSplitRows(STATE_BYTES_PER_ROW), DataFileWriter.COMPACTED_PAGE_ROWS));
    return new IntervalAggregation(
        aggregate,
        scan.findOutputs(PageScan.TIME_INDEX),
        deferStreams(intervals.stream(), scan::openRows),
        scope.context());
  }

  /**
   * Runs {@code plan} on the rows of {@code split}, which the engine may read in several passes.
   */
  private BatchStream executePlan(PlanNode plan, PageSplit split) {
    return Engine.execute(
        plan,
        input ->
            scope.tryMatchPipeline(input) instanceof ScanPipeline pipeline
                ? new PageScan(scope, pipeline).openRows(split)
                : null,
        scope.context());
  }

  private static List<Supplier<BatchStream>> deferStreams(
      Stream<PageSplit> splits, Function<PageSplit, BatchStream> opener) {
    return splits.<Supplier<BatchStream>>map(split -> () -> opener.apply(split)).toList();
  }
}
