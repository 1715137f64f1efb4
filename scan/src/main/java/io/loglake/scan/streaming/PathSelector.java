package io.loglake.scan.streaming;

import static io.loglake.core.ShortLists.sumLongs;

import io.loglake.cache.block.BlockCache;
import io.loglake.cache.block.BlockKey;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.shard.FileSet;
import io.loglake.cache.shard.TableCache;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.type.TypeKind;
import io.loglake.engine.aggregate.AggregateRegistry;
import io.loglake.engine.plan.AggregateCall;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import io.loglake.format.DataFileReader;
import io.loglake.format.ValueSearch;
import io.loglake.scan.filter.Comparisons;
import io.loglake.scan.task.FileSearches;
import io.loglake.scan.task.ScanPipeline;
import io.loglake.scan.task.ScanScope;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides once for each scan of a plan whether it bypasses the cache, because a shard is too large
 * for it. Not thread-safe.
 */
public final class PathSelector {
  /** A smaller shard displaces few blocks. */
  private static final int MIN_STREAMED_BYTES = 4 << 20;

  /** A kernel may pin the blocks of a whole shard, which must leave memory for other scans. */
  private static final double MAX_PINNED_SHARE = 0.5;

  /** The bytes a row of a column that is not wide. */
  private static final int MAX_VALUE_BYTES = 16;

  private final StreamingPolicy policy;
  private final IdentityHashMap<PlanNode, Boolean> isStreamedByLeaf = new IdentityHashMap<>(2);

  public PathSelector(StreamingPolicy policy) {
    this.policy = policy;
  }

  /** Returns null unless the leftmost leaf of {@code node} is a scan that bypasses the cache. */
  public @Nullable StreamingPath trySelectStreaming(ScanScope scope, PlanNode node) {
    PlanNode leaf = findLeaf(node);
    if (policy == StreamingPolicy.AUTO
        && !isStreamedByLeaf.containsKey(leaf)
        && fitsCache(scope, leaf)) {
      isStreamedByLeaf.put(leaf, false);
    }
    return isStreamedByLeaf.getOrDefault(leaf, true)
            && tryCreateScan(scope, node) instanceof PageScan scan
            && isStreamedByLeaf.computeIfAbsent(leaf, _ -> shouldStream(scan))
        ? new StreamingPath(node, scan)
        : null;
  }

  /** As {@link #trySelectStreaming}, whatever the cost. */
  public @Nullable StreamingPath tryForceStreaming(ScanScope scope, PlanNode node) {
    PageScan scan = tryCreateScan(scope, node);
    if (scan == null || scan.isLookup) {
      return null;
    }
    isStreamedByLeaf.put(findLeaf(node), true);
    return new StreamingPath(node, scan);
  }

  /** Returns whether the node's rows of all times would fit easily. Reads no files or segments. */
  private static boolean fitsCache(ScanScope scope, PlanNode leaf) {
    BlockCache blocks = scope.table().getBlocks();
    double tableShare =
        (double)
                Math.max(countBuckets(scope.shards()), countBuckets(scope.table().getOwnedShards()))
            / Buckets.BUCKET_COUNT;
    return leaf instanceof PlanNode.TableScan scan
        && tableShare * scope.snapshot().getRowCount() * Long.BYTES * scan.columns().size()
            < blocks.getScanCapacityBytes();
  }

  private static int countBuckets(Collection<Shard> shards) {
    int bucketCount = 0;
    for (Shard shard : shards) {
      bucketCount += shard.buckets().getBucketCount();
    }
    return bucketCount;
  }

  private static PlanNode findLeaf(PlanNode node) {
    List<PlanNode> children = node.getChildren();
    return children.isEmpty() ? node : findLeaf(children.getFirst());
  }

  private @Nullable PageScan tryCreateScan(ScanScope scope, PlanNode node) {
    if (policy == StreamingPolicy.NEVER || !scope.cohorts().isEmpty()) {
      return null;
    }
    PlanNode consumer = null;
    PlanNode input = node;
    ScanPipeline pipeline = scope.tryMatchPipeline(input);
    while (pipeline == null && !input.getChildren().isEmpty()) {
      consumer = input;
      input = input.getChildren().getFirst();
      pipeline = scope.tryMatchPipeline(input);
    }
    // The search for the newest rows reads few segments. If it declines, the scan is offered next.
    return pipeline == null || (node instanceof PlanNode.Sort sort && sort.input().equals(input))
        ? null
        : new PageScan(
            scope,
            consumer instanceof PlanNode.Aggregate aggregate
                ? omitUnusedOutputs(pipeline, aggregate)
                : pipeline);
  }

