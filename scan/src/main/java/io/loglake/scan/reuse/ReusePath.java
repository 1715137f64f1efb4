package io.loglake.scan.reuse;

import com.google.common.collect.Sets;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.shard.FileSet;
import io.loglake.cache.shard.ShardView;
import io.loglake.cache.shard.ViewSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.plan.PlanNode;
import io.loglake.engine.plan.PlanSource;
import io.loglake.scan.filter.BlockName;
import io.loglake.scan.filter.KernelDeclinedException;
import io.loglake.scan.task.FileSearches;
import io.loglake.scan.task.ScanPipeline;
import io.loglake.scan.task.ScanPredicates;
import io.loglake.scan.task.ScanScope;
import io.loglake.scan.task.TableRead;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides once for each aggregate of a plan whether it reuses partial results. Not thread-safe. */
public final class ReusePath {
  /** Scanning a smaller set costs little more than reading a stored result. */
  private static final int MIN_SET_ROWS = 16_384;

  /** Cached kernels scan this many rows in about the time that a merge takes to set up. */
  private static final int MIN_CACHED_ROWS_PER_SHARD = 500_000;

  /**
   * A byte of a partial result takes a few nanoseconds to merge, and an uncached row over ten to
   * scan.
   */
  private static final double MAX_BYTES_PER_UNCACHED_ROW = 1;

  private static final double MAX_BYTES_PER_CACHED_ROW = 1.0 / 64;

  /** A range counts as uncached if this share of its rows lacks a block. */
  private static final double MIN_UNCACHED_SHARE = 0.25;

  private final ReusePolicy policy;
  private final BiFunction<TableSnapshot, Shard, PlanSource> sourceFactory;
  private final Set<PlanNode> declinedScans = Sets.newIdentityHashSet();

  /** {@code sourceFactory} returns a source that reuses nothing. */
  public ReusePath(ReusePolicy policy, BiFunction<TableSnapshot, Shard, PlanSource> sourceFactory) {
    this.policy = policy;
    this.sourceFactory = sourceFactory;
  }

  /** Returns null unless {@code node} is a chain of single-input operators that reuses results. */
  public @Nullable BatchStream tryOpen(ScanScope scope, PlanNode node) {
    PlanNode.Aggregate aggregate = null;
    PlanNode leaf = node;
    while (policy != ReusePolicy.NEVER && leaf.getChildren().size() == 1) {
      aggregate = leaf instanceof PlanNode.Aggregate lower ? lower : aggregate;
      leaf = leaf.getChildren().getFirst();
    }
    if (aggregate == null || declinedScans.contains(leaf)) {
      return null;
    }
    BatchStream rows =
        scope.tryMatchPipeline(aggregate.input()) instanceof ScanPipeline pipeline
            ? tryComputeRows(scope, new ReusableAggregate(aggregate, pipeline, scope.getSchema()))
            : null;
    if (rows == null) {
      declinedScans.add(leaf);
      return null;
    }
    return scope.executeOver(replaceWithInput(node, aggregate), rows);
  }

  private static PlanNode replaceWithInput(PlanNode node, PlanNode replaced) {
    return node.equals(replaced)
        ? new PlanNode.Input(0, replaced.getOutputTypes())
        : node.withChildren(List.of(replaceWithInput(node.getChildren().getFirst(), replaced)));
  }

