package io.loglake.integration.differential;

import io.loglake.core.Json;
import io.loglake.integration.differential.ColumnModel.Kind;
import io.loglake.integration.differential.ColumnModel.Scope;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A generated table: sessions of events with hot and NULL keys, timestamp ties, late rows and a
 * column that is added later.
 */
final class TableModel {
  static final int PART_COUNT = 3;
  private static final List<Integer> CARDINALITIES = List.of(1, 2, 7, 40, 300, 3000, 100_000);
  final String name;
  final ColumnModel id = new ColumnModel("row_id", Kind.INTEGER, 0, 0, Scope.ROW);
  final ColumnModel time;
  final ColumnModel key;
  final ColumnModel category;
  private final ColumnModel added;
  private final List<ColumnModel> initialColumns = new ArrayList<>();
  private final String options;
  private final List<Map<String, Object>> rows = new ArrayList<>();
  private int loadedPartCount;

  TableModel(String name, int rowCount, long nowMillis, Random random) {
    this.name = name;
    time = new ColumnModel("time_" + random.nextInt(100), Kind.TIMESTAMP, 0, 0, Scope.ROW);
    key =
        new ColumnModel(
            "key_" + random.nextInt(100),
            choose(random, List.of(Kind.SPARSE, Kind.SPARSE, Kind.INTEGER, Kind.TEXT)),
            rowCount / choose(random, List.of(3, 20, 200)),
            choose(random, List.of(0.0, 0.03, 0.3)),
            Scope.SESSION);
    category =
        new ColumnModel(
            "category_" + random.nextInt(100),
            random.nextInt(5) == 0 ? Kind.INTEGER : Kind.TEXT,
            choose(random, List.of(6, 12, 500)),
            random.nextInt(3) == 0 ? 0.02 : 0,
            Scope.ROW);
    initialColumns.addAll(List.of(id, time, key, category));
    for (Kind kind :
        Stream.concat(Stream.of(Kind.values()), Stream.of(Kind.TEXT, Kind.TEXT, Kind.INTEGER))
            .toList()) {
      initialColumns.add(generateColumn(kind, random));
    }
    added = generateColumn(choose(random, List.of(Kind.values())), random);
    Collections.shuffle(initialColumns, random);
    options =
        "time_column = '%s', kafka_topic = '%s', kafka_partitions = '%d'"
                .formatted(time.name(), name, 1 + random.nextInt(4))
            + (random.nextInt(8) == 0 ? "" : ", bucket_by = '" + key.name() + "'")
            + (random.nextInt(4) == 0 ? "" : ", partition_by = '" + category.name() + "'");
    generateRows(rowCount, nowMillis, random);
  }

  static <T> T choose(Random random, List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private ColumnModel generateColumn(Kind kind, Random random) {
    return new ColumnModel(
        kind.name().toLowerCase(Locale.ROOT) + "_" + initialColumns.size(),
        kind,
        choose(random, CARDINALITIES),
        choose(random, List.of(0.0, 0.0, 0.05, 0.6, 0.97)),
        random.nextInt(3) == 0 ? Scope.SESSION : Scope.ROW);
  }

  private void generateRows(int rowCount, long nowMillis, Random random) {
    long spanMillis = choose(random, List.of(600_000L, 7_200_000L, 3 * 86_400_000L));
    long resolutionMillis = choose(random, List.of(1L, 1000L, 5000L));
    double hotFraction = choose(random, List.of(0.0, 0.1, 0.6));
    while (rows.size() < rowCount) {
      Map<String, Object> session = new HashMap<>();
      listAllColumns().forEach(column -> session.put(column.name(), column.generateValue(random)));
      session.put(
          key.name(),
          random.nextDouble() < key.nullFraction()
              ? null
              : key.getValue(
                  random.nextDouble() < hotFraction ? 1 : random.nextInt(key.cardinality())));
      long timeMillis =
          nowMillis
              - spanMillis
              + spanMillis * rows.size() / rowCount
              - (random.nextInt(25) == 0
                  ? random.nextLong(5 * 86_400_000L)
                  : random.nextLong(60_000));
      for (int remaining = (int) Math.pow(60, random.nextDouble());
          remaining > 0 && rows.size() < rowCount;
          remaining--) {
        Map<String, Object> row = new HashMap<>(session);
        listAllColumns().stream()
            .filter(column -> column.scope() == Scope.ROW)
            .forEach(column -> row.put(column.name(), column.generateValue(random)));
        timeMillis += random.nextInt(4) == 0 ? 0 : random.nextLong(-1000, 8000);
        row.put(time.name(), ColumnModel.formatTime(timeMillis - timeMillis % resolutionMillis));
        row.put(id.name(), (long) rows.size());
        if (rows.size() < rowCount / PART_COUNT) {
          row.remove(added.name());
        }
        rows.add(row);
      }
    }
  }

  private List<ColumnModel> listAllColumns() {
    return Stream.concat(initialColumns.stream(), Stream.of(added)).toList();
  }

  /** Returns the columns that exist once the loaded parts are in the table. */
  List<ColumnModel> listColumns() {
    return loadedPartCount > 1 ? listAllColumns() : initialColumns;
  }

  String getCreateSql() {
    return initialColumns.stream()
        .map(
            column ->
                column.name()
                    + " "
                    + column.kind().sqlType
                    + (column.equals(id) || column.equals(time) ? " NOT NULL" : ""))
        .collect(
            Collectors.joining(", ", "CREATE TABLE " + name + " (", ") WITH (" + options + ")"));
  }

  String getAddColumnSql() {
    return "ALTER TABLE %s ADD COLUMN %s %s".formatted(name, added.name(), added.kind().sqlType);
  }

  /**
   * Marks the next part as loaded and returns its records. The added column has values from the
   * second part on.
   */
  List<String> takeNextPart() {
    int start = getLoadedRowCount();
    loadedPartCount++;
    return formatRecords(start);
  }

  int getLoadedRowCount() {
    return rows.size() * loadedPartCount / PART_COUNT;
  }

  List<String> formatRecords(int start) {
    return rows.subList(start, getLoadedRowCount()).stream()
        .map(row -> new String(Json.encode(row), StandardCharsets.UTF_8))
        .toList();
  }

  /** Returns a literal that is usually a value of some row. */
  String sampleLiteral(ColumnModel column, Random random) {
    Object value = rows.get(random.nextInt(getLoadedRowCount())).get(column.name());
    boolean isStructural = column.equals(id) || column.equals(time);
    return column.formatLiteral(
        value == null || (!isStructural && random.nextInt(12) == 0)
            ? column.getValue(random.nextInt(column.cardinality() + 2))
            : value);
  }
}
