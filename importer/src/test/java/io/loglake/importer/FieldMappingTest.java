package io.loglake.importer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.loglake.catalog.Checkpoint;
import io.loglake.core.Json;
import io.loglake.core.table.Column;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Vectors;
import io.loglake.importer.RandomColumns.ModelColumn;
import io.loglake.ingest.CheckpointWriter;
import io.loglake.ingest.json.RecordConverter;
import io.loglake.ingest.registry.MockRegistry;
import io.loglake.ingest.registry.RegistryDecoder;
import io.loglake.writer.TestCluster;
import java.io.BufferedWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Every format fills the columns of a random DDL history as {@link RandomColumns} predicts. */
class FieldMappingTest {
  private static final int SEED_COUNT = 40;

  /** The number of seeds for each kind other than {@link FieldKind#INTEGER}. */
  private static final int TYPED_SEED_COUNT = Integer.getInteger("mapping.typedSeedCount", 3);

  /** Over 512 JSON records of one field order are parsed in groups. */
  private static final int RECORD_COUNT = 1500;

  /** Every value of the second load is over this, which needs more than 32 bits. */
  private static final long WIDE_BASE = 5_000_000_000L;

  private static TestCluster cluster;
  private static Connection duckDb;
  private static MockRegistry registry;

  @TempDir private Path directory;

  private enum Format {
    JSON,
    SHUFFLED_JSON,
    JSON_WITH_HEADER,
    AVRO,
    PROTOBUF,
    CSV,
    PARQUET;

    boolean isFromKafka() {
      return this == JSON_WITH_HEADER || this == AVRO || this == PROTOBUF;
    }
  }

  @BeforeAll
  static void startCluster() throws Exception {
    registry = new MockRegistry();
    cluster = new TestCluster(Map.of("schema_registry.url", registry.getUrl()));
    duckDb = DriverManager.getConnection("jdbc:duckdb:");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    duckDb.close();
    cluster.close();
    registry.close();
  }

