package io.loglake.ingest.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.TableDefinitions;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Vectors;
import io.loglake.format.RowTextLimit;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The memory of a converter is bounded, whatever the number and the paths of the columns. */
class ConverterMemoryTest {
  @ParameterizedTest
  @CsvSource({"2, 900000, 20", "40, 900000, 3", "300, 3000, 200", "1500, 100, 400"})
  void storesOverlappingValuesInBoundedBatches(int columnCount, int length, int recordCount) {
    List<Long> rowSizes = new ArrayList<>();

    convertRecords(
        createConverter(columnCount, "$.body"),
        recordCount,
        index -> createRecord("body", index, length),
        batches -> {
          long[] sizes = RowTextLimit.measureRows(batches.rows());
          assertThat(LongStream.of(sizes).sum())
              .isLessThan((8 << 20) + (long) columnCount * length);
          LongStream.of(sizes).forEach(rowSizes::add);
        });

    assertThat(rowSizes).hasSize(recordCount).containsOnly((long) columnCount * length);
  }

  @ParameterizedTest
  @CsvSource({"50, 900000", "500, 100000"})
  void rejectsOnlyTheRecordWhoseCopiesPassTheLimit(int columnCount, int length) {
    List<Long> rowSizes = new ArrayList<>();
    List<List<Object>> rejectedRows = new ArrayList<>();

    convertRecords(
        createConverter(columnCount, "$.body"),
        9,
        index -> createRecord("body", index, index == 6 ? length : 10),
        batches -> {
          LongStream.of(RowTextLimit.measureRows(batches.rows())).forEach(rowSizes::add);
          rejectedRows.addAll(
              Vectors.toRows(
                  TableSchema.REJECTED_RECORDS.columns().stream().map(Column::type).toList(),
                  batches.rejectedRows()));
        });

    assertThat(rowSizes).hasSize(8).containsOnly(10L * columnCount);
    assertThat(rejectedRows).hasSize(1);
    assertThat(rejectedRows.getFirst().getFirst()).asString().contains("over 40 MiB");
  }

  @Test
  void releasesTheBuffersOfLongValuesInManyColumns() {
    RecordConverter converter = createConverter(200, null);

    assertRetainsLittleHeap(converter, 200, index -> createRecord("c" + index, index, 900_000));
  }

  @Test
  void releasesTheDictionariesOfManyColumns() {
    RecordConverter converter = createConverter(400, null);

    assertRetainsLittleHeap(
        converter,
        5000,
        index ->
            IntStream.range(0, 400)
                .mapToObj(column -> "\"c" + column + "\":\"value" + index + "\"")
                .collect(Collectors.joining(",", "{", "}")));
  }

  private static void assertRetainsLittleHeap(
      RecordConverter converter, int recordCount, IntFunction<String> recordFactory) {
    long initialBytes = measureLiveHeapBytes();
    List<Integer> rowCounts = new ArrayList<>();

    convertRecords(
        converter, recordCount, recordFactory, batches -> rowCounts.add(batches.rows().rowCount()));

    assertThat(rowCounts.stream().mapToInt(Integer::intValue).sum()).isEqualTo(recordCount);
    assertThat(measureLiveHeapBytes() - initialBytes).isLessThan(128 << 20);
    Reference.reachabilityFence(converter);
  }

  private static long measureLiveHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static String createRecord(String field, int index, int length) {
    return "{\"%s\":\"%08d%s\"}".formatted(field, index, "x".repeat(length - 8));
  }

  private static RecordConverter createConverter(int columnCount, @Nullable String path) {
    List<ColumnDefinition> columns =
        IntStream.range(0, columnCount)
            .mapToObj(
                index -> new ColumnDefinition("c" + index, DataType.VARCHAR, true, false, path))
            .toList();
    return new RecordConverter(TableDefinitions.createTable(1, "events", columns, Map.of()));
  }

  private static void convertRecords(
      RecordConverter converter,
      int recordCount,
      IntFunction<String> recordFactory,
      Consumer<RecordConverter.Batches> consumer) {
    for (int index = 0; index < recordCount; index++) {
      byte[] record = recordFactory.apply(index).getBytes(StandardCharsets.UTF_8);
      converter.addRecord(record, 0, record.length, 0, index, 0);
      if (converter.isFull() || index == recordCount - 1) {
        consumer.accept(converter.takeBatches());
      }
    }
  }
}
