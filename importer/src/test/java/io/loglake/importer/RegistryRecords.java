package io.loglake.importer;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import io.loglake.core.Json;
import io.loglake.ingest.avro.AvroRecords;
import io.loglake.ingest.protobuf.ProtobufRecords;
import io.loglake.ingest.registry.MockRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;

/** Encodes the records of {@link FieldMappingTest} in the schema registry's wire format. */
final class RegistryRecords {
  private static final String AVRO_GEO_TYPE =
      """
      {'type':'record','name':'Geo','fields':[
        {'name':'code','type':['null','long']},
        {'name':'tags','type':{'type':'array','items':'long'}},
        {'name':'city','type':['null',{'type':'map','values':'long'}]}]}
      """;
  private static final String PROTOBUF_GEO_TYPE =
      """
      message Geo { optional sint64 code = 1; repeated int64 tags = 2; City city = 3; }
      message City { int64 zip = 1; }
      """;

  private RegistryRecords() {}

  static List<byte[]> encodeJson(List<Map<String, Object>> records) {
    return records.stream().map(record -> MockRegistry.addHeader(1, Json.encode(record))).toList();
  }

  static List<byte[]> encodeAvro(MockRegistry registry, List<Map<String, Object>> records)
      throws IOException {
    String text =
        records.getFirst().keySet().stream()
            .map(
                name ->
                    "{'name':'%s','type':%s}"
                        .formatted(
                            name,
                            name.equals("geo")
                                ? AVRO_GEO_TYPE
                                : "['null','long','string',{'type':'array','items':'long'}]"))
            .collect(Collectors.joining(",", "{'type':'record','name':'Event','fields':[", "]}"))
            .replace('\'', '"');
    Schema schema = new Schema.Parser().parse(text);
    int schemaId = registry.registerSchema("AVRO", text);
    List<byte[]> values = new ArrayList<>();
    for (Map<String, Object> record : records) {
      values.add(AvroRecords.encodeDatum(schemaId, schema, createDatum(schema, record)));
    }
    return values;
  }

  static List<byte[]> encodeProtobuf(MockRegistry registry, List<Map<String, Object>> records) {
    List<String> names = List.copyOf(records.getFirst().keySet());
    String text =
        IntStream.range(0, names.size())
            .mapToObj(
                index -> {
                  String name = names.get(index);
                  String type =
                      switch (records.stream()
                          .map(record -> record.get(name))
                          .filter(Objects::nonNull)
                          .findFirst()
                          .orElse(0L)) {
                        case Map<?, ?> _ -> "optional Geo";
                        case List<?> _ -> "repeated int64";
                        case String _ -> "optional string";
                        default -> "optional int64";
                      };
                  return "%s %s = %d;".formatted(type, name, 100 - 7 * index);
                })
            .collect(
                Collectors.joining(
                    "", "syntax = 'proto3'; message Event {", "}" + PROTOBUF_GEO_TYPE));
    Descriptor type = ProtobufRecords.parseFirstMessage(text);
    int schemaId = registry.registerSchema("PROTOBUF", text);
    return records.stream()
        .map(
            record ->
                ProtobufRecords.addHeader(schemaId, createMessage(type, record).toByteArray()))
        .toList();
  }

  private static GenericData.Record createDatum(Schema schema, Map<?, ?> values) {
    GenericData.Record datum = new GenericData.Record(schema);
    for (Schema.Field field : schema.getFields()) {
      Object value = values.get(field.name());
      datum.put(
          field.pos(),
          field.name().equals("geo") ? createDatum(field.schema(), (Map<?, ?>) value) : value);
    }
    return datum;
  }

  private static DynamicMessage createMessage(Descriptor type, Map<?, ?> values) {
    DynamicMessage.Builder message = DynamicMessage.newBuilder(type);
    for (FieldDescriptor field : type.getFields()) {
      switch (values.get(field.getName())) {
        case null -> {}
        case Map<?, ?> nested ->
            message.setField(field, createMessage(field.getMessageType(), nested));
        case Object value -> message.setField(field, value);
      }
    }
    return message.build();
  }
}
