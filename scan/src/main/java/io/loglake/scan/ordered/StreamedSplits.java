package io.loglake.scan.ordered;

import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.Vectors;
import io.loglake.engine.hash.GroupTable;
import io.loglake.engine.memory.MemoryAccount;
import io.loglake.scan.streaming.BucketScan;
import io.loglake.scan.task.ScanScope;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges the Parquet pages of a shard's files by key, without the cache. */
final class StreamedSplits implements SplitCursor {
  private final ScanScope scope;
  private final List<ScanInput> scans;
  private final List<BucketScan> readers;
  private final Shard shard;
  private final MemoryAccount keyMemory;

  /** By scan, the selected rows of the last split in which it was read. */
  private final long[] lastRowCounts;

  private BucketRange split;
  private int endBucket;
  private @Nullable GroupTable keys;

  StreamedSplits(ScanScope scope, List<ScanInput> scans, Shard shard) {
    this.scope = scope;
    this.scans = scans;
    this.shard = shard;
    readers =
        scans.stream()
            .map(scan -> new BucketScan(scope, scan.pipeline(), scan.columns(), shard))
            .toList();
    keyMemory = MemoryAccount.createForKernel(scope.context());
    split = shard.buckets();
    lastRowCounts = new long[scans.size()];
    endBucket = shard.buckets().start();
  }

  @Override
  public int advance() {
    BucketRange buckets = new BucketRange(endBucket, shard.buckets().end());
    for (BucketScan reader : readers) {
      buckets = reader.findFirstSplit(buckets);
    }
    split = buckets;
    endBucket = buckets.end();
    keys = null;
    keyMemory.releaseUsed();
    return endBucket;
  }

  @Override
  public long estimateRowCount(int scanIndex) {
    return lastRowCounts[scanIndex];
  }

  @Override
  public KeyedRows readRows(int scanIndex, @Nullable KeySet requiredKeys, MemoryAccount memory) {
    List<Column> columns = scans.get(scanIndex).columns();
    KeyedRowsBuilder builder = new KeyedRowsBuilder(columns, memory);
    lastRowCounts[scanIndex] = 0;
    try (BatchStream pages = readers.get(scanIndex).openRows(split)) {
      while (pages.readBatch() instanceof Batch page) {
        lastRowCounts[scanIndex] += page.rowCount();
        int[] keyIds =
            getKeys().insertRows(new Batch(List.of(page.columns().getLast()), page.rowCount()));
        Batch values =
            new Batch(List.copyOf(page.columns().subList(0, columns.size())), page.rowCount());
        builder.addRows(
            requiredKeys == null ? values : selectRows(values, keyIds, requiredKeys), keyIds);
      }
    }
    return builder.build();
  }

  /** Returns the rows of {@code requiredKeys}, and moves their {@code keyIds} to the start. */
  private static Batch selectRows(Batch batch, int[] keyIds, KeySet requiredKeys) {
    int[] positions = new int[batch.rowCount()];
    int count = 0;
    for (int row = 0; row < positions.length; row++) {
      positions[count] = row;
      keyIds[count] = keyIds[row];
      count += requiredKeys.countKey(keyIds[row]);
    }
    return batch.gather(positions, count);
  }

  private GroupTable getKeys() {
    if (keys == null) {
      DataType type = scope.getSchema().getColumn(scope.getSchema().bucketFieldId()).type();
      keys = new GroupTable(List.of(type), keyMemory);
      // The first group gets NULL_KEY_ID.
      var _ =
          keys.insertRows(
              new Batch(List.of(Vectors.createVector(type, Collections.singletonList(null))), 1));
    }
    return keys;
  }

  @Override
  public void close() {
    keys = null;
    keyMemory.close();
  }
}
