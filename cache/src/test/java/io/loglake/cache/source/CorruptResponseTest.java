package io.loglake.cache.source;

import static io.loglake.core.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ForwardingObjectStore;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import io.loglake.format.FetchedRows;
import io.loglake.format.RowChecksum;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CorruptResponseTest {
  private static final TableSchema SCHEMA = TableSchema.REJECTED_RECORDS;

  private final AtomicInteger rangeCount = new AtomicInteger();
  private volatile int corruptRangeIndex = -1;
  private final ObjectStore store =
      new ForwardingObjectStore(new MemoryObjectStore()) {
        @Override
        public CompletableFuture<List<byte[]>> readRanges(
            String path, List<ByteRange> ranges, ReadPriority priority) {
          List<byte[]> parts = await(super.readRanges(path, ranges, priority));
          for (byte[] part : parts) {
            if (rangeCount.getAndIncrement() == corruptRangeIndex) {
              part[part.length - 1] ^= 1;
            }
          }
          return CompletableFuture.completedFuture(parts);
        }
      };

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true", "1, true"})
  void readsIndexesDictionariesAndPagesAgainAfterACorruptResponse(
      int level, boolean decodesDensePages) {
    Batch rows =
        Vectors.createBatch(
            SCHEMA.columns().stream().map(Column::type).toList(),
            List.of(List.of("reason", new byte[1], 0L, 0L, 0L)));
    EncodedFile encoded = DataFileWriter.writeFile(SCHEMA, level, "file", List.of(rows));
    await(store.writeObject("file", encoded.content()));
    Function<FileReaders, Batch> readRows =
        readers ->
            decodeRows(
                await(
                    await(readers.openReader(encoded.file()))
                        .fetchBuckets(
                            SCHEMA.columns(), BucketRange.ALL, TimeRange.ALL, ReadPriority.SCAN)),
                decodesDensePages);
    var _ = readRows.apply(new FileReaders(store, 1 << 20));

    // The first range is the file's tail, whose last byte is not used.
    for (int index = rangeCount.get() - 1; index > 0; index--) {
      FileReaders readers = new FileReaders(store, 1 << 20);
      rangeCount.set(0);
      corruptRangeIndex = index;
      assertThatThrownBy(() -> readRows.apply(readers)).hasMessageContaining("CRC mismatch");
      assertThat(RowChecksum.computeChecksum(SCHEMA.columns(), readRows.apply(readers)))
          .isEqualTo(encoded.file().rowChecksum());
    }
  }

  private static Batch decodeRows(FetchedRows rows, boolean decodesDensePages) {
    return decodesDensePages
        ? new Batch(
            IntStream.range(0, SCHEMA.columns().size())
                .mapToObj(index -> rows.decodeDensePage(index, null).toVector())
                .toList(),
            rows.getRowCount())
        : rows.decodeBatch();
  }
}
