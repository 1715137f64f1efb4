package io.loglake.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ForwardingObjectStore;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.LongVector;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowInsertionTest {
  private static final Column ID = new Column(10, "id", DataType.BIGINT, false);
  private static final TableSchema SCHEMA =
      new TableSchema(
          List.of(ID, Column.SOURCE_PARTITION, Column.SOURCE_OFFSET, Column.ARRIVAL_TIME),
          Column.SOURCE_PARTITION.fieldId(),
          Column.ARRIVAL_TIME.fieldId(),
          List.of());
  private static final int ROWS_PER_ID = 1 << 23;
  private static final int BATCH_ROWS = 10_000;
  private static final RowInsertion.Resources RESOURCES =
      new RowInsertion.Resources(4 << 20, 3, Thread.ofPlatform().daemon().factory());

  private final ObjectStore store = new MemoryObjectStore();

  @Test
  void storesMoreRowsThanOneReservedIdCoversInBoundedMemory() {
    AtomicLong lastId = new AtomicLong();
    RowInsertion insertion =
        new RowInsertion(
            SCHEMA,
            store,
            () -> lastId.addAndGet(5),
            () -> UUID.randomUUID() + ".parquet",
            RESOURCES);
    LongVector zeros = new LongVector(new long[BATCH_ROWS], null, BATCH_ROWS);
    long rowCount = 0;

    for (; rowCount <= ROWS_PER_ID; rowCount += BATCH_ROWS) {
      long[] ids = LongStream.range(rowCount, rowCount + BATCH_ROWS).toArray();
      insertion.addRows(
          new Batch(
              List.of(new LongVector(ids, null, BATCH_ROWS), zeros, zeros, zeros), BATCH_ROWS));
      assertThat(insertion.getBufferedBytes()).isLessThanOrEqualTo(RESOURCES.bufferBytes());
    }
    RowInsertion.Files files = insertion.finishFiles();

    assertThat(files.rejectedFiles()).isEmpty();
    assertThat(files.dataFiles().stream().mapToLong(DataFile::rowCount).sum()).isEqualTo(rowCount);
    assertThat(files.dataFiles().stream().mapToLong(this::countRowsWithExpectedSource).sum())
        .isEqualTo(rowCount);
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "1000, 8"})
  void splitsShuffledRowsIntoFewFilesThatShareNoDay(int dayCount, int expectedFileCount) {
    long dayMillis = Duration.ofDays(1).toMillis();
    int rowCount = 90_000;
    LongVector times =
        new LongVector(
            new Random(1).longs(rowCount, -dayMillis, (dayCount - 1) * dayMillis).toArray(),
            null,
            rowCount);
    try (RowInsertion insertion =
        new RowInsertion(SCHEMA, store, () -> 1, () -> UUID.randomUUID() + ".parquet", RESOURCES)) {
      insertion.addRows(new Batch(List.of(times, times, times, times), rowCount));
      List<DataFile> files = insertion.finishFiles().dataFiles();

      assertThat(files).hasSize(expectedFileCount);
      assertThat(files.stream().mapToLong(DataFile::rowCount).sum()).isEqualTo(rowCount);
      for (int index = 1; index < files.size(); index++) {
        assertThat(Math.floorDiv(files.get(index).times().minMillis(), dayMillis))
            .isGreaterThan(Math.floorDiv(files.get(index - 1).times().maxMillis(), dayMillis));
      }
    }
  }

  @Test
  void throwsIfOneOfManyUploadsFails() {
    AtomicLong writeCount = new AtomicLong();
    ObjectStore failingStore =
        new ForwardingObjectStore(store) {
          @Override
          public CompletableFuture<Void> writeObject(String path, byte[] content) {
            return writeCount.incrementAndGet() == 2
                ? CompletableFuture.failedFuture(new LogLakeException(ErrorCode.DISK_FULL, "full"))
                : store.writeObject(path, content);
          }
        };
    LongVector zeros = new LongVector(new long[500_000], null, 500_000);
    try (RowInsertion insertion =
        new RowInsertion(
            SCHEMA, failingStore, () -> 1, () -> UUID.randomUUID() + ".parquet", RESOURCES)) {
      assertThatThrownBy(
              () -> {
                insertion.addRows(new Batch(List.of(zeros, zeros, zeros, zeros), zeros.size()));
                insertion.finishFiles();
              })
          .hasMessage("full");
    }
  }

  private long countRowsWithExpectedSource(DataFile file) {
    DataFileReader reader = Futures.await(DataFileReader.open(store, file, ReadPriority.SCAN));
    Batch rows =
        Futures.await(
                reader.fetchBuckets(
                    SCHEMA.columns(), BucketRange.ALL, TimeRange.ALL, ReadPriority.SCAN))
            .decodeBatch();
    long[] ids = ((LongVector) rows.getColumn(0)).values();
    long[] partitions = ((LongVector) rows.getColumn(1)).values();
    long[] offsets = ((LongVector) rows.getColumn(2)).values();
    return IntStream.range(0, rows.rowCount())
        .filter(row -> partitions[row] == -1)
        .filter(row -> offsets[row] / ROWS_PER_ID == (ids[row] < ROWS_PER_ID ? 5 : 10))
        .filter(row -> offsets[row] % ROWS_PER_ID == ids[row] % ROWS_PER_ID)
        .count();
  }
}
