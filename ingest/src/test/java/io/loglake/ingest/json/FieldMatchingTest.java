package io.loglake.ingest.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.TableDefinitions;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.testing.ExpectedFailure;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which columns a field fills. In a history, +a adds a column, -a drops it and a>b renames it. */
class FieldMatchingTest {
  private static final int RECORD_COUNT = 2000;
  private static final ColumnDefinition ID = new ColumnDefinition("id", DataType.BIGINT, true);

  private final LocalCatalog catalog = new LocalCatalog();

  @ParameterizedTest
  @CsvSource({"true, 200", "false, '\"200\"'"})
  void fillsAPathColumnThatSharesItsField(boolean isInteger, String value) {
    catalog.createTable(
        "t",
        List.of(
            new ColumnDefinition("status", isInteger ? DataType.INTEGER : DataType.VARCHAR, true),
            new ColumnDefinition("code", DataType.BIGINT, true, false, "$.status")),
        Map.of());

    assertThat(convertRecords(readTable(), "\"status\":" + value))
        .containsExactly("{code=200, status=200}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          +a a>b                      | "a":1             | {b=1}
          +a a>b +a a>c               | "a":1             | {c=1}
          +a a>b +a a>c               | "A":1             | {c=1}
          +x +a a>b x>a a>c           | "a":1             | {c=1}
          +a a>b +a a>c b>a a>b       | "a":1             | {b=1}
          +a a>b +a -a                | "a":1             | {}
          +a a>b -b                   | "a":1             | {}
          +a -a +a                    | "a":1             | {a=1}
          +a_b +aB -aB                | "aB":1            | {}
          +a_b +aB -aB                | "a_b":1           | {a_b=1}
          +aB -aB +a_b                | "aB":1            | {a_b=1}
          +a_b +aB a_b>c              | "a_b":1,"aB":2    | {aB=2, c=1}
          +a_b a_b>c                  | "a_b":1,"aB":2    | {c=1}
          +a a>b                      | "b":1,"a":2       | {b=1}
          +a +b a>x b>a x>b           | "a":1,"b":2       | {a=1, b=2}
          """)
  void givesAFieldToTheColumnThatTookItsNameLast(String history, String fields, String expected) {
    catalog.createTable("t", List.of(ID), Map.of());
    changeColumns(history);

    assertThat(convertRecords(readTable(), fields)).containsExactly(expected);
  }

  @Test
  void keepsAFormerNameThatAPathColumnTakes() {
    catalog.createTable("t", List.of(ID), Map.of());
    changeColumns("+a a>b");
    catalog.addColumn("t", new ColumnDefinition("a", DataType.BIGINT, true, false, "$.p.a"));

    assertThat(convertRecords(readTable(), "\"a\":1,\"p\":{\"a\":2}"))
        .containsExactly("{a=2, b=1}");
  }

  /** Such a definition has former names, and no aliases. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          +a a>b              | "a":1  | {b=1}
          +a a>b +a           | "a":1  | {a=1}
          +aB aB>c +a_b       | "aB":1 | {a_b=1}
          +a a>b +a a>c       | "a":1  | {c=1}
          +x +a a>b x>a a>c   | "a":1  | {c=1}
          """)
  void matchesTheFormerNamesOfAnEarlierVersion(String history, String fields, String expected) {
    TableDefinition table = TableDefinitions.createTable(1, "t", List.of(ID), Map.of());
    for (String step : Splitter.on(' ').split(history)) {
      List<String> names = Splitter.on('>').splitToList(step);
      table =
          step.startsWith("+")
              ? TableDefinitions.addColumn(table, defineColumn(step.substring(1)))
              : TableDefinitions.renameColumn(table, names.getFirst(), names.getLast());
    }

    assertThat(convertRecords(table, fields)).containsExactly(expected);
  }

  @Test
  @ExpectedFailure(value = "LS2", message = "{b=1}")
  void ignoresTheFieldOfAColumnThatAnEarlierVersionDropped() {
    TableDefinition table =
        TableDefinitions.createTable(1, "t", List.of(ID, defineColumn("a")), Map.of());
    table =
        TableDefinitions.addColumn(
            TableDefinitions.renameColumn(table, "a", "b"), defineColumn("a"));

    assertThat(convertRecords(TableDefinitions.dropColumn(table, "a"), "\"a\":1"))
        .containsExactly("{}");
  }

  @Test
  void changesTheParsingFingerprintIfOnlyTheOwnerOfAnAliasChanges() {
    catalog.createTable("t", List.of(ID), Map.of());
    changeColumns("+a a>b b>a a>b +a a>c");
    long fingerprint = Checkpoint.computeParsingFingerprint(readTable());

    changeColumns("b>a a>b");

    assertThat(Checkpoint.computeParsingFingerprint(readTable())).isNotEqualTo(fingerprint);
  }

  private void changeColumns(String history) {
    for (String step : Splitter.on(' ').split(history)) {
      List<String> names = Splitter.on('>').splitToList(step);
      catalog.changeDefinitions(
          batch -> {
            switch (step.charAt(0)) {
              case '+' -> batch.addColumn("t", defineColumn(step.substring(1)));
              case '-' -> batch.dropColumn("t", step.substring(1));
              default -> batch.renameColumn("t", names.getFirst(), names.getLast());
            }
          });
    }
  }

  private static ColumnDefinition defineColumn(String name) {
    return new ColumnDefinition(name, DataType.BIGINT, true);
  }

  private TableDefinition readTable() {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      return snapshot.findTable("t").orElseThrow().getDefinition();
    }
  }

  /** Returns the distinct rows of enough equal records to be parsed in groups, without NULLs. */
  private static Set<String> convertRecords(TableDefinition table, String fields) {
    RecordConverter converter = new RecordConverter(table);
    byte[] record = "{\"id\":null,%s}".formatted(fields).getBytes(StandardCharsets.UTF_8);
    for (int offset = 0; offset < RECORD_COUNT; offset++) {
      converter.addRecord(record, 0, record.length, 0, offset, 0);
    }
    Batch batch = converter.takeBatches().rows();
    assertThat(batch.rowCount()).isEqualTo(RECORD_COUNT);
    Set<String> rows = new HashSet<>();
    for (int row = 0; row < RECORD_COUNT; row++) {
      Map<String, Object> values = new TreeMap<>();
      for (int index = 0; index < table.schema().columns().size(); index++) {
        Column column = table.schema().columns().get(index);
        if (!Column.HIDDEN_COLUMNS.contains(column)
            && Vectors.getValue(batch.getColumn(index), column.type(), row)
                instanceof Object value) {
          values.put(column.name(), value);
        }
      }
      rows.add(values.toString());
    }
    return rows;
  }
}
