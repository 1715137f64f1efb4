package io.loglake.ingest;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Vectors;
import io.loglake.ingest.avro.AvroRecords;
import io.loglake.ingest.json.EpochUnit;
import io.loglake.ingest.json.RecordConverter;
import io.loglake.ingest.protobuf.ProtobufRecords;
import io.loglake.ingest.registry.MockRegistry;
import io.loglake.ingest.registry.RegistryDecoder;
import io.loglake.ingest.registry.SchemaRegistry;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventJsonEncoder;
import io.loglake.workload.EventSchema;
import io.loglake.workload.EventStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;

/** Prints the single-thread CPU cost of converting the reference events from one format. */
final class RecordFormatBenchmark {
  private static final List<Column> COLUMNS =
      EventSchema.TABLE_SCHEMA.columns().stream().filter(column -> !column.isHidden()).toList();
  private static final Schema AVRO_SCHEMA =
      new Schema.Parser()
          .parse(
              COLUMNS.stream()
                  .map(RecordFormatBenchmark::formatAvroField)
                  .collect(
                      Collectors.joining(",", "{'type':'record','name':'Event','fields':[", "]}"))
                  .replace('\'', '"'));
  private static final String PROTOBUF_SCHEMA =
      COLUMNS.stream()
          .map(RecordFormatBenchmark::formatProtobufField)
          .collect(
              Collectors.joining(
                  "",
                  "syntax = 'proto3'; import 'google/protobuf/timestamp.proto'; message Event {",
                  "}"));
  private static final Descriptor PROTOBUF_TYPE =
      ProtobufRecords.parseFirstMessage(PROTOBUF_SCHEMA);

  private RecordFormatBenchmark() {}

  /** Arguments: the format, the seconds of traffic at 125,000 records/s, and the pass count. */
  public static void main(String[] arguments) throws IOException {
    String format = arguments[0];
    List<byte[]> records = new ArrayList<>();
    EventJsonEncoder encoder = new EventJsonEncoder();
    long startMillis = 1_800_000_000_000L;
    new EventStream(EventGenerator.create(1, 125_000), startMillis, _ -> true)
        .advanceTo(
            startMillis + (long) (1000 * Double.parseDouble(arguments[1])),
            event -> records.add(encoder.encodeEvent(event)));
    RecordConverter jsonConverter = new RecordConverter(EventSchema.TABLE_SCHEMA, EpochUnit.MS);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    int[] starts = new int[records.size() + 1];
    for (int index = 0; index < records.size(); index++) {
      byte[] record = records.get(index);
      if (!format.equals("json")) {
        jsonConverter.addRecord(record, 0, record.length, 0, 0, 0);
        List<Object> row = listRows(jsonConverter.takeBatches()).getFirst();
        record = format.equals("avro") ? encodeAvro(row) : encodeProtobuf(row);
      }
      output.write(record);
      starts[index + 1] = output.size();
    }
    records.clear();
    try (MockRegistry server = new MockRegistry();
        SchemaRegistry registry = server.createClient()) {
      server.registerSchema("AVRO", AVRO_SCHEMA.toString());
      server.registerSchema("PROTOBUF", PROTOBUF_SCHEMA);
      var table =
          new TableDefinition(1, "events", EventSchema.TABLE_SCHEMA, Map.of("format", format));
      measurePasses(
          format,
          new RecordConverter(table, new RegistryDecoder(registry, table, true)),
          output.toByteArray(),
          starts,
          Integer.parseInt(arguments[2]));
    }
  }

