package io.loglake.format;

import static io.loglake.core.Futures.await;
import static io.loglake.core.storage.ObjectStore.ReadPriority.SCAN;
import static io.loglake.format.RandomTable.formatRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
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
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.core.vector.Vectors;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DataFileTest {
  /** Every reader must ignore a section whose version it does not know. */
  private static final SegmentSection.Encoder FILLER_ENCODER =
      new SegmentSection.Encoder() {
        @Override
        public int getVersion() {
          return 99;
        }

        @Override
        public Optional<SegmentSection.Content> encodeSection(
            FilePages pages, ToLongFunction<Column> chunkBytes, int widestColumnBytes) {
          return Optional.of(
              new SegmentSection.Content(
                  new byte[] {1, 2},
                  List.of("PAR1".getBytes(StandardCharsets.US_ASCII), new byte[999])));
        }
      };

  private final MemoryObjectStore store = new MemoryObjectStore();

  static LongStream listSeeds() {
    long seedCount = Long.getLong("seedCount", 24);
    return LongStream.concat(
        LongStream.range(0, seedCount),
        LongStream.range(0, seedCount / 3).map(index -> RandomTable.FIRST_CLUSTERED_SEED + index));
  }

  /**
   * Writes clustered tables and those of even seeds in one call, and the others in several. Every
   * other clustered table is copied from level 1.
   */
  static EncodedFile writeFile(RandomTable table, long seed) {
    if (table.isClustered && seed % 2 == 1) {
      return new IndexRebuilder(DataFileWriter.writeFile(table.schema, 1, "source", table.batches))
          .tryCopyFile(table.schema, 2, FILLER_ENCODER, () -> "file");
    }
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
    return writer.finishFile("file", seed % 4 == 1 ? FILLER_ENCODER : SegmentSection.Encoder.NONE);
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
  void readsDensePagesAndMapKeys(long seed) {
    RandomTable table = createTable(seed);
    int rowCount = table.sortedRows.size();
    List<RowRange> ranges =
        rowCount < 100
            ? List.of(new RowRange(0, rowCount))
            : List.of(new RowRange(3, 70), new RowRange(90, rowCount));
    List<FetchedRows> pages =
        await(openFile(writeFile(table, seed)).fetchRows(table.schema.columns(), ranges, SCAN))
            .splitByPage();
    for (int column = 0; column < table.types.size(); column++) {
      DataType type =
          table.types.get(column).equals(DataType.DOUBLE)
              ? DataType.BIGINT
              : table.types.get(column);
      DensePage dense = null;
      MapPage maps = null;
      for (FetchedRows page : pages) {
        List<Object> expected = listValues(DensePage.of(page.decodeColumn(column)), type);
        dense = page.decodeDensePage(column, dense);
        assertThat(listValues(dense, type).toArray()).isEqualTo(expected.toArray());
        if (type.equals(DataType.MAP)) {
          maps = page.tryOpenMapPage(column, maps);
          checkMapKeys(
              maps,
              Lists.transform(expected, map -> map == null ? new HashMap<>() : (Map<?, ?>) map));
        }
      }
    }
  }

  @Test
  void copiesOnlyAnIntactFileOfTheSameColumns() {
    RandomTable table = createTable(2);
    EncodedFile source = DataFileWriter.writeFile(table.schema, 1, "source", table.batches);
    assertThat(
            new IndexRebuilder(source)
                .tryCopyFile(createTable(1).schema, 2, SegmentSection.Encoder.NONE, () -> "copy"))
        .isNull();

    source.content()[source.content().length / 2] ^= 1;

    assertThatThrownBy(
            () ->
                new IndexRebuilder(source)
                    .tryCopyFile(table.schema, 2, SegmentSection.Encoder.NONE, () -> "copy"))
        .hasMessageContaining("Data file is corrupted: path=source");
  }

  @Test
  void leavesADuplicateMapKeyToTheEngine() {
    TableSchema schema =
        new TableSchema(
            List.of(
                new Column(10, "key", DataType.BIGINT, false),
                new Column(13, "time", DataType.TIMESTAMP, false),
                new Column(16, "map", DataType.MAP, true)),
            10,
            13,
            List.of());
    ColumnVector keys = Vectors.createVector(DataType.VARCHAR, List.of("a", "b", "a", "c"));
    ColumnVector zeros = new LongVector(new long[2], null, 2);
    DataFileWriter writer = new DataFileWriter(schema, 1);
    writer.appendRows(
        List.of(
            new Batch(
                List.of(zeros, zeros, new MapVector(new int[] {0, 3, 4}, keys, keys, null, 2)), 2)),
        new int[] {0, 1});

    MapPage page =
        await(
                openFile(writer.finishFile("file"))
                    .fetchRows(schema.columns(), List.of(new RowRange(0, 2)), SCAN))
            .tryOpenMapPage(2, null);

    assertThat(page.tryReadValues("a")).isNull();
    assertThat(listValues(page.tryReadValues("c"), DataType.VARCHAR)).containsExactly(null, "c");
  }

  private static void checkMapKeys(MapPage page, List<Map<?, ?>> maps) {
    Stream.concat(
            maps.stream().flatMap(map -> map.keySet().stream()).distinct().limit(8),
            Stream.of("absent"))
        .forEach(
            key ->
                assertThat(listValues(page.tryReadValues((String) key), DataType.VARCHAR))
                    .isEqualTo(Lists.transform(maps, map -> map.get(key))));
  }

  private static List<Object> listValues(DensePage page, DataType type) {
    ColumnVector values = page.toVector();
    return IntStream.range(0, page.rowCount())
        .mapToObj(row -> Vectors.getValue(values, type, row))
        .toList();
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
    encoded.content()[encoded.content().length - encoded.file().footerBytes() + Integer.BYTES] = 3;
    assertThatThrownBy(() -> openFile(encoded))
        .hasMessageContaining("Unsupported data file version")
        .hasMessageContaining("version=3");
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
