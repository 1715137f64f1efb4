package io.loglake.format;

import static io.loglake.core.Futures.await;
import static io.loglake.core.storage.ObjectStore.ReadPriority.SCAN;
import static io.loglake.format.RandomTable.formatRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.Vectors;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DataFileTest {
  private final MemoryObjectStore store = new MemoryObjectStore();

  static LongStream listSeeds() {
    long seedCount = Long.getLong("seedCount", 24);
    return LongStream.concat(
        LongStream.range(0, seedCount),
        LongStream.range(0, seedCount / 3).map(index -> RandomTable.FIRST_CLUSTERED_SEED + index));
  }

  /** Writes clustered tables and those of even seeds in one call, and the others in several. */
  static EncodedFile writeFile(RandomTable table, long seed) {
    if (table.isClustered || seed % 2 == 0) {
      return DataFileWriter.writeFile(
          table.schema, table.isClustered ? 2 : 0, "file", table.batches);
    }
    DataFileWriter writer = new DataFileWriter(table.schema, 1);
    Random random = new Random(seed);
    for (int start = 0, end; start < table.sortedRows.size(); start = end) {
      end =
          Math.min(
              table.sortedRows.size(),
              start + 1 + random.nextInt(random.nextInt(9) == 0 ? 6000 : 130));
      writer.appendRows(
          List.of(Vectors.createBatch(table.types, table.sortedRows.subList(start, end))),
          IntStream.range(0, end - start).toArray());
    }
    return writer.finishFile("file");
  }

  static RandomTable createTable(long seed) {
    if (seed >= RandomTable.FIRST_CLUSTERED_SEED) {
      return new RandomTable(seed, 17_000);
    }
    return new RandomTable(seed, List.of(1, 129, 4097, 9000, 24_000).get((int) (seed % 5)));
  }

  private DataFileReader openFile(EncodedFile encoded) {
    await(store.writeObject(encoded.file().path(), encoded.content()));
    return await(DataFileReader.open(store, encoded.file(), SCAN));
  }

  private static List<List<Object>> readRows(
      DataFileReader reader, RandomTable table, List<RowRange> rows) {
    return Vectors.toRows(
        table.types, await(reader.fetchRows(table.schema.columns(), rows, SCAN)).decodeBatch());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsBackSortedRows(long seed) {
    RandomTable table = createTable(seed);
    DataFileReader reader = openFile(writeFile(table, seed));
    Batch batch =
        await(reader.fetchBuckets(table.schema.columns(), BucketRange.ALL, TimeRange.ALL, SCAN))
            .decodeBatch();
    assertThat(formatRows(Vectors.toRows(table.types, batch)))
        .isEqualTo(formatRows(table.sortedRows));
    assertThat(reader.getFile().rowChecksum())
        .isEqualTo(RowChecksum.computeChecksum(table.schema.columns(), batch))
        .isEqualTo(
            table.batches.stream()
                .mapToLong(input -> RowChecksum.computeChecksum(table.schema.columns(), input))
                .sum());
    var times = table.sortedRows.stream().mapToLong(RandomTable::getTime).summaryStatistics();
    assertThat(reader.getFile().times()).isEqualTo(new TimeRange(times.getMin(), times.getMax()));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void prunesWithoutLosingRows(long seed) {
    RandomTable table = createTable(seed);
    DataFileReader reader = openFile(writeFile(table, seed));
    Random random = new Random(seed);
    for (int attempt = 0; attempt < 4; attempt++) {
      List<Object> sample = table.sortedRows.get(random.nextInt(table.sortedRows.size()));
      int bucket = RandomTable.computeBucket(sample);
      BucketRange buckets =
          new BucketRange(
              Math.max(0, bucket - random.nextInt(2) * 9000),
              Math.min(Buckets.BUCKET_COUNT, bucket + 1 + random.nextInt(2) * 9000));
      List<String> expected =
          formatRows(
              table.sortedRows.stream()
                  .filter(row -> buckets.contains(RandomTable.computeBucket(row)))
                  .toList());
      assertThat(
              formatRows(
                  readRows(reader, table, await(reader.findRows(buckets, TimeRange.ALL, SCAN)))))
          .isEqualTo(expected);
      assertThat(RowRange.countRows(await(reader.findPages(buckets, SCAN))))
          .isEqualTo(expected.size());
      long time = RandomTable.getTime(sample);
      Predicate<List<Object>> matches =
          row -> Objects.equals(row.get(0), sample.get(0)) && RandomTable.getTime(row) == time;
      ColumnVector key = Vectors.createVector(table.types.get(0), sample.subList(0, 1));
      List<List<Object>> found =
          readRows(
              reader, table, await(reader.findKeyRows(key, 0, new TimeRange(time, time), SCAN)));
      assertThat(formatRows(found.stream().filter(matches).toList()))
          .isEqualTo(formatRows(table.sortedRows.stream().filter(matches).toList()));
    }
    int[] bounds = random.ints(12, 0, table.sortedRows.size() + 1).sorted().toArray();
    List<RowRange> ranges =
        IntStream.range(0, 6)
            .mapToObj(index -> new RowRange(bounds[2 * index], bounds[2 * index + 1]))
            .toList();
    assertThat(formatRows(readRows(reader, table, ranges)))
        .isEqualTo(
            formatRows(
                ranges.stream()
                    .flatMap(range -> table.sortedRows.subList(range.start(), range.end()).stream())
                    .toList()));
  }

  @Test
  void readsMissingColumnsAsNullWithUnchangedChecksum() {
    RandomTable table = new RandomTable(2, 100);
    DataFileReader reader = openFile(writeFile(table, 0));
    List<Column> columns = new ArrayList<>(table.schema.columns());
    table.types.forEach(
        type -> columns.add(new Column(100 + 3 * columns.size(), "added", type, true)));
    Batch batch =
        await(reader.fetchRows(columns, List.of(new RowRange(0, 100)), SCAN)).decodeBatch();
    assertThat(batch.columns().subList(table.types.size(), columns.size()))
        .allMatch(
            column -> column.size() == 100 && IntStream.range(0, 100).allMatch(column::isNull));
    assertThat(RowChecksum.computeChecksum(columns, batch))
        .isEqualTo(reader.getFile().rowChecksum());
  }

  @Test
  void neverReturnsChangedRowsAfterBitFlip() {
    RandomTable table = new RandomTable(4, 40);
    EncodedFile encoded = writeFile(table, 0);
    int detectedCount = 0;
    for (int position = 0; position < encoded.content().length; position++) {
      byte[] content = encoded.content().clone();
      content[position] ^= (byte) (1 << position % 8);
      try {
        DataFileReader reader = openFile(new EncodedFile(encoded.file(), content));
        assertThat(formatRows(readRows(reader, table, List.of(new RowRange(0, 40)))))
            .as("position=%d", position)
            .isEqualTo(formatRows(table.sortedRows));
      } catch (LogLakeException exception) {
        assertThat(exception.getErrorCode())
            .isIn(ErrorCode.DATA_CORRUPTED, ErrorCode.FEATURE_NOT_SUPPORTED);
        detectedCount++;
      }
    }
    assertThat(detectedCount).isGreaterThan(encoded.content().length / 4);
  }

  @Test
  void boundsPageSizeWhenOneKeyHasWideRows() {
    TableSchema schema = TableSchema.REJECTED_RECORDS;
    List<List<Object>> rows =
        LongStream.range(0, 20_000)
            .mapToObj(
                row ->
                    List.<Object>of(
                        "reason", new byte[row % 500 == 0 ? 400_000 : 1], row % 500, row, 0L))
            .toList();
    DataFileReader reader =
        openFile(
            DataFileWriter.writeFile(
                schema,
                0,
                "file",
                List.of(
                    Vectors.createBatch(
                        schema.columns().stream().map(Column::type).toList(), rows))));
    List<FetchedRows> pages =
        await(reader.fetchBuckets(schema.columns(), BucketRange.ALL, TimeRange.ALL, SCAN))
            .splitByPage();
    assertThat(pages)
        .hasSizeBetween(20, 30)
        .allMatch(page -> page.decodeBatch().getSizeBytes() < 2 << 20);
    assertThat(pages.stream().mapToInt(FetchedRows::getRowCount).sum()).isEqualTo(rows.size());
  }

  @Test
  void rejectsUnknownVersion() {
    EncodedFile encoded = writeFile(new RandomTable(1, 10), 0);
    encoded.content()[encoded.content().length - encoded.file().footerBytes() + Integer.BYTES] = 2;
    assertThatThrownBy(() -> openFile(encoded))
        .hasMessageContaining("Unsupported data file version")
        .hasMessageContaining("version=2");
  }

  @Test
  void opensVersion1Fixture() throws IOException {
    DataFile file = Json.decode(readResource("/version-1.json"), DataFile.class);
    RandomTable table = new RandomTable(10, 300);
    DataFileReader reader = openFile(new EncodedFile(file, readResource("/version-1.parquet")));
    Batch batch =
        await(reader.fetchBuckets(table.schema.columns(), BucketRange.ALL, TimeRange.ALL, SCAN))
            .decodeBatch();
    assertThat(formatRows(Vectors.toRows(table.types, batch)))
        .isEqualTo(formatRows(table.sortedRows));
    assertThat(RowChecksum.computeChecksum(table.schema.columns(), batch))
        .isEqualTo(file.rowChecksum());
  }

  private static byte[] readResource(String name) throws IOException {
    try (InputStream input = DataFileTest.class.getResourceAsStream(name)) {
      return input.readAllBytes();
    }
  }
}
