package io.loglake.ingest.registry;

import static io.loglake.ingest.registry.ConverterFixture.createColumn;
import static io.loglake.ingest.registry.ConverterFixture.createPathColumn;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.type.DataType;
import io.loglake.format.RowTextLimit;
import io.loglake.ingest.avro.AvroRecords;
import io.loglake.ingest.json.RecordConverter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A binary record becomes no larger a row or batch than a JSON record can. */
class BinaryRecordMemoryTest {
  private static final String NULL_ARRAY = "{\"type\":\"array\",\"items\":\"null\"}";

  @AutoClose private final ConverterFixture fixture = new ConverterFixture();

  @Test
  void rejectsARowOverTheTextLimit() throws IOException {
    fixture.createTable("avro", createColumn("value", DataType.VARCHAR));
    int maxLength = RowTextLimit.MAX_TEXT_BYTES / 4 * 3;

    assertThat(convertValue("\"bytes\"", ByteBuffer.allocate(maxLength))).isInstanceOf(List.class);
    assertThat(convertValue("\"bytes\"", ByteBuffer.allocate(maxLength + 1)))
        .asString()
        .contains("a row can have at most 1 MiB of text: textBytes=1048580");
    assertThat(convertValue(NULL_ARRAY, Collections.nCopies(300_000, null)))
        .asString()
        .contains("a row can have at most 1 MiB of text");
  }

  @Test
  void countsTheEntriesOfAMap() throws IOException {
    fixture.createTable("avro", createColumn("value", DataType.MAP));
    String type = "{\"type\":\"map\",\"values\":" + NULL_ARRAY + "}";
    List<Object> nulls = Collections.nCopies(150_000, null);

    assertThat(convertValue(type, Map.of("a", nulls))).isInstanceOf(List.class);
    assertThat(convertValue(type, Map.of("a", nulls, "b", nulls)))
        .asString()
        .contains("a row can have at most 1 MiB of text");
  }

  @Test
  void limitsTheCopiesOfOverlappingPaths() throws IOException {
    createTableOfEqualPaths(300);

    assertThat(convertValue("\"string\"", "x".repeat(900_000)))
        .asString()
        .contains("overlapping PATHs");
    assertThat(convertValue("\"string\"", "x")).isEqualTo(Collections.nCopies(300, "x"));
  }

  @Test
  void endsABatchByTheTextThatItsRecordsBecome() throws IOException {
    createTableOfEqualPaths(4);
    byte[] record = encodeValue(NULL_ARRAY, Collections.nCopies(20_000, null));
    fixture.convertRecord(record);
    RecordConverter converter = fixture.getConverter();

    while (!converter.isFull()) {
      converter.addRecord(record, 0, record.length, 0, 0, 0);
    }

    assertThat(record.length).isLessThan(10);
    assertThat(Arrays.stream(RowTextLimit.measureRows(converter.takeBatches().rows())).sum())
        .isBetween(4L << 20, 9L << 20);
  }

  private void createTableOfEqualPaths(int columnCount) {
    fixture.createTable(
        "avro",
        IntStream.range(0, columnCount)
            .mapToObj(index -> createPathColumn("copy_" + index, DataType.VARCHAR, "$.value"))
            .toArray(ColumnDefinition[]::new));
  }

  private Object convertValue(String type, Object value) throws IOException {
    return fixture.convertRecord(encodeValue(type, value));
  }

  private byte[] encodeValue(String type, Object value) throws IOException {
    String text =
        "{\"type\":\"record\",\"name\":\"Event\",\"fields\":[{\"name\":\"value\",\"type\":%s}]}"
            .formatted(type);
    Schema schema = new Schema.Parser().parse(text);
    GenericData.Record datum = new GenericData.Record(schema);
    datum.put(0, value);
    return AvroRecords.encodeDatum(fixture.server.registerSchema("AVRO", text), schema, datum);
  }
}
