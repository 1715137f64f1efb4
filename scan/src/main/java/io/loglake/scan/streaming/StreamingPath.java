package io.loglake.scan.streaming;

import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.operator.LazyStream;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.task.ScanPipeline;
import io.loglake.scan.task.ScanPredicates;
import io.loglake.scan.task.ScanScope;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opens the nodes of a plan whose scan bypasses the cache. */
public final class StreamingPath {

  /** The state of an aggregate for each row, if few rows share a group. */
  private static final int STATE_BYTES_PER_ROW = 100;

  private final ScanScope scope;
  private final PlanNode node;
  private final ScanPipeline pipeline;
  private final PageScan scan;

  private StreamingPath(PlanNode node, ScanPipeline pipeline, PageScan scan) {
    this.node = node;
    this.pipeline = pipeline;
    this.scan = scan;
    scope = scan.scope;
  }

  /** Returns null unless {@code node} is aggregates, filters and projections over such a scan. */
  public static @Nullable StreamingPath tryMatch(
      ScanScope scope, PlanNode node, StreamingPolicy policy) {
    PlanNode input = node;
    ScanPipeline pipeline = scope.tryMatchPipeline(input);
    while (pipeline == null
        && (input instanceof PlanNode.Aggregate
            || input instanceof PlanNode.Project
            || input instanceof PlanNode.Filter)) {
      input = input.getChildren().getFirst();
      pipeline = scope.tryMatchPipeline(input);
    }
    if (pipeline == null || !scope.cohorts().isEmpty()) {
      return null;
    }
    ScanPredicates predicates =
        ScanPredicates.extract(
            scope.getSchema(), pipeline.scan().columns(), pipeline.getPredicate());
    if (predicates.keys() != null) {
      return null;
    }
    PageScan scan = new PageScan(scope, pipeline, predicates);
    return policy.shouldStream(scan) ? new StreamingPath(node, pipeline, scan) : null;
  }

  /** Returns null if the engine must compute the node from its input. */
  public @Nullable BatchStream tryOpen() {
    if (scope.tryMatchPipeline(node) != null) {
      return concatenateSlices(startScan(), scan::openRows);
    }
    if (node instanceof PlanNode.Aggregate aggregate
        && scope.tryMatchPipeline(aggregate.input()) != null
        && aggregate.groupColumns().stream().anyMatch(this::isBucketKey)) {
      return concatenateSlices(
          startScan().flatMap(this::splitByBucket), slice -> aggregateSlice(aggregate, slice));
    }
    return null;
  }

  private boolean isBucketKey(int outputIndex) {
    return pipeline.isColumn(
        pipeline.outputs().get(outputIndex), scope.getSchema().bucketFieldId());
  }

  /** Counts the scan and its files, and returns one slice for each shard. */
  private Stream<ShardSlice> startScan() {
    scope.context().addCount(Counter.PATH_STREAMED, 1);
    List<ShardSlice> slices =
        scope.shards().stream().map(shard -> new ShardSlice(shard, scan.times)).toList();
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

  private long getMaxSliceRows() {
    return Math.clamp(
        scope.context().getOperatorMemoryShare() / STATE_BYTES_PER_ROW,
        1,
        scope.table().getSegmentRows());
  }

  private Stream<ShardSlice> splitByBucket(ShardSlice slice) {
    return slice.splitByBucket(slice.listFiles(scope.snapshot()), getMaxSliceRows());
  }

  /** No group spans two bucket ranges, so the results of a slice are final. */
  private BatchStream aggregateSlice(PlanNode.Aggregate aggregate, ShardSlice slice) {
    return scope.executeOver(
        aggregate.withChildren(List.of(new PlanNode.Input(0, aggregate.input().getOutputTypes()))),
        scan.openRows(slice));
  }

  private static BatchStream concatenateSlices(
      Stream<ShardSlice> slices, Function<ShardSlice, BatchStream> opener) {
    return new LazyStream(
        slices.<Supplier<BatchStream>>map(slice -> () -> opener.apply(slice)).toList());
  }
}
