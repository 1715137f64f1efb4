package io.loglake.cache.stored;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.format.DataFileReader;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import io.loglake.format.FilePages;
import io.loglake.format.RowSorter;
import io.loglake.format.SegmentSection;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Seeded rows with every layout of a stored field, large keys, ties, late rows and NULLs. */
final class SampleFile {
  static final long START_MILLIS = 1_700_000_000_000L;
  static final String MAP_KEY = "plan";

  final TableSchema schema;
  private final Random random;
  private final List<List<@Nullable Object>> rows = new ArrayList<>();
  private final int timeUnitMillis;

  SampleFile(long seed, int minRowCount) {
    random = new Random(seed);
    schema = createSchema(seed % 2 == 0 ? DataType.VARCHAR : DataType.BIGINT);
    timeUnitMillis = seed % 3 == 1 ? 1000 : 1;
    int meanSessionRows = seed % 4 == 3 ? 2 : 40;
    int maxGapMillis = seed % 5 == 4 ? 5_000_000 : 9000;
    // Key 0 is NULL. Key 1 is dense in time, and key 2 is not.
    addKeyRows(0, minRowCount / 50, 100_000);
    addKeyRows(1, minRowCount / 3, 600_000);
    addKeyRows(2, minRowCount / 5, 80_000_000);
    while (rows.size() < minRowCount) {
      addSession(
          3 + random.nextInt(minRowCount / 100),
          random.nextInt(3_000_000),
          1 + random.nextInt(2 * meanSessionRows),
          maxGapMillis);
    }
  }

  static TableSchema createSchema(DataType keyType) {
    List<Column> columns = new ArrayList<>();
    ImmutableMap.<String, DataType>builder()
        .put("key", keyType)
        .put("time", DataType.TIMESTAMP)
        .put("kind", DataType.VARCHAR)
        .put("session", DataType.BIGINT)
        .put("campaign", DataType.INTEGER)
        .put("amount", DataType.createDecimal(9, 2))
        .put("ratio", DataType.DOUBLE)
        .put("rare_text", DataType.VARCHAR)
        .put("is_new", DataType.BOOLEAN)
        .put("unset", DataType.BIGINT)
        .put("tags", DataType.MAP)
        .put("id", DataType.BIGINT)
        .buildOrThrow()
        .forEach(
            (name, type) ->
                columns.add(
                    new Column(
                        Column.FIRST_USER_FIELD_ID + Column.FIELD_ID_STEP * columns.size(),
                        name,
                        type,
                        true)));
    columns.addAll(Column.HIDDEN_COLUMNS);
    return new TableSchema(
        columns,
        columns.get(0).fieldId(),
        columns.get(1).fieldId(),
        List.of(columns.get(2).fieldId()));
  }

  /** Returns every field besides the key and the time. */
  static List<StoredField> listFields(TableSchema schema) {
    return schema.columns().stream()
        .skip(2)
        .filter(column -> !column.isHidden())
        .map(
            column ->
                new StoredField(
                    column.fieldId(), column.type().equals(DataType.MAP) ? MAP_KEY : null))
        .toList();
  }

  /** Returns an encoder that stores all of {@link #listFields}, whatever their size. */
  static SegmentSection.Encoder createFullEncoder(int version, boolean splitsAtPauses) {
    return new SegmentSection.Encoder() {
      @Override
      public int getVersion() {
        return version;
      }

      @Override
      public Optional<SegmentSection.Content> encodeSection(
          FilePages pages, ToLongFunction<Column> chunkBytes, int widestColumnBytes) {
        SectionWriter writer =
            new SectionWriter(pages, pages.schema().columns().get(3).fieldId(), splitsAtPauses);
        assertThat(writer.tryAddRowOrder(SliceBounds.findSlices(pages), Long.MAX_VALUE)).isTrue();
        listFields(pages.schema()).forEach(field -> writer.tryAddField(field, Long.MAX_VALUE));
        return Optional.of(writer.finishSection());
      }
    };
  }

  List<List<@Nullable Object>> getRows() {
    return rows;
  }

  EncodedFile writeFile(SegmentSection.Encoder encoder) {
    return writeFile(encoder, _ -> true);
  }

  /** Writes the rows whose position in {@link #getRows} passes {@code isKept}. */
  EncodedFile writeFile(SegmentSection.Encoder encoder, IntPredicate isKept) {
    List<Batch> batches =
        List.of(Vectors.createBatch(Lists.transform(schema.columns(), Column::type), rows));
    DataFileWriter writer = new DataFileWriter(schema, SegmentEncoder.MIN_LEVEL);
    writer.appendRows(
        batches, IntStream.of(RowSorter.sortRows(schema, batches)).filter(isKept).toArray());
    return writer.finishFile("file", encoder);
  }

  static DataFileReader openFile(EncodedFile encoded) {
    ObjectStore store = new MemoryObjectStore();
    store.writeObject(encoded.file().path(), encoded.content()).join();
    return DataFileReader.open(store, encoded.file(), ReadPriority.SCAN).join();
  }

  private void addKeyRows(int key, int rowCount, int durationMillis) {
    for (int end = rows.size() + rowCount; rows.size() < end; ) {
      addSession(key, random.nextInt(durationMillis), 1 + random.nextInt(100), 3000);
    }
  }

  private void addSession(int key, long startMillis, int rowCount, int maxGapMillis) {
    long session = random.nextLong();
    Long campaign = random.nextInt(3) == 0 ? (Long) random.nextLong(-5, 300) : null;
    boolean hasFixedAmount = random.nextInt(50) == 0;
    long time = START_MILLIS + startMillis;
    for (int row = 0; row < rowCount; row++) {
      time += random.nextInt(8) == 0 ? 0 : random.nextInt(maxGapMillis);
      long lateMillis = random.nextInt(400) == 0 ? random.nextLong(3_000_000_000L) : 0;
      rows.add(
          Arrays.asList(
              createKey(key),
              random.nextInt(500) == 0
                  ? null
                  : (time - lateMillis) / timeUnitMillis * timeUnitMillis,
              random.nextInt(60) == 0 ? null : "é".repeat(random.nextInt(5)),
              session,
              campaign,
              hasFixedAmount
                  ? (Object) 7L
                  : random.nextInt(30) == 0 ? (Object) random.nextLong(-100, 100_000) : null,
              random.nextInt(12) == 0
                  ? (Object) (random.nextInt(9) == 0 ? -0.0 : random.nextInt(100) / 8.0)
                  : null,
              random.nextInt(10) == 0 ? "text" + random.nextInt(500) : null,
              session & 1,
              null,
              (session & 6) == 0
                  ? null
                  : (session & 6) == 2
                      ? Map.of("other", "x")
                      : Map.of(MAP_KEY, "plan" + (session >>> 61)),
              7L * rows.size() - 1000,
              0L,
              (long) rows.size(),
              START_MILLIS));
    }
  }

  private @Nullable Object createKey(int key) {
    if (key == 0) {
      return null;
    }
    return schema.columns().getFirst().type().isLongBacked()
        ? (Object) HashCommon.murmurHash3((long) key)
        : key % 3 == 0
            ? new UUID(HashCommon.murmurHash3((long) key), key).toString()
            : key == 4 ? "" : "user" + key;
  }
}
