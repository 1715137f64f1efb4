package io.loglake.importer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.loglake.core.Json;
import io.loglake.core.table.Column;
import io.loglake.importer.RandomColumns.ModelColumn;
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
import java.util.stream.IntStream;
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

  /** Over 512 JSON records of one field order are parsed in groups. */
  private static final int RECORD_COUNT = 1500;

  private static TestCluster cluster;
  private static Connection duckDb;

  @TempDir private Path directory;

  private enum Format {
    JSON,
    SHUFFLED_JSON,
    CSV,
    PARQUET
  }

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new TestCluster(Map.of());
    duckDb = DriverManager.getConnection("jdbc:duckdb:");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    duckDb.close();
    cluster.close();
  }

  static Stream<Arguments> listCases() {
    return IntStream.range(0, SEED_COUNT)
        .boxed()
        .flatMap(seed -> Stream.of(Format.values()).map(format -> Arguments.of(seed, format)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void fillsTheColumnsOfTheModel(int seed, Format format) throws Exception {
    Random random = new Random(new Random(seed).nextLong());
    String tableName = "t_%d_%d".formatted(seed, format.ordinal());
    RandomColumns model = new RandomColumns(cluster.catalog, tableName, random);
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
    String directoryName = random.nextInt(3) == 0 ? model.drawElement(fieldNames) : "";
    // An export of the table has the columns' own names, which only JSON does not match.
    boolean isExport = random.nextInt(3) == 0 && format.compareTo(Format.CSV) >= 0;
    List<String> textNames = fieldNames.stream().filter(_ -> random.nextBoolean()).toList();
    List<Map<String, Object>> records = new ArrayList<>();
    Map<Object, List<Object>> expectedRows = new HashMap<>();
    for (long id = 0; id < RECORD_COUNT; id++) {
      Map<String, Integer> values = new HashMap<>();
      Stream.concat(fieldNames.stream(), RandomColumns.NESTED_PATHS.stream())
          .forEach(name -> values.put(name, random.nextInt(20) == 0 ? null : random.nextInt(50)));
      values.put(directoryName, 77);
      Map<String, Object> record = new LinkedHashMap<>(Map.of("id", id));
      for (String name : fieldNames) {
        Integer value = values.get(name);
        record.put(name, value != null && textNames.contains(name) ? value.toString() : value);
      }
      record.remove(directoryName);
      List<Object> row = new ArrayList<>(List.of(id));
      for (ModelColumn column : model.listVisibleColumns()) {
        Integer value = values.get(findSource(model, column, fieldNames));
        row.add(value == null ? null : convertValue(value, column));
        if (isExport && column.path != null) {
          record.put(column.name, value);
        }
      }
      if (!isExport) {
        record.put("geo", createNestedValue(values));
      }
      records.add(record);
      expectedRows.put(id, row);
    }
    Path parent = directoryName.isEmpty() ? directory : directory.resolve(directoryName + "=77");
    Path file = writeFile(Files.createDirectories(parent), format, records, random);

    FileImporter.Result result =
        new FileImporter(cluster.catalog, cluster.store, cluster.topics, _ -> {})
            .importFiles(
                tableName,
                List.of(format == Format.PARQUET ? directory : file),
                ImportOptions.DEFAULTS);

    String description =
        "history=%s, directory=%s, record=%s"
            .formatted(model.history, directoryName, records.getFirst());
    assertThat(result).as(description).isEqualTo(new FileImporter.Result(RECORD_COUNT, 0, 0));
    List<Column> columns =
        cluster.getTable(tableName).getDefinition().schema().columns().stream()
            .filter(column -> !column.isHidden())
            .toList();
    for (List<Object> row : cluster.readRows(cluster.getFiles(tableName), columns)) {
      assertThat(row).as(description).isEqualTo(expectedRows.remove(row.getFirst()));
    }
    assertThat(expectedRows).isEmpty();
  }

  /** Returns the field or the path that fills {@code column}, or null. */
  private static String findSource(RandomColumns model, ModelColumn column, List<String> names) {
    return column.path != null
        ? column.path
        : names.stream().filter(name -> model.findOwner(name) == column).findFirst().orElse(null);
  }

  private static Object convertValue(int value, ModelColumn column) {
    return switch (column.type.kind()) {
      case VARCHAR -> Integer.toString(value);
      case DOUBLE -> (double) value;
      case DECIMAL -> 100L * value;
      default -> (long) value;
    };
  }

  private static Map<String, Object> createNestedValue(Map<String, Integer> values) {
    Map<String, Object> geo = new LinkedHashMap<>();
    geo.put("code", values.get("geo.code"));
    geo.put(
        "tags",
        values.get("geo.tags[1]") instanceof Integer tag ? List.of(99, tag, 98) : List.of(99));
    geo.put("city", values.get("geo.city.zip") instanceof Integer zip ? Map.of("zip", zip) : null);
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
            printer.print(value instanceof Map ? Json.MAPPER.writeValueAsString(value) : value);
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
