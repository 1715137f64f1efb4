package io.loglake.cache.stored;

import io.loglake.cache.order.ClusterDetector;
import io.loglake.cache.order.RowHashes;
import io.loglake.cache.order.RowOrder;
import io.loglake.cache.order.SortedBatches;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.ColumnVector;
import io.loglake.format.DensePage;
import io.loglake.format.FilePages;
import io.loglake.format.RowRange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts the rows of a file's slices as a segment does. Not thread-safe. */
final class SliceSorter {
  /**
   * A large key with this many rows in the interval of a time stripe stays in time order, because
   * stripes would cut its sessions into very short runs.
   */
  private static final int MIN_STRIPED_INTERVAL_ROWS = 32;

  private static final int CLUSTER_SAMPLE_SLICE_ROWS = 2048;

  private final DataType keyType;
  private final PageReader<ColumnVector> keys;
  private final PageReader<ColumnVector> times;
  private final @Nullable PageReader<ColumnVector> clusterValues;

  /** {@code clusterFieldId} is 0 if there is no cluster column. */
  SliceSorter(FilePages file, int clusterFieldId) {
    TableSchema schema = file.schema();
    keyType = schema.getColumn(schema.bucketFieldId()).type();
    keys = createReader(file, schema.bucketFieldId());
    times = createReader(file, schema.timeFieldId());
    clusterValues = clusterFieldId == 0 ? null : createReader(file, clusterFieldId);
  }

  /** Returns the field id of the cluster column that the {@code sample} shows, or 0. */
  static int findClusterFieldId(FilePages file, List<SliceBounds.Bounds> sample) {
    List<Column> columns = ClusterDetector.listSampledColumns(file.schema());
    Column column =
        ClusterDetector.findColumn(
            columns,
            index -> {
              PageReader<ColumnVector> reader = createReader(file, columns.get(index).fieldId());
              LongArrayList hashes = new LongArrayList();
              for (SliceBounds.Bounds slice : sample) {
                RowRange rows = slice.rows();
                int end = Math.min(rows.end(), rows.start() + CLUSTER_SAMPLE_SLICE_ROWS);
                for (DensePage part :
                    PageReader.readParts(reader, new RowRange(rows.start(), end))) {
                  hashes.addElements(hashes.size(), RowHashes.hashValues(part), 0, part.rowCount());
                }
              }
              return hashes.toLongArray();
            });
    return column == null ? 0 : column.fieldId();
  }

  /** Returns all rows of {@code slice} as one batch. */
  SortedBatches sortSlice(SliceBounds.Bounds slice, boolean splitsAtPauses) {
    RowRange rows = slice.rows();
    List<DensePage> timeParts = PageReader.readParts(times, rows);
    List<DensePage> clusterParts =
        clusterValues == null || (slice.isPartOfKey() && isDense(timeParts, rows.getRowCount()))
            ? List.of()
            : PageReader.readParts(clusterValues, rows);
    SortedBatches batch =
        new SortedBatches(
            List.of(
                new RowOrder.Input(
                    rows.getRowCount(), PageReader.readParts(keys, rows), timeParts, clusterParts)),
            null,
            keyType,
            Shard.of(BucketRange.ALL),
            splitsAtPauses);
    var _ = batch.sortNextBatch(rows.getRowCount());
    return batch;
  }

  private static PageReader<ColumnVector> createReader(FilePages file, int fieldId) {
    return PageReader.createVectorReader(file, new StoredField(fieldId, null));
  }

  /** {@code timeParts} are of one key, so they ascend. */
  private static boolean isDense(List<DensePage> timeParts, int rowCount) {
    double firstTime = RowHashes.hashValues(timeParts.getFirst())[0];
    double lastTime = RowHashes.hashValues(timeParts.getLast())[timeParts.getLast().rowCount() - 1];
    return (lastTime - firstTime) / Shard.STRIPE_MILLIS * MIN_STRIPED_INTERVAL_ROWS <= rowCount;
  }
}