  private static void measurePasses(
      String format, RecordConverter converter, byte[] bytes, int[] starts, int passCount) {
    long[] checksum = {0};
    convertRecords(
        converter,
        bytes,
        starts,
        batches -> listRows(batches).forEach(row -> checksum[0] += row.hashCode()));
    int recordCount = starts.length - 1;
    long[] nanos = new long[passCount];
    for (int pass = 0; pass < passCount; pass++) {
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      convertRecords(converter, bytes, starts, _ -> {});
      nanos[pass] =
          (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / recordCount;
    }
    Arrays.sort(nanos);
    System.out.printf(
        "%s: %d records of %d bytes; ns/record: best %d, median %d, zstd decompression %d; checksum %x%n",
        format,
        recordCount,
        bytes.length / recordCount,
        nanos[0],
        nanos[passCount / 2],
        measureDecompression(bytes, starts, passCount) / recordCount,
        checksum[0]);
  }

  /** Returns the best CPU time in nanoseconds, for batches of 1,000 values. */
  private static long measureDecompression(byte[] bytes, int[] starts, int passCount) {
    List<byte[]> frames = new ArrayList<>();
    for (int index = 0; index + 1 < starts.length; index += 1000) {
      int end = starts[Math.min(index + 1000, starts.length - 1)];
      frames.add(Zstd.compress(Arrays.copyOfRange(bytes, starts[index], end), 1));
    }
    byte[] target = new byte[1 << 20];
    long bestNanos = Long.MAX_VALUE;
    try (ZstdDecompressCtx zstd = new ZstdDecompressCtx()) {
      for (int pass = 0; pass < passCount; pass++) {
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        frames.forEach(frame -> zstd.decompress(target, frame));
        bestNanos =
            Math.min(
                bestNanos, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start);
      }
    }
    return bestNanos;
  }

  private static void convertRecords(
      RecordConverter converter,
      byte[] bytes,
      int[] starts,
      Consumer<RecordConverter.Batches> consumer) {
    for (int index = 0; index + 1 < starts.length; index++) {
      converter.addRecord(bytes, starts[index], starts[index + 1] - starts[index], 0, index, 0);
      if (converter.isFull()) {
        consumer.accept(converter.takeBatches());
      }
    }
    consumer.accept(converter.takeBatches());
  }

  private static List<List<Object>> listRows(RecordConverter.Batches batches) {
    return Vectors.toRows(COLUMNS.stream().map(Column::type).toList(), batches.rows());
  }

  private static String formatAvroField(Column column) {
    String type =
        switch (column.type().kind()) {
          case INTEGER -> "'int'";
          case BIGINT -> "'long'";
          case TIMESTAMP -> "{'type':'long','logicalType':'timestamp-millis'}";
          case DECIMAL -> "{'type':'bytes','logicalType':'decimal','precision':12,'scale':2}";
          case MAP -> "{'type':'map','values':'string'}";
          default -> "'string'";
        };
    return "{'name':'%s','type':%s}"
        .formatted(column.name(), column.nullable() ? "['null'," + type + "]" : type);
  }

  private static String formatProtobufField(Column column) {
    String type =
        switch (column.type().kind()) {
          case INTEGER -> "optional int32";
          case BIGINT -> "optional int64";
          case TIMESTAMP -> "google.protobuf.Timestamp";
          case DECIMAL -> "optional double";
          case MAP -> "map<string, string>";
          default -> "optional string";
        };
    return "%s %s = %d;".formatted(type, column.name(), COLUMNS.indexOf(column) + 1);
  }

  private static byte[] encodeAvro(List<Object> row) throws IOException {
    GenericData.Record record = new GenericData.Record(AVRO_SCHEMA);
    for (int index = 0; index < row.size(); index++) {
      TypeKind kind = COLUMNS.get(index).type().kind();
      record.put(
          index,
          switch (row.get(index)) {
            case Long number when kind == TypeKind.DECIMAL ->
                ByteBuffer.wrap(BigInteger.valueOf(number).toByteArray());
            case Long number when kind == TypeKind.INTEGER -> number.intValue();
            case null, default -> row.get(index);
          });
    }
    return AvroRecords.encodeDatum(1, AVRO_SCHEMA, record);
  }

  private static byte[] encodeProtobuf(List<Object> row) {
    DynamicMessage.Builder message = DynamicMessage.newBuilder(PROTOBUF_TYPE);
    for (FieldDescriptor field : PROTOBUF_TYPE.getFields()) {
      Object value = row.get(field.getIndex());
      if (value instanceof Map<?, ?> entries) {
        entries.forEach(
            (key, text) -> message.addRepeatedField(field, createPair(field, key, text)));
      } else if (value instanceof Long number) {
        switch (COLUMNS.get(field.getIndex()).type().kind()) {
          case INTEGER -> message.setField(field, number.intValue());
          case DECIMAL -> message.setField(field, number / 100.0);
          case TIMESTAMP ->
              message.setField(
                  field, createPair(field, number / 1000, (int) (number % 1000) * 1_000_000));
          default -> message.setField(field, number);
        }
      } else if (value != null) {
        message.setField(field, value);
      }
    }
    return ProtobufRecords.addHeader(2, message.build().toByteArray());
  }

  private static DynamicMessage createPair(FieldDescriptor field, Object first, Object second) {
    Descriptor type = field.getMessageType();
    return DynamicMessage.newBuilder(type)
        .setField(type.findFieldByNumber(1), first)
        .setField(type.findFieldByNumber(2), second)
        .build();
  }
}
