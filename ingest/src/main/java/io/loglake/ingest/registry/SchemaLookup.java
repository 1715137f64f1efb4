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
import org.jspecify.annotations.Nullable;

/** The result of one attempt to fetch and parse a schema. */
sealed interface SchemaLookup {
  int MAX_REASON_LENGTH = 300;

  record Parsed(RecordFormat format, Supplier<SchemaReader> readerFactory, int sizeBytes)
      implements SchemaLookup {}

  /** The schema has a type other than Avro and Protobuf. */
  record Unsupported(String reason) implements SchemaLookup {}

  /** The id did not exist at the time of the request. */
  record Missing() implements SchemaLookup {}

  /**
   * The id's records may be valid, but cannot be read now.
   *
   * @param format null unless the registry has returned the schema and it could not be parsed
   */
  record Failed(String cause, @Nullable RecordFormat format) implements SchemaLookup {
    Failed(String cause) {
      this(cause, null);
    }
  }

  /** A correction in the registry or a later release can make such a schema readable. */
  static Failed createParseFailure(String reason, @Nullable RecordFormat format) {
    return new Failed(
        "it is invalid or not supported: %s. To reject its records, delete the schema permanently from the registry"
            .formatted(Ascii.truncate(reason, MAX_REASON_LENGTH, "...")),
        format);
  }

  static SchemaLookup parseSource(RegistryClient.Source source) {
    return switch (source.schemaType) {
      case "AVRO" -> parseSchema(RecordFormat.AVRO, source);
      case "PROTOBUF" -> parseSchema(RecordFormat.PROTOBUF, source);
      case "JSON" -> new Unsupported("schemaType=JSON needs a table with format = 'json'");
      default ->
          new Unsupported(
              "schemaType=" + Ascii.truncate(source.schemaType, MAX_REASON_LENGTH, "..."));
    };
  }

  private static SchemaLookup parseSchema(RecordFormat format, RegistryClient.Source source) {
    try {
      if (format == RecordFormat.AVRO) {
        AvroType type = AvroType.parseSchema(List.copyOf(source.textsByName.values()));
        return new Parsed(format, () -> new AvroReader(type), source.sizeBytes);
      }
      ProtobufSchema schema = new ProtobufSchema(ProtoFiles.parseFiles(source.textsByName));
      return new Parsed(format, () -> new ProtobufReader(schema), source.sizeBytes);
    } catch (RuntimeException exception) {
      return createParseFailure(String.valueOf(exception.getMessage()), format);
    } catch (StackOverflowError _) {
      // The libraries' parsers are recursive, and have no depth limit.
      return createParseFailure("types or options are nested too deeply", format);
    }
  }
}
