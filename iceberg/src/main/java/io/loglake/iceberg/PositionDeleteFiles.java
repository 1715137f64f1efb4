package io.loglake.iceberg;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.format.DataFileWriter;
import io.loglake.format.DeletionVectors;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.MetadataColumns;

/**
 * Presents deletion vectors as Iceberg's position delete files, which all readers of version 2
 * apply. Nothing is stored: the bytes are a function of the vector and its file's location.
 * Thread-safe.
 */
final class PositionDeleteFiles {
  private static final long CACHE_BYTES = 128 << 20;
  private static final int BATCH_ROW_COUNT = 1 << 16;
  private static final Column FILE_PATH =
      new Column(
          MetadataColumns.DELETE_FILE_PATH.fieldId(),
          MetadataColumns.DELETE_FILE_PATH.name(),
          DataType.VARCHAR,
          false);
  private static final Column POSITION =
      new Column(
          MetadataColumns.DELETE_FILE_POS.fieldId(),
          MetadataColumns.DELETE_FILE_POS.name(),
          DataType.BIGINT,
          false);

  /** The sort order of a data file is then the one that Iceberg requires. */
  private static final TableSchema SCHEMA =
      new TableSchema(
          List.of(FILE_PATH, POSITION), FILE_PATH.fieldId(), POSITION.fieldId(), List.of());

  private final ObjectStore store;
  private final LoadingCache<Key, byte[]> contents =
      Caffeine.newBuilder()
          .maximumWeight(CACHE_BYTES)
          .expireAfterAccess(Duration.ofMinutes(5))
          .weigher((Key _, byte[] content) -> content.length)
          .build(this::encodeFile);

  private record Key(DeletionVector vector, String dataLocation) {}

  PositionDeleteFiles(ObjectStore store) {
    this.store = store;
  }

  byte[] getContent(DeletionVector vector, String dataLocation) {
    return contents.get(new Key(vector, dataLocation));
  }

  private byte[] encodeFile(Key key) {
    BitSet positions =
        Futures.await(DeletionVectors.readPositions(store, key.vector, ReadPriority.BACKGROUND));
    byte[] location = key.dataLocation.getBytes(StandardCharsets.UTF_8);
    BytesVector dictionary = new BytesVector(location, new int[] {0, location.length}, null, 1);
    DataFileWriter writer = new DataFileWriter(SCHEMA, 1);
    for (int position = positions.nextSetBit(0); position >= 0; ) {
      long[] values = new long[BATCH_ROW_COUNT];
      int count = 0;
      for (;
          count < values.length && position >= 0;
          position = positions.nextSetBit(position + 1)) {
        values[count++] = position;
      }
      Batch rows =
          new Batch(
              List.of(
                  new DictionaryVector(new int[count], dictionary, count),
                  new LongVector(values, null, count)),
              count);
      writer.appendRows(List.of(rows), IntStream.range(0, count).toArray());
    }
    return writer.finishFile(key.vector.path()).content();
  }
}
