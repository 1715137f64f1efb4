package io.loglake.ingest.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.TableDefinitions;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DebeziumDecoderTest {
  private static final TableDefinition TABLE =
      TableDefinitions.createTable(
          1,
          "users",
          List.of(
              new ColumnDefinition("name", DataType.VARCHAR, false),
              new ColumnDefinition("id", DataType.BIGINT, true),
              new ColumnDefinition("region", DataType.VARCHAR, true),
              new ColumnDefinition("version", DataType.BIGINT, true),
              new ColumnDefinition("born", DataType.DATE, true),
              new ColumnDefinition("seen", DataType.TIMESTAMP, true),
              new ColumnDefinition("credit", DataType.createDecimal(9, 2), true),
              new ColumnDefinition("traits", DataType.JSONB, true)),
          Map.of(
              "source", "none",
              "format", "debezium-json",
              "primary_key", "region,id",
              "sequence_column", "version"));
  private static final String KEY = "'id': 7, 'region': 'eu'";
  private static final String SCHEMA =
      """
      {'type': 'struct', 'fields': [{'field': 'after', 'fields': [
        {'field': 'version', 'name': 'io.debezium.time.MicroTimestamp'},
        {'field': 'seen', 'name': 'io.debezium.time.MicroTimestamp'},
        {'field': 'credit', 'name': 'org.apache.kafka.connect.data.Decimal', 'parameters': {'scale': '2'}}]}]}""";

  private final RecordConverter converter = new RecordConverter(TABLE, RecordDecoder.PLAIN_JSON);

  @Test
  void separatesRowsAndDeletionsAndIgnoresTombstones() {
    RecordConverter.Batches batches =
        convertRecords(
            "{'before': null, 'after': {'name': 'a', %s}, 'source': {'op': 'd'}, 'op': 'c'}",
            "{'op': 'd', 'before': {%s}, 'after': null}",
            null,
            "{'schema': null, 'payload': null}",
            " null ",
            "{'payload': {'op': 'u', 'before': {'id': 1}, 'after': {%s, 'name': 'b'}}, 'schema': {}}",
            "{'op': 'd', 'before': {'name': '', 'seen': 0, 'version': 0, 'id': 8, 'region': 'us'}}",
            "{'op': 'd', 'before': {'name': 'c', 'version': 5, %s}}",
            "{'op': 'r', 'after': {'name': 'd', %s}}");

    assertThat(formatRows(TABLE.schema(), batches.rows()))
        .containsExactly(
            "[a, 7, eu, null, null, null, null, null, 3, 0, 100]",
            "[b, 7, eu, null, null, null, null, null, 3, 5, 100]",
            "[d, 7, eu, null, null, null, null, null, 3, 8, 100]");
    TableSchema tombstoneSchema =
        PrimaryKey.findKey(TABLE).orElseThrow().createTombstoneSchema(TABLE.schema());
    assertThat(formatRows(tombstoneSchema, batches.tombstones()))
        .containsExactly(
            "[eu, 7, null, 3, 1, 100]", "[us, 8, null, 3, 6, 100]", "[eu, 7, 5, 3, 7, 100]");
    assertThat(batches.rejectedRows().rowCount()).isZero();
  }

  @Test
  void convertsDebeziumsEncodings() {
    String event = "{'schema': " + SCHEMA + ", 'payload': {'op': 'c', 'after': {'name': '', %s, ";
    RecordConverter.Batches batches =
        convertRecords(
            "{'op': 'c', 'after': {'name': '', %s, 'born': -365, 'traits': '{\\'b\\':1}'}}",
            event + "'version': 1500, 'seen': -1500, 'credit': '1234', 'born': '1970-01-03'}}}",
            event + "'seen': null, 'credit': 12.5, 'traits': [1]}}}",
            "{'op': 'c', 'after': {'name': '', %s, 'credit': '1234'}}",
            event.replace(
                    "org.apache.kafka.connect.data.Decimal",
                    "io.debezium.data.VariableScaleDecimal")
                + "'credit': {'scale': 1, 'value': 'AQA='}}}}");

    assertThat(formatRows(TABLE.schema(), batches.rows()))
        .containsExactly(
            "[, 7, eu, null, -365, null, null, {\"b\": 1}, 3, 0, 100]",
            "[, 7, eu, 1500, 2, -2, -2658824, null, 3, 1, 100]",
            "[, 7, eu, null, null, null, 1250, [1], 3, 2, 100]",
            "[, 7, eu, null, null, null, 123400, null, 3, 3, 100]",
            "[, 7, eu, null, null, null, 2560, null, 3, 4, 100]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'op': 'c', 'after': {'name': 'a', 'id': 1}} | Column region is in the primary key
          {'op': 'd', 'before': {'region': 'eu', 'id': null}} | Column id is in the primary key
          {'op': 'd', 'before': {'region': 'eu', 'id': 'x'}} | Column id (BIGINT)
          {'op': 'd', 'before': null} | needs an object in its field before
          {'op': 'u', 'before': {%s}} | needs an object in its field after
          {'op': 'u', 'after': {%s}} | Column name is NOT NULL
          {'op': 'c', 'after': {'name': 'a', %s, 'born': 20270101}} | is out of range
          {'op': 't'} | op "t" is not supported
          {'name': 'a', %s} | no change event
          {'op': 'c', 'after': {'name': 'a', %s},} | Invalid JSON
          {'op': 'c', 'after': {'name': 'a', %s}} x | text after the object
          [] | Invalid JSON
          """)
  void rejectsARecordWithAReason(String record, String expectedReason) {
    RecordConverter.Batches batches = convertRecords(record);

    assertThat(batches.countRecords()).isOne();
    assertThat((String) Vectors.getValue(batches.rejectedRows().getColumn(0), DataType.VARCHAR, 0))
        .contains(expectedReason);
  }

  @Test
  void keepsDamagedRecordsFromAffectingTheNextOne() {
    String row = "{'name': 'a', %s, 'seen': 1500, 'credit': 'AQA='}";
    byte[] valid =
        encodeRecord("{'schema': " + SCHEMA + ", 'payload': {'op': 'c', 'after': " + row + "}}");
    byte[] deletion =
        encodeRecord("{'schema': " + SCHEMA + ", 'payload': {'op': 'd', 'before': " + row + "}}");
    Random random = new Random(1);
    for (int attempt = 0; attempt < 20_000; attempt++) {
      byte[] source = random.nextBoolean() ? valid : deletion;
      byte[] damaged =
          Arrays.copyOf(
              source, random.nextInt(4) == 0 ? random.nextInt(1, source.length) : source.length);
      damaged[random.nextInt(damaged.length)] = source[random.nextInt(source.length)];
      converter.addRecord(damaged, 0, damaged.length, 0, 0, 0);
      converter.addRecord(valid, 0, valid.length, 0, 1, 0);
      RecordConverter.Batches batches = converter.takeBatches();

      assertThat(batches.countRecords()).isEqualTo(2);
      assertThat(formatRows(TABLE.schema(), batches.rows()).getLast())
          .isEqualTo("[a, 7, eu, null, null, 1, 256, null, 0, 1, 0]");
    }
  }

  private RecordConverter.Batches convertRecords(@Nullable String... records) {
    for (int offset = 0; offset < records.length; offset++) {
      byte[] bytes = records[offset] instanceof String record ? encodeRecord(record) : null;
      converter.addRecord(bytes, 0, bytes == null ? 0 : bytes.length, 3, offset, 100);
    }
    return converter.takeBatches();
  }

  private static byte[] encodeRecord(String template) {
    return template.replace("%s", KEY).replace('\'', '"').getBytes(UTF_8);
  }

  private static List<String> formatRows(TableSchema schema, Batch rows) {
    List<DataType> types =
        Lists.transform(
            schema.columns(),
            column -> column.type().isLongBacked() ? DataType.BIGINT : DataType.VARCHAR);
    return Vectors.toRows(types, rows).stream().map(Object::toString).toList();
  }
}
