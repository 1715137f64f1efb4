package io.loglake.scan.streaming;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.vector.BatchStream;
import io.loglake.engine.operator.LazyStream;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.format.DataFileWriter;
import io.loglake.scan.task.ScanPipeline;
import io.loglake.scan.task.ScanScope;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Streams some columns of the rows that a pipeline selects in one shard, one bucket range at a
 * time.
 */
public final class BucketScan {
  /** The working memory for each row of a split that is held whole. */
  private static final int BYTES_PER_ROW = 200;

  /** Smaller splits fit the CPU cache better, but each decodes one page of every file again. */
  private static final long SPLIT_ROWS_PER_FILE = 12L * DataFileWriter.COMPACTED_PAGE_ROWS;

  private final PageScan scan;
  private final Shard shard;
  private final List<DataFile> files;

  /**
   * The output has {@code columns}, followed by the bucket key. The scan of {@code pipeline} must
   * have all of them.
   */
  public BucketScan(ScanScope scope, ScanPipeline pipeline, List<Column> columns, Shard shard) {
    this.shard = shard;
    List<Expression> outputs =
        Stream.concat(
                columns.stream(),
                Stream.of(scope.getSchema().getColumn(scope.getSchema().bucketFieldId())))
            .<Expression>map(
                column ->
                    new ColumnReference(pipeline.scan().columns().indexOf(column), column.type()))
            .toList();
    scan =
        new PageScan(
            scope.selectShard(shard),
            new ScanPipeline(pipeline.scan(), pipeline.conjuncts(), outputs));
    files =
        StreamingPath.startScan(scan)
            .flatMap(split -> split.listFiles(scope.snapshot()).stream())
            .distinct()
            .toList();
  }

  /**
   * Returns a prefix of {@code buckets} that is one bucket, or whose rows fit the operator's
   * memory.
   */
  public BucketRange findFirstSplit(BucketRange buckets) {
    double maxRowCount =
        (double)
            Math.min(
                files.size() * SPLIT_ROWS_PER_FILE,
                Math.min(
                    scan.scope.table().getSegmentRows(),
                    scan.scope.context().getOperatorMemoryShare() / BYTES_PER_ROW));
    BucketRange prefix = buckets;
    while (prefix.getBucketCount() > 1
        && createSplit(prefix).estimateBucketRows(files) > maxRowCount) {
      prefix = new BucketRange(prefix.start(), prefix.start() + prefix.getBucketCount() / 2);
    }
    return prefix;
  }

  public BatchStream openRows(BucketRange buckets) {
    return new LazyStream(
        scan.listSplits().stream()
            .map(split -> split.shard().buckets())
            .filter(buckets::overlaps)
            .map(
                sampled ->
                    new BucketRange(
                        Math.max(sampled.start(), buckets.start()),
                        Math.min(sampled.end(), buckets.end())))
            .<Supplier<BatchStream>>map(range -> () -> scan.openRows(createSplit(range)))
            .toList());
  }

  private PageSplit createSplit(BucketRange buckets) {
    return new PageSplit(new Shard(buckets, shard.stripeIndex(), shard.stripeCount()), scan.times);
  }
}
