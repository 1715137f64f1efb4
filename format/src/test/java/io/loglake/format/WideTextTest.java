package io.loglake.format;

import static io.loglake.core.Futures.await;
import static io.loglake.core.storage.ObjectStore.ReadPriority.SCAN;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.DictionaryVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.core.vector.Vectors;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Rows that repeat one long dictionary entry among many short ones. */
class WideTextTest {
  private static final int ROW_COUNT = 30_000;
  private static final int VALUE_BYTES = 8192;
  private static final long DECODED_BYTES = (long) ROW_COUNT * VALUE_BYTES;
  private static final TableSchema SCHEMA =
      new TableSchema(
          Stream.concat(
                  Stream.of(
                      new Column(10, "key", DataType.VARCHAR, true),
                      new Column(13, "properties", DataType.MAP, true)),
                  Column.HIDDEN_COLUMNS.stream())
              .toList(),
          10,
          Column.ARRIVAL_TIME.fieldId(),
          List.of());

  private static BytesVector createText(Stream<String> values) {
    return Vectors.flatten(
        Vectors.createBatch(List.of(DataType.VARCHAR), values.map(List::<Object>of).toList())
            .getColumn(0));
  }

  private static DictionaryVector repeatValue(String value) {
    Stream<String> unusedEntries = IntStream.range(0, 2000).mapToObj(Integer::toString);
    return new DictionaryVector(
        new int[ROW_COUNT], createText(Stream.concat(Stream.of(value), unusedEntries)), ROW_COUNT);
  }

  /** Returns rows that have {@code text} as their bucket key and as a map value. */
  private static Batch createBatch(ColumnVector text) {
    var numbers = new LongVector(LongStream.range(0, ROW_COUNT).toArray(), null, ROW_COUNT);
    int[] offsets = IntStream.rangeClosed(0, ROW_COUNT).toArray();
    var maps = new MapVector(offsets, repeatValue("stack"), text, null, ROW_COUNT);
    return new Batch(List.of(text, maps, numbers, numbers, numbers), ROW_COUNT);
  }

  private final Batch repeated = createBatch(repeatValue("x".repeat(VALUE_BYTES)));

  @Test
  void countsEachUseOfADictionaryEntry() {
    assertThat(VectorSlice.estimateFlatBytes(List.of(repeated))).isGreaterThan(2 * DECODED_BYTES);
  }

  @Test
  void writesRepeatedAndDistinctValuesWithoutDecodingThemAtOnce() {
    List<Batch> batches =
        List.of(
            repeated,
            createBatch(
                createText(IntStream.range(0, ROW_COUNT).mapToObj(row -> "request-" + row))));
    assertThat(VectorSlice.concatenateCompactly(VectorSlice.listColumn(batches, 0)).getSizeBytes())
        .isLessThan(DECODED_BYTES / 10);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes();
    RowSorter.sortRows(SCHEMA, batches);
    assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes)
        .isLessThan(DECODED_BYTES / 10);

    EncodedFile encoded = DataFileWriter.writeFile(SCHEMA, 0, "file", batches);

    // The mean is half of this, but the long values are adjacent.
    assertThat(encoded.file().widestColumnBytes()).isGreaterThanOrEqualTo(VALUE_BYTES);
    var store = new MemoryObjectStore();
    await(store.writeObject("file", encoded.content()));
    DataFileReader reader = await(DataFileReader.open(store, encoded.file(), SCAN));
    FetchedRows rows =
        await(reader.fetchBuckets(SCHEMA.columns(), BucketRange.ALL, TimeRange.ALL, SCAN));
    assertThat(computeChecksum(rows.splitByPage().stream().map(FetchedRows::decodeBatch)))
        .isEqualTo(computeChecksum(batches.stream()))
        .isEqualTo(encoded.file().rowChecksum());
  }

  /** The decoded values of the map column exceed the largest array. */
  @Test
  void writesOverTwoGibibytesOfOneMapValue() {
    BytesVector ids = createText(IntStream.range(0, ROW_COUNT).mapToObj(row -> "request-" + row));
    List<ColumnVector> columns =
        new java.util.ArrayList<>(createBatch(repeatValue("x".repeat(72_000))).columns());
    columns.set(0, ids);
    List<Batch> batches = List.of(new Batch(columns, ROW_COUNT), createBatch(ids));

    assertThat(DataFileWriter.writeFile(SCHEMA, 0, "file", batches).file().rowChecksum())
        .isEqualTo(computeChecksum(batches.stream()));
  }

  private static long computeChecksum(Stream<Batch> batches) {
    return batches.mapToLong(batch -> RowChecksum.computeChecksum(SCHEMA.columns(), batch)).sum();
  }
}