  static Stream<Arguments> listCases() {
    List<Arguments> cases = new ArrayList<>();
    int seed = 0;
    for (FieldKind kind : FieldKind.values()) {
      int endSeed = seed + (kind == FieldKind.INTEGER ? SEED_COUNT : TYPED_SEED_COUNT);
      for (; seed < endSeed; seed++) {
        for (Format format : Format.values()) {
          cases.add(Arguments.of(seed, format, kind));
        }
      }
    }
    return cases.stream();
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void fillsTheColumnsOfTheModel(int seed, Format format, FieldKind kind) throws Exception {
    Random random = new Random(new Random(seed).nextLong());
    String tableName = "t_%d_%d".formatted(seed, format.ordinal());
    RandomColumns model =
        new RandomColumns(
            cluster.catalog,
            tableName,
            format == Format.AVRO || format == Format.PROTOBUF ? format.name() : "json",
            kind,
            random);
    Map<Object, List<Object>> expectedRows = new HashMap<>();

    loadRecords(tableName, model, format, 0, random, expectedRows);
    model.widenColumns(cluster.catalog, tableName);
    loadRecords(tableName, model, format, WIDE_BASE, random, expectedRows);

    List<Column> columns =
        cluster.getTable(tableName).getDefinition().schema().columns().stream()
            .filter(column -> !column.isHidden())
            .toList();
    for (List<Object> row : cluster.readRows(cluster.getFiles(tableName), columns)) {
      assertThat(row)
          .as("history=%s", model.history)
          .isEqualTo(expectedRows.remove(row.getFirst()));
    }
    assertThat(expectedRows).isEmpty();
  }

  /** Saves records whose ids and values start at {@code base}, and adds to {@code expectedRows}. */
  private void loadRecords(
      String tableName,
      RandomColumns model,
      Format format,
      long base,
      Random random,
      Map<Object, List<Object>> expectedRows)
      throws Exception {
    List<String> fieldNames = new ArrayList<>();
    for (List<String> spellings : RandomColumns.SPELLINGS) {
      // CSV refuses two cells for one column.
      String name = model.drawElement(spellings);
      if (model.findOwner(name) == null
          || fieldNames.stream()
              .noneMatch(other -> model.findOwner(other) == model.findOwner(name))) {
        fieldNames.add(name);
      }
    }
    String directoryName =
        random.nextInt(3) == 0 && !format.isFromKafka() ? model.drawElement(fieldNames) : "";
    // An export of the table has the columns' own names, which only JSON does not match.
    boolean isExport = random.nextInt(3) == 0 && format.compareTo(Format.CSV) >= 0;
    List<String> textNames = fieldNames.stream().filter(_ -> random.nextBoolean()).toList();
    List<Map<String, Object>> records = new ArrayList<>();
    for (long id = base; id < base + RECORD_COUNT; id++) {
      Map<String, Long> values = new HashMap<>();
      Stream.concat(fieldNames.stream(), RandomColumns.NESTED_PATHS.stream())
          .forEach(
              name -> values.put(name, random.nextInt(20) == 0 ? null : base + random.nextInt(50)));
      values.put(directoryName, 77L);
      Map<String, Object> record = new LinkedHashMap<>(Map.of("id", id));
      for (String name : fieldNames) {
        Long value = values.get(name);
        record.put(
            name, value == null ? null : model.kind.encodeValue(value, textNames.contains(name)));
      }
      record.remove(directoryName);
      List<Object> row = new ArrayList<>(List.of(id));
      for (ModelColumn column : model.listVisibleColumns()) {
        String source = findSource(model, column, fieldNames);
        Long value = values.get(source);
        FieldKind kind = model.getSourceKind(column);
        // Text in a CSV or Parquet file is read as JSON, but not a directory's value.
        boolean isJsonString =
            directoryName.equals(source)
                ? !isExport || column.path == null
                : format.compareTo(Format.CSV) < 0 && source != null && textNames.contains(source);
        // Protobuf cannot tell an absent list from an empty one.
        boolean isEmptyList =
            format == Format.PROTOBUF
                && kind == FieldKind.ARRAY
                && source != null
                && fieldNames.contains(source)
                && !textNames.contains(source);
        row.add(
            value != null
                ? kind.convertValue(value, column.type, isJsonString)
                : isEmptyList ? "{}" : null);
        if (isExport && column.path != null) {
          record.put(column.name, value == null ? null : kind.encodeValue(value, false));
        }
      }
      if (!isExport) {
        record.put("geo", createNestedValue(values));
      }
      records.add(record);
      expectedRows.put(id, row);
    }
    if (format.isFromKafka()) {
      saveKafkaRecords(tableName, format, records);
      return;
    }
    Path root = directory.resolve("load-" + base);
    Path parent =
        directoryName.isEmpty()
            ? root
            : root.resolve(directoryName + "=" + model.kind.encodeValue(77, true));
    Path file = writeFile(Files.createDirectories(parent), format, records, random);
    FileImporter.Result result =
        new FileImporter(cluster.catalog, cluster.store, cluster.topics, _ -> {})
            .importFiles(
                tableName, List.of(format == Format.PARQUET ? root : file), ImportOptions.DEFAULTS);
    assertThat(result)
        .as("history=%s, directory=%s, record=%s", model.history, directoryName, records.getFirst())
        .isEqualTo(new FileImporter.Result(RECORD_COUNT, 0, 0));
  }

  /** Converts and commits {@code records} as a writer does. */
  private static void saveKafkaRecords(
      String tableName, Format format, List<Map<String, Object>> records) throws Exception {
    List<byte[]> values =
        switch (format) {
          case AVRO -> RegistryRecords.encodeAvro(registry, records);
          case PROTOBUF -> RegistryRecords.encodeProtobuf(registry, records);
          default -> RegistryRecords.encodeJson(records);
        };
    TableDefinition table = cluster.getTable(tableName).getDefinition();
    var converter =
        new RecordConverter(
            table, new RegistryDecoder(cluster.topics.getSchemaRegistry(), table, true));
    long startOffset = cluster.getTable(tableName).getRowCount();
    long offset = startOffset;
    for (byte[] value : values) {
      converter.addRecord(value, 0, value.length, 0, offset++, 0);
    }
    RecordConverter.Batches batches = converter.takeBatches();
    assertThat(Vectors.toRows(List.of(DataType.VARCHAR), batches.rejectedRows())).isEmpty();
    var writer = new CheckpointWriter(cluster.catalog, cluster.store, 64 << 20);
    var range = new Checkpoint.SourceRange(0, startOffset, new SourcePosition("topic", offset, -1));
    writer.commitCheckpoint(
        writer.writeFiles(table, List.of(range), List.of(batches.rows()), List.of()));
  }

  /** Returns the field or the path that fills {@code column}, or null. */
  private static String findSource(RandomColumns model, ModelColumn column, List<String> names) {
    return column.path != null
        ? column.path
        : names.stream().filter(name -> model.findOwner(name) == column).findFirst().orElse(null);
  }

  private static Map<String, Object> createNestedValue(Map<String, Long> values) {
    Map<String, Object> geo = new LinkedHashMap<>();
    geo.put("code", values.get("geo.code"));
    geo.put(
        "tags",
        values.get("geo.tags[1]") instanceof Long tag ? List.of(99L, tag, 98L) : List.of(99L));
    geo.put("city", values.get("geo.city.zip") instanceof Long zip ? Map.of("zip", zip) : null);
    return geo;
  }

  private static Path writeFile(
      Path parent, Format format, List<Map<String, Object>> records, Random random)
      throws Exception {
    Path file = parent.resolve("part");
    try (BufferedWriter writer = Files.newBufferedWriter(file)) {
      CSVPrinter printer = new CSVPrinter(writer, CSVFormat.DEFAULT);
      if (format == Format.CSV) {
        printer.printRecord(records.getFirst().keySet());
      }
      for (Map<String, Object> record : records) {
        List<String> names = new ArrayList<>(record.keySet());
        if (format == Format.SHUFFLED_JSON) {
          Collections.shuffle(names, random);
        }
        if (format == Format.CSV) {
          for (Object value : record.values()) {
            printer.print(
                value instanceof Map || value instanceof List
                    ? Json.MAPPER.writeValueAsString(value)
                    : value);
          }
          printer.println();
        } else {
          writer.write(
              names.stream()
                  .map(
                      name ->
                          "\"%s\":%s"
                              .formatted(name, Json.MAPPER.<JsonNode>valueToTree(record.get(name))))
                  .collect(Collectors.joining(",", "{", "}\n")));
        }
      }
    }
    if (format != Format.PARQUET) {
      return file;
    }
    Path parquetFile = parent.resolve("part.parquet");
    try (Statement statement = duckDb.createStatement()) {
      statement.execute(
          "COPY (FROM read_ndjson('%s', hive_partitioning = false)) TO '%s'"
              .formatted(file, parquetFile));
    }
    Files.delete(file);
    return parquetFile;
  }
}
