package io.loglake.ingest.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BytesVector;
import io.loglake.core.vector.LongVector;
import io.loglake.core.vector.MapVector;
import io.loglake.core.vector.Vectors;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordConverterTest {
  /** One nullable column of every type. */
  static final TableSchema SCHEMA =
      createSchema(
          List.of(
              "b",
              "i",
              "l",
              "f",
              "n",
              "s",
              "d",
              "t",
              "m",
              "a_name_of_more_than_twenty_four_bytes",
              "größe"),
          List.of(
              DataType.BOOLEAN,
              DataType.INTEGER,
              DataType.BIGINT,
              DataType.DOUBLE,
              DataType.createDecimal(6, 2),
              DataType.VARCHAR,
              DataType.DATE,
              DataType.TIMESTAMP,
              DataType.MAP,
              DataType.VARCHAR,
              DataType.createDecimal(18, 9)));

  static TableSchema createSchema(List<String> names, List<DataType> types) {
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      columns.add(new Column(10 + 3 * index, names.get(index), types.get(index), true));
    }
    columns.addAll(Column.HIDDEN_COLUMNS);
    return new TableSchema(
        columns, Column.SOURCE_OFFSET.fieldId(), Column.ARRIVAL_TIME.fieldId(), List.of());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      i | {"i":3.0}                             | 3
      i | {"i":"-007"}                          | -7
      i | {"i":-2147483648}                     | -2147483648
      i | {"i":12e2}                            | 1200
      i | {"i":""}                              | null
      i | {"i":"x","i":4}                       | 4
      i | {"i":4,"i":null}                      | null
      i | {"i":1,"I":2}                         | 1
      i | {"I":2,"i":1,"I":"x"}                 | 1
      i | {"I":2}                               | 2
      i | {"\\u0069" : 5 }                      | 5
      i | \uFEFF {"i":6}                        | 6
      i | {"x":{"i":1},"_source_offset":"x","s":null} | null
      i | {}                                    | null
      i | {"I":1,"_i":2}                        | 1
      a_name_of_more_than_twenty_four_bytes | {"aNameOfMoreThanTwentyFourBytes":1} | 1
      a_name_of_more_than_twenty_four_bytes | {"A name of more than twenty-four bytes":1} | 1
      t | {"t":"17/May/2015:08:05:32 +0000"}    | 1431849932000
      t | {"t":"17/May/2015:01:05:32 -0700"}    | 1431849932000
      t | {"t":"Sun, 17 May 2015 08:05:32 GMT"} | 1431849932000
      t | {"t":"May 17, 2015 8:05:32 AM"}       | 1431849932000
      t | {"t":"2015/05/17 08:05:32"}           | 1431849932000
      t | {"t":"2015-05-17 08:05:32 GMT"}       | 1431849932000
      t | {"t":"2015-05-17 08:05:32.5 +0000 UTC"} | 1431849932500
      t | {"t":"20150517T080532Z"}              | 1431849932000
      t | {"t":"20150517T100532.25+0200"}       | 1431849932250
      t | {"t":"1970/1/1 12:01 AM"}             | 60000
      t | {"t":"1970/1/1 12:00 PM"}             | 43200000
      d | {"d":"02-Jan-1970"}                   | 1
      l | {"l":-9223372036854775808}            | -9223372036854775808
      l | {"l":"9223372036854775807"}           | 9223372036854775807
      n | {"n":9999.990}                        | 999999
      n | {"n":"-.5"}                           | -50
      f | {"f":-0.0}                            | -0.0
      f | {"f":"1e-3"}                          | 0.001
      b | {"b":"TRUE"}                          | 1
      s | {"s":""}                              | ``
      s | {"s":1.50e+3}                         | 1.50e+3
      s | {"s":[1, {"a" : null}]}               | [1, {"a" : null}]
      s | {"s":"\\ud83d\\ude00é\\/"}            | 😀é/
      m | {"m":{"a":1,"b":null,"a":[true]}}     | {a=[true], b=null}
      m | {"m":""}                              | null
      d | {"d":"1969-12-31"}                    | -1
      t | {"t":"1970-01-01 00:00:01.9999"}      | 1999
      t | {"t":"1969-12-31T23:59:59.9999Z"}     | -1
      t | {"t":"1970-01-01T05:45:00+0545"}      | 0
      t | {"t":"1970-01-01T05:45:00+05:45"}     | 0
      t | {"t":"1970-01-01T00:00:00-02"}        | 7200000
      t | {"t":"1700000000000"}                 | 1700000000000
      t | {"t":1700000000000.9}                 | 1700000000000
      größe | {"GRÖßE":1}                       | 1000000000
      """)
  void convertsValue(String columnName, String record, String expected) {
    Batch rows = convert(record, EpochUnit.MS).rows();

    int index = SCHEMA.columns().stream().map(Column::name).toList().indexOf(columnName);
    assertThat(rows.rowCount()).isOne();
    assertThat(
            String.valueOf(
                Vectors.getValue(rows.getColumn(index), SCHEMA.columns().get(index).type(), 0)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {"i":3.5}                         | Column i (INTEGER): 3.5 is not an integer
      {"i":2147483648}                  | out of range
      {"l":9223372036854775808}         | out of range
      {"l":18446744073709551617}        | out of range
      {"l":1e999999999}                 | out of range
      {"l":1e-999999999}                | not an integer
      {"l":true}                        | not a number
      {"n":1.234}                       | more than 2 decimal places
      {"n":10000}                       | out of range
      {"f":1e400}                       | out of range
      {"b":2}                           | not true or false
      {"m":[1]}                         | not a JSON object
      {"d":"2023-02-29"}                | not a date
      {"t":1700000000}                  | epoch_unit
      {"t":1700000000000000}            | epoch_unit
      {"t":"2024-01-01T24:00:00"}       | ISO 8601
      {"t":"03/04/2026 10:00:00"}       | unambiguous
      {"t":"2026-03-04 10:00:00 CST"}   | unambiguous
      {"t":"2026-03-04 10:00:00 GMT+2"} | unambiguous
      {"t":"31/Feb/2015:08:05:32"}      | unambiguous
      {"t":"01/Foo/2015:08:05:32"}      | unambiguous
      {"t":"2026/03/04 13:00 PM"}       | unambiguous
      {"payload":{"i":1}}               | No field matches a column, such as b, i, l
      {"x":01}                          | Invalid JSON
      {"x":"\\ud800"}                   | unpaired surrogate
      {"i":1}{"i":2}                    | text after the object
      {"i":1,}                          | Invalid JSON
      {"i":1                            | unexpected end
      [{"i":1}]                         | expected an object
      """)
  void rejectsRecord(String record, String expectedReason) {
    RecordConverter.Batches batches = convert(record, EpochUnit.MS);

    assertThat(batches.rows().rowCount()).isZero();
    assertThat(((BytesVector) batches.rejectedRows().getColumn(0)).getString(0))
        .contains(expectedReason);
    assertThat(((BytesVector) batches.rejectedRows().getColumn(1)).getString(0)).isEqualTo(record);
  }

  @ParameterizedTest
  @CsvSource({
    "S,1700000000.1239",
    "S,\"1700000000.123\"",
    "US,1700000000123999",
    "NS,1700000000123999999"
  })
  void appliesEpochUnit(EpochUnit unit, String value) {
    assertThat(((LongVector) convert("{\"t\":" + value + "}", unit).rows().getColumn(7)).values())
        .containsExactly(1_700_000_000_123L);
  }

  @Test
  void rejectsUnmatchedRecordsAmongRecordsWithOneFieldOrder() {
    RecordConverter converter = new RecordConverter(SCHEMA, EpochUnit.MS);
    for (int offset = 0; offset < 2000; offset++) {
      String record =
          switch (offset) {
            case 900, 1700 -> "{\"x\":1}";
            case 1200 -> "{\"x\":1,\"i\":null}";
            default -> "{\"x\":1,\"i\":2}";
          };
      converter.addRecord(
          record.getBytes(StandardCharsets.UTF_8), 0, record.length(), 0, offset, 0);
    }

    RecordConverter.Batches batches = converter.takeBatches();

    assertThat(batches.rows().rowCount()).isEqualTo(1998);
    assertThat(((LongVector) batches.rejectedRows().getColumn(3)).values()).startsWith(900, 1700);
  }

  @Test
  void acceptsDeepNestingAndWideMapsUpToOneMebibyte() {
    String nested = "{\"i\":1,\"x\":" + "[".repeat(500_000) + "]".repeat(500_000) + "}";
    String largest = nested + " ".repeat(RecordConverter.MAX_RECORD_BYTES - nested.length());
    String wide =
        IntStream.range(0, 80_000)
            .mapToObj(index -> "\"" + index % 70_000 + "\":1")
            .collect(Collectors.joining(",", "{\"m\":{", "}}"));

    assertThat(convert(largest, EpochUnit.MS).rows().rowCount()).isOne();
    assertThat(convert(largest + " ", EpochUnit.MS).rows().rowCount()).isZero();
    assertThat(((MapVector) convert(wide, EpochUnit.MS).rows().getColumn(8)).keys().size())
        .isEqualTo(70_000);
  }

  private static RecordConverter.Batches convert(String record, EpochUnit unit) {
    RecordConverter converter = new RecordConverter(SCHEMA, unit);
    byte[] bytes = record.getBytes(StandardCharsets.UTF_8);
    converter.addRecord(bytes, 0, bytes.length, 0, 0, 0);
    return converter.takeBatches();
  }
}
