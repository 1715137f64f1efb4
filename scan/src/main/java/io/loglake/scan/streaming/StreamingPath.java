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

  /** Smaller slices fit the CPU cache better, but each decodes one page of every file again. */
  private static final long SLICE_ROWS_PER_FILE = 16L * DataFileWriter.COMPACTED_PAGE_ROWS;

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
      return openBucketRanges(slice -> aggregateByKey(aggregate, slice));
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

  private BatchStream combineBucketRanges(AggregateSplit split) {
    PlanNode partial = split.getPartial();
    return scope.executeOver(
        split.createFinish(split.createCombine(new PlanNode.Input(0, partial.getOutputTypes()))),
        openBucketRanges(slice -> executePlan(partial, slice)));
  }

  /** Counts the scan and its files, and returns its slices. */
  static Stream<ShardSlice> startScan(PageScan scan) {
    ScanScope scope = scan.scope;
    scope.context().addCount(Counter.PATH_STREAMED, 1);
    List<ShardSlice> slices = scan.listSlices();
    for (ShardSlice slice : slices) {
      int fileCount = slice.listFiles(scope.snapshot()).size();
      scope.context().addCount(Counter.FILES_SCANNED, fileCount);
      scope
          .context()
          .addCount(
              Counter.FILES_PRUNED,
              scope.snapshot().findFiles(slice.shard().buckets(), TimeRange.ALL).size()
                  - fileCount);
    }
    return slices.stream();
  }

  private int getMaxSliceRows(int bytesPerRow) {
    return Math.clamp(
        scope.context().getOperatorMemoryShare() / bytesPerRow, 1, scope.table().getSegmentRows());
  }

  private BatchStream openBucketRanges(Function<ShardSlice, BatchStream> opener) {
    return new LazyStream(
        deferStreams(
            startScan(scan).flatMap(this::splitByBucket),
            slice -> new ThrottledStream(scope, opener.apply(slice))));
  }

  private Stream<ShardSlice> splitByBucket(ShardSlice slice) {
    List<DataFile> files = slice.listFiles(scope.snapshot());
    return slice.splitByBucket(
        files,
        Math.min(getMaxSliceRows(TYPICAL_STATE_BYTES_PER_ROW), files.size() * SLICE_ROWS_PER_FILE),
        getMaxSliceRows(STATE_BYTES_PER_ROW));
  }

  /** No group spans two bucket ranges, so the results of a slice are final. */
  private BatchStream aggregateByKey(PlanNode.Aggregate aggregate, ShardSlice slice) {
    List<DataFile> files = slice.listFiles(scope.snapshot());
    if (slice.shard().buckets().getBucketCount() > 1
        || slice.estimateBucketRows(files) <= getMaxSliceRows(STATE_BYTES_PER_ROW)
        || aggregate.calls().stream()
            .noneMatch(call -> call.function().equals(AggregateCall.FUNNEL_FUNCTION))) {
      return executePlan(aggregate, slice);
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
                                  slice.shard().buckets(), FileReaders.INDEX_PRIORITY))));
    }
    List<ShardSlice> intervals =
        slice.splitByTime(
            pageTimes,
            Math.ceilDiv(getMaxSliceRows(STATE_BYTES_PER_ROW), DataFileWriter.COMPACTED_PAGE_ROWS));
    return new IntervalAggregation(
        aggregate,
        scan.findOutputs(PageScan.TIME_INDEX),
        deferStreams(intervals.stream(), scan::openRows),
        scope.context());
  }

  /**
   * Runs {@code plan} on the rows of {@code slice}, which the engine may read in several passes.
   */
  private BatchStream executePlan(PlanNode plan, ShardSlice slice) {
    return Engine.execute(
        plan,
        input ->
            scope.tryMatchPipeline(input) instanceof ScanPipeline pipeline
                ? new PageScan(scope, pipeline).openRows(slice)
                : null,
        scope.context());
  }

  private static List<Supplier<BatchStream>> deferStreams(
      Stream<ShardSlice> slices, Function<ShardSlice, BatchStream> opener) {
    return slices.<Supplier<BatchStream>>map(slice -> () -> opener.apply(slice)).toList();
  }
}