  private static ScanPipeline omitUnusedOutputs(
      ScanPipeline pipeline, PlanNode.Aggregate aggregate) {
    Set<Integer> usedIndexes = new HashSet<>(aggregate.groupColumns());
    for (AggregateCall call : aggregate.calls()) {
      usedIndexes.addAll(AggregateRegistry.listInputColumns(call));
      usedIndexes.add(call.filterColumn());
    }
    List<Expression> outputs = new ArrayList<>(pipeline.outputs());
    for (int index = 0; index < outputs.size(); index++) {
      if (!usedIndexes.contains(index)
          && outputs.get(index) instanceof Expression.ColumnReference) {
        outputs.set(index, new Expression.Literal(null, outputs.get(index).type()));
      }
    }
    return new ScanPipeline(pipeline.scan(), pipeline.conjuncts(), outputs);
  }

  private boolean shouldStream(PageScan scan) {
    return !scan.isLookup
        && !scan.needsCachedRows()
        && (policy == StreamingPolicy.ALWAYS || (exceedsCache(scan) && !hasFileIndex(scan)));
  }

  private static boolean exceedsCache(PageScan scan) {
    TableCache table = scan.scope.table();
    // The cached inputs of a compaction may be the only reachable copy of their rows.
    return scan.scope.shards().stream().anyMatch(shard -> exceedsCache(scan, shard))
        && scan.scope.shards().stream()
            .noneMatch(shard -> table.getShard(shard).isCompactedLoadFailing());
  }

  /**
   * Returns whether the blocks of {@code shard} are not in memory, and would take the memory of
   * other scans or of the last day. Both paths read wide columns and whole maps from pages.
   */
  private static boolean exceedsCache(PageScan scan, Shard shard) {
    TableCache table = scan.scope.table();
    BlockCache blocks = table.getBlocks();
    List<FileSet> sets =
        table.getView(scan.scope.snapshot(), shard).getFileSetsSince(scan.times.minMillis());
    // Nearly every scan ends here, without a lookup of each block.
    if (sumLongs(sets, FileSet::getEstimatedRowCount) * MAX_VALUE_BYTES * scan.columns.size()
        < MAX_PINNED_SHARE
            * Math.min(blocks.getResidentLimitBytes(), blocks.getMemoryCapacityBytes())) {
      return false;
    }
    List<Column> columns = scan.listReadColumns();
    long totalBytes = 0;
    long oldBytes = 0;
    boolean isInMemory = true;
    for (FileSet set : sets) {
      for (Segment segment : set.getSegments()) {
        if (!segment.getTimes().overlaps(scan.times)) {
          continue;
        }
        long sizeBytes = segment.estimateSizeBytes(BlockKey.Structure.RUNS);
        for (Column column : columns) {
          BlockKey key = segment.getBlockKey(column);
          if (!key.isWide() && column.type().kind() != TypeKind.MAP) {
            sizeBytes += segment.estimateSizeBytes(key);
            isInMemory &= segment.getBlocks().isInMemory(key);
          }
        }
        totalBytes += sizeBytes;
        oldBytes += segment.isRecent() ? 0 : sizeBytes;
      }
    }
    return !isInMemory
        && (totalBytes > MAX_PINNED_SHARE * blocks.getResidentLimitBytes()
            || oldBytes > computeMaxOldBytes(blocks));
  }

  /** Reloading the least valuable recent blocks costs less than streaming a shard of this size. */
  private static double computeMaxOldBytes(BlockCache blocks) {
    return Math.max(
        Math.max(MIN_STREAMED_BYTES, blocks.getScanCapacityBytes()),
        MAX_PINNED_SHARE * blocks.getMemoryCapacityBytes());
  }

  /** The cached path reads only the rows that a secondary index finds for an equality. */
  private static boolean hasFileIndex(PageScan scan) {
    List<ValueSearch> searches = new ArrayList<>();
    for (int index = 0; index < scan.columns.size(); index++) {
      for (Expression conjunct : scan.conjuncts) {
        Set<@Nullable Object> values = Comparisons.extractValues(conjunct, index);
        if (values != null && FileSearches.isSearchable(scan.columns.get(index), values)) {
          searches.add(new ValueSearch(scan.columns.get(index), values));
        }
      }
    }
    ScanScope scope = scan.scope;
    return !searches.isEmpty()
        && scope.shards().stream()
            .flatMap(shard -> scope.snapshot().findFiles(shard.buckets(), scan.times).stream())
            .max(Comparator.comparingLong(DataFile::rowCount))
            .map(file -> scope.context().await(scope.table().getReaders().openReader(file)))
            .map(DataFileReader::getSecondaryIndexes)
            .filter(indexes -> searches.stream().anyMatch(search -> search.isSupported(indexes)))
            .isPresent();
  }
}
