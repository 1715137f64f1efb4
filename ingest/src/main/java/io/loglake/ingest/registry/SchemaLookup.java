package io.loglake.ingest.registry;

import com.google.common.base.Ascii;
import io.loglake.catalog.RecordFormat;
import io.loglake.ingest.avro.AvroReader;
import io.loglake.ingest.avro.AvroType;
import io.loglake.ingest.json.SchemaReader;
import io.loglake.ingest.protobuf.ProtoFiles;
import io.loglake.ingest.protobuf.ProtobufReader;
import io.loglake.ingest.protobuf.ProtobufSchema;
import java.util.List;
import java.util.function.Supplier;

/** The result of one attempt to fetch and parse a schema. */
sealed interface SchemaLookup {
  int MAX_REASON_LENGTH = 300;

  record Parsed(RecordFormat format, Supplier<SchemaReader> readerFactory, int sizeBytes)
      implements SchemaLookup {}

  /** The schema exists, but no later attempt could use it. */
  record Unsupported(String reason) implements SchemaLookup {}

  /** The id did not exist at the time of the request. */
  record Missing() implements SchemaLookup {}

  /** The registry gave no answer about the id. */
  record Failed(String cause) implements SchemaLookup {}

  static SchemaLookup parseSource(RegistryClient.Source source) {
    try {
      return switch (source.schemaType) {
        case "AVRO" -> {
          AvroType type = AvroType.parseSchema(List.copyOf(source.textsByName.values()));
          yield new Parsed(RecordFormat.AVRO, () -> new AvroReader(type), source.sizeBytes);
        }
        case "PROTOBUF" -> {
          ProtobufSchema schema = new ProtobufSchema(ProtoFiles.parseFiles(source.textsByName));
          yield new Parsed(
              RecordFormat.PROTOBUF, () -> new ProtobufReader(schema), source.sizeBytes);
        }
        case "JSON" -> new Unsupported("schemaType=JSON needs a table with format = 'json'");
        default ->
            new Unsupported(
                "schemaType=" + Ascii.truncate(source.schemaType, MAX_REASON_LENGTH, "..."));
      };
    } catch (RuntimeException exception) {
      return new Unsupported(
          Ascii.truncate(String.valueOf(exception.getMessage()), MAX_REASON_LENGTH, "..."));
    } catch (StackOverflowError _) {
      // The libraries' parsers are recursive, and have no depth limit.
      return new Unsupported("types or options are nested too deeply");
    }
  }
}
