package io.loglake.ingest.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.TableDefinitions;
import io.loglake.core.Json;
import io.loglake.core.table.FieldPath;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Vectors;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PathTreeTest {
  private static final List<String> KEYS = List.of("a", "b", "\\u0061", "c.d");

  @Test
  void readsTheValuesOfJsonPointersInRandomRecords() throws IOException {
    Map<String, String> pointersByPath =
        ImmutableMap.of(
            "a.b",
            "/a/b",
            "$.a.b.a",
            "/a/b/a",
            "a[1]",
            "/a/1",
            "b[0].\"c.d\"",
            "/b/0/c.d",
            "$.\"c.d\"",
            "/c.d");
    List<ColumnDefinition> columns =
        new ArrayList<>(List.of(new ColumnDefinition("a", DataType.VARCHAR, true)));
    pointersByPath
        .keySet()
        .forEach(
            path ->
                columns.add(
                    new ColumnDefinition(
                        "column" + columns.size(), DataType.VARCHAR, true, false, path)));
    List<String> pointers =
        Stream.concat(Stream.of("/a"), pointersByPath.values().stream()).toList();
    Random random = new Random(1);
    // Most records have one field order, so that they are parsed in groups.
    List<String> records =
        Stream.generate(
                () ->
                    (random.nextInt(200) == 0
                            ? "{\"b\":%s,\"c.d\":%s,\"a\":%s,\"b\":%2$s}"
                            : "{\"a\": %s,\"b\":%s,\"c.d\":%s}")
                        .formatted(
                            drawValue(random, 3), drawValue(random, 3), drawValue(random, 1)))
            .limit(4000)
            .toList();

    List<List<Object>> rows = convertRecords(columns, Map.of(), records);

    assertThat(rows).hasSameSizeAs(records);
    for (int row = 0; row < rows.size(); row++) {
      for (int column = 0; column < columns.size(); column++) {
        JsonNode expected = Json.MAPPER.readTree(records.get(row)).at(pointers.get(column));
        String actual = (String) rows.get(row).get(column);
        assertThat(
                actual != null && expected.isContainerNode()
                    ? Json.MAPPER.readTree(actual).toString()
                    : actual)
            .as(records.get(row))
            .isEqualTo(expected.isContainerNode() ? expected.toString() : expected.asText(null));
      }
    }
  }

  @Test
  void rejectsInvalidNestedValuesAndIgnoresTheColumnName() {
    List<String> records =
        Stream.of(
                "{'a':{'b':1,}}",
                "{'a':{,'b':1}}",
                "{'a':{'b':1 'c':2}}",
                "{'a':{'b':1",
                "{'a':{'b':'x'}}",
                "{'a':{'c':1},'number':1}",
                "{'a':{'b':'x','b':2}}",
                "{'$.a.b':3}")
            .map(text -> text.replace('\'', '"'))
            .toList();
    assertThat(
            convertRecords(
                List.of(new ColumnDefinition("number", DataType.BIGINT, false, false, "a.b")),
                Map.of(),
                records))
        .containsExactly(List.of(2L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "$", "$[0]", "a..b", "a[*]", "a.*", "a.\"b", "a[-1]"})
  void refusesAnInvalidPath(String path) {
    assertThatThrownBy(() -> FieldPath.parse(path)).hasMessageContaining("Expected a path");
  }

  @Test
  void roundsDecimalsOnlyWithTheOption() {
    List<ColumnDefinition> columns =
        List.of(new ColumnDefinition("total", DataType.createDecimal(5, 2), true));
    List<String> records =
        Stream.of(
                "502.79999999999995",
                "-0.005",
                "\"1.004\"",
                "1e-999999999",
                "999.995",
                "1e999999999")
            .map("{\"total\":%s}"::formatted)
            .toList();
    assertThat(convertRecords(columns, Map.of(), records)).isEmpty();
    assertThat(convertRecords(columns, Map.of("round_decimals", "true"), records))
        .containsExactly(List.of(50280L), List.of(-1L), List.of(100L), List.of(0L));
  }

  private static String drawValue(Random random, int depth) {
    return switch (random.nextInt(depth == 0 ? 3 : 9)) {
      case 0 -> "null";
      case 1 -> Integer.toString(random.nextInt(100));
      case 2 -> "\"text " + random.nextInt(5) + "\"";
      case 3, 4 ->
          Stream.generate(() -> drawValue(random, depth - 1))
              .limit(random.nextInt(3))
              .collect(Collectors.joining(" , ", "[ ", "]"));
      default ->
          Stream.concat(KEYS.stream(), Stream.of("b"))
              .filter(_ -> random.nextInt(4) > 0)
              .map(key -> "\"" + key + "\" : " + drawValue(random, depth - 1))
              .collect(Collectors.joining(",", "{", " }"));
    };
  }

  private static List<List<Object>> convertRecords(
      List<ColumnDefinition> columns, Map<String, String> options, List<String> records) {
    RecordConverter converter =
        new RecordConverter(TableDefinitions.createTable(1, "events", columns, options));
    for (String record : records) {
      converter.addRecord(record.getBytes(StandardCharsets.UTF_8), 0, record.length(), 0, 0, 0);
    }
    return Vectors.toRows(
        columns.stream().map(ColumnDefinition::type).toList(), converter.takeBatches().rows());
  }
}