  private @Nullable BatchStream tryComputeRows(ScanScope scope, ReusableAggregate aggregate) {
    ScanPredicates predicates = aggregate.pipeline().extractPredicates(scope.getSchema());
    TimeRange times = predicates.times();
    boolean isForced = policy == ReusePolicy.ALWAYS;
    // Kernels scan the protected last day faster than the engine merges its keys or events.
    boolean needsUncachedRows = !isForced && aggregate.hasLargeState();
    if (predicates.keys() != null
        || (needsUncachedRows && scope.table().isRecent(times.minMillis()))) {
      return null;
    }
    BlockName name = aggregate.createName();
    if (!isForced && !scope.resources().usage.recordUse(scope.table(), name, scope.context())) {
      return null;
    }
    Predicate<FileSet> isCandidate =
        set ->
            isForced
                || (!set.isFresh()
                    && set.getEstimatedRowCount() >= MIN_SET_ROWS
                    && !(needsUncachedRows && scope.table().isRecent(set.getMaxTimeMillis())));
    // A stored result has all rows of its files.
    Predicate<FileSet> isUnchanged =
        set -> scope.snapshot().getKeyState().selectVectors(set.getFiles()).isEmpty();
    List<ShardParts> shards =
        scope.shards().stream()
            .map(
                shard ->
                    ShardParts.divideView(
                        shard,
                        scope.table().getView(scope.snapshot(), shard),
                        times,
                        isCandidate.and(isUnchanged)))
            .toList();
    double maxBytesPerRow =
        isForced ? Double.MAX_VALUE : computeSizeLimit(scope, aggregate, shards);
    if (maxBytesPerRow == 0) {
      return null;
    }
    return aggregate
        .trySplit()
        .map(
            split ->
                new PartialMerge(
                    split,
                    name,
                    maxBytesPerRow,
                    (shard, sets) -> createSource(scope, shard, sets),
                    scope.createStreamingTask(
                        TableRead.of(
                            new ScanPipeline(aggregate.pipeline().scan(), List.of(), List.of()),
                            scope.getSchema())),
                    scope.context()))
        .map(merge -> tryMerge(scope, merge, shards))
        .orElse(null);
  }

  /** Returns the bytes per row up to which partial results pay off, or 0 if none would. */
  private static double computeSizeLimit(
      ScanScope scope, ReusableAggregate aggregate, List<ShardParts> shards) {
    List<Column> columns = FileSearches.listReferencedColumns(aggregate.pipeline());
    long reusedRowCount = 0;
    long uncachedRowCount = 0;
    long scannedRowCount = 0;
    for (ShardParts parts : shards) {
      for (FileSet set : parts.reusedSets()) {
        Segment segment = set.getSegments().getFirst();
        reusedRowCount += set.getEstimatedRowCount();
        if (!columns.stream().map(segment::getBlockKey).allMatch(segment.getBlocks()::contains)) {
          uncachedRowCount += set.getEstimatedRowCount();
        }
      }
      scannedRowCount +=
          parts.scannedSets().stream().mapToLong(FileSet::getEstimatedRowCount).sum();
    }
    if (uncachedRowCount > MIN_UNCACHED_SHARE * (reusedRowCount + scannedRowCount)) {
      return MAX_BYTES_PER_UNCACHED_ROW;
    }
    return !aggregate.hasLargeState()
            && reusedRowCount
                >= Math.max(scannedRowCount, (long) MIN_CACHED_ROWS_PER_SHARD * shards.size())
        ? MAX_BYTES_PER_CACHED_ROW
        : 0;
  }

  private PlanSource createSource(ScanScope scope, Shard shard, List<FileSet> sets) {
    ShardView view = new ShardView(scope.table().getShard(shard), sets, false);
    return sourceFactory.apply(
        new ViewSnapshot(scope.snapshot().getDefinition(), scope.snapshot().getKeyState(), view),
        shard);
  }

  /**
   * Returns null after a failure that a plain scan may avoid, because it can spill, read other
   * files or skip a row. The aggregate's next uses then reuse nothing.
   */
  private static @Nullable BatchStream tryMerge(
      ScanScope scope, PartialMerge merge, List<ShardParts> shards) {
    try {
      BatchStream rows = merge.computeRows(shards);
      scope.context().addCount(Counter.PATH_REUSED, 1);
      return rows;
    } catch (KernelDeclinedException | LogLakeException failure) {
      scope.context().checkCanceled();
      if (failure instanceof LogLakeException cause
          && cause.getErrorCode() == ErrorCode.INTERNAL_ERROR) {
        throw cause;
      }
      scope.resources().usage.suspendIndexing(scope.table(), merge.name());
      return null;
    }
  }
}
