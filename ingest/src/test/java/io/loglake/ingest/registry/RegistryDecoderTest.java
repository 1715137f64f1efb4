package io.loglake.ingest.registry;

import static io.loglake.ingest.registry.ConverterFixture.createColumn;
import static io.loglake.ingest.registry.ConverterFixture.createPathColumn;
import static io.loglake.ingest.registry.MockRegistry.addHeader;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.ingest.json.RecordConverter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegistryDecoderTest {
  private static final String SCHEMA =
      "{\"type\":\"record\",\"name\":\"Event\",\"fields\":[{\"name\":\"id\",\"type\":\"long\"}]}";

  @AutoClose private final ConverterFixture fixture = new ConverterFixture();

  /** There are enough records to be parsed in groups, and the ids have every byte value. */
  @Test
  void readsJsonWithAndWithoutAHeaderAndKeepsItInRejectedRecords() {
    fixture.createTable(
        "json",
        createColumn("id", DataType.INTEGER),
        createPathColumn("b", DataType.VARCHAR, "$.a.b"));
    RecordConverter converter = fixture.getConverter();
    List<List<Object>> expectedRows = new ArrayList<>();
    List<Object> expectedPayloads = new ArrayList<>();
    Random random = new Random(1);
    for (long id = 0; id < 4000; id++) {
      boolean isValid = random.nextInt(300) > 0;
      String indent = random.nextInt(300) == 0 ? "\n " : "";
      byte[] json =
          "%s{\"id\":%s,\"a\":{\"b\":\"v%d\"}}"
              .formatted(indent, isValid ? id : "1.5", id)
              .getBytes(StandardCharsets.UTF_8);
      byte[] record = random.nextInt(4) == 0 ? json : addHeader(random.nextInt() >>> 1, json);
      converter.addRecord(record, 0, record.length, 0, id, 0);
      if (isValid) {
        expectedRows.add(List.of(id, "v" + id));
      } else {
        expectedPayloads.add(record);
      }
    }

    RecordConverter.Batches batches = converter.takeBatches();

    assertThat(Vectors.toRows(List.of(DataType.INTEGER, DataType.VARCHAR), batches.rows()))
        .isEqualTo(expectedRows);
    Batch rejectedRows = batches.rejectedRows();
    assertThat(Vectors.toRows(List.of(DataType.VARCHAR, DataType.BINARY), rejectedRows))
        .isNotEmpty()
        .map(List::getLast)
        .containsExactlyElementsOf(expectedPayloads);
    assertThat(fixture.server.authorizations).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"00", "0000000001", "000000000120", "00000000010e", "0000000001000807"})
  void namesTheFormatOptionForAHeaderWithoutJson(String hex) {
    fixture.createTable("json", createColumn("id", DataType.INTEGER));

    assertThat(fixture.convertRecord(HexFormat.of().parseHex(hex)))
        .asString()
        .contains("schema registry's header", "format = 'avro'");
  }

  @Test
  void rejectsNoLaterRecordAfterAnOutageDuringAForcedRejection() {
    fixture.createTable("avro", createColumn("id", DataType.BIGINT));
    byte[] record = addHeader(fixture.server.registerSchema("AVRO", SCHEMA), new byte[] {14});
    fixture.convertRecord(record);
    fixture.server.forcedResponse = new MockRegistry.Response(503, "{}");

    assertThatThrownBy(
            () ->
                fixture
                    .getConverter()
                    .rejectRecord(addHeader(2, new byte[1]), 0, 6, 0, 0, 0, "forced"))
        .isInstanceOf(SchemaUnavailableException.class);

    assertThat(fixture.convertRecord(record)).isEqualTo(List.of(7L));
  }

  @Test
  void retainsBoundedSchemasAndReadsEvictedOnesAgain() {
    fixture.createTable("avro", createColumn("id", DataType.BIGINT));
    for (int count = 0; count < 5; count++) {
      fixture.server.registerSchema("AVRO", SCHEMA + " ".repeat(400_000));
    }

    for (int index = 0; index < 10; index++) {
      assertThat(fixture.convertRecord(addHeader(1 + index % 5, new byte[] {14})))
          .isEqualTo(List.of(7L));
      assertThat(fixture.getDecoder().getRetainedSchemaBytes()).isBetween(400_000, 1 << 20);
    }
    assertThat(fixture.server.authorizations).hasSize(5);
  }
}
