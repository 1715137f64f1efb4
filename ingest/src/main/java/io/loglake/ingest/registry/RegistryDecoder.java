package io.loglake.ingest.registry;

import com.google.common.primitives.Ints;
import io.loglake.catalog.RecordFormat;
import io.loglake.catalog.TableOptions;
import io.loglake.core.table.TableDefinition;
import io.loglake.ingest.json.InvalidRecordException;
import io.loglake.ingest.json.RecordDecoder;
import io.loglake.ingest.json.RecordPayload;
import io.loglake.ingest.json.SchemaReader;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;

/**
 * Decodes the Kafka records of a table. They have the registry's header, a zero byte and a
 * big-endian schema id, which is optional for JSON. Throws {@link SchemaUnavailableException} while
 * a binary record's schema cannot be fetched or parsed. Not thread-safe.
 */
public final class RegistryDecoder implements RecordDecoder {
  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final int MAX_READER_COUNT = 256;

  /** A reader retains its schema, also after {@link SchemaRegistry} has evicted that. */
  private static final int MAX_RETAINED_SCHEMA_BYTES = 1 << 20;

  private final SchemaRegistry registry;
  private final RecordFormat format;
  private final boolean waitsForResponses;
  private final Int2ObjectLinkedOpenHashMap<CachedReader> readersBySchemaId =
      new Int2ObjectLinkedOpenHashMap<>();
  private int retainedSchemaBytes;
  private long observedNanos = System.nanoTime();

  private record CachedReader(SchemaReader reader, int schemaBytes) {}

  /** Creates a decoder for a thread with other work, which waits only briefly for a schema. */
  public RegistryDecoder(SchemaRegistry registry, TableDefinition table) {
    this(registry, table, false);
  }

  /** With {@code waitsForResponses}, it waits until each request to the registry has ended. */
  public RegistryDecoder(
      SchemaRegistry registry, TableDefinition table, boolean waitsForResponses) {
    this.registry = registry;
    this.waitsForResponses = waitsForResponses;
    format = TableOptions.parse(table).format();
  }

  /** States that the next records already existed at this value of {@link System#nanoTime}. */
  public void setObservedNanos(long observedNanos) {
    this.observedNanos = observedNanos;
  }

  @Override
  public void decodeRecord(byte[] bytes, int start, int end, RecordPayload payload) {
    if (!format.isJson()) {
      payload.setBinary(start + HEADER_BYTES, end, getReader(readSchemaId(bytes, start, end)));
    } else {
      // No JSON text starts with a zero byte.
      payload.setJson(bytes[start] == 0 ? findJsonObject(bytes, start, end) : start, end);
    }
  }

  int getRetainedSchemaBytes() {
    return retainedSchemaBytes;
  }

  /** JSON describes itself, so its schema is not fetched. */
  private static int findJsonObject(byte[] bytes, int start, int end) {
    int position = start + HEADER_BYTES;
    while (position < end && " \t\r\n".indexOf(bytes[position]) >= 0) {
      position++;
    }
    if (position >= end || bytes[position] != '{') {
      throw new InvalidRecordException(
          "Invalid JSON: the record starts with a zero byte, like a schema registry's header, but no"
              + " object follows. Other encodings need format = 'avro' or 'protobuf'");
    }
    return position;
  }

  private int readSchemaId(byte[] bytes, int start, int end) {
    if (end - start < HEADER_BYTES || bytes[start] != 0 || bytes[start + 1] < 0) {
      throw new InvalidRecordException(
          "Record does not start with a zero byte and a schema id, as format = '%s' requires"
              .formatted(format));
    }
    return Ints.fromBytes(bytes[start + 1], bytes[start + 2], bytes[start + 3], bytes[start + 4]);
  }

  private SchemaReader getReader(int schemaId) {
    CachedReader cached = readersBySchemaId.get(schemaId);
    return cached == null ? addReader(schemaId) : cached.reader;
  }

  private SchemaReader addReader(int schemaId) {
    SchemaLookup.Parsed schema = getSchema(schemaId);
    retainedSchemaBytes += schema.sizeBytes();
    while (!readersBySchemaId.isEmpty()
        && (readersBySchemaId.size() == MAX_READER_COUNT
            || retainedSchemaBytes > MAX_RETAINED_SCHEMA_BYTES)) {
      retainedSchemaBytes -= readersBySchemaId.removeFirst().schemaBytes;
    }
    SchemaReader reader = schema.readerFactory().get();
    readersBySchemaId.put(schemaId, new CachedReader(reader, schema.sizeBytes()));
    return reader;
  }

  private SchemaLookup.Parsed getSchema(int schemaId) {
    return switch (registry.findSchema(schemaId, observedNanos, waitsForResponses)) {
      case SchemaLookup.Parsed schema when schema.format() == format -> schema;
      case SchemaLookup.Parsed schema -> throw createFormatError(schemaId, schema.format());
      case SchemaLookup.Unsupported(String reason) ->
          throw new InvalidRecordException(
              "Schema %d is not supported: %s".formatted(schemaId, reason));
      case SchemaLookup.Missing() ->
          throw new InvalidRecordException(
              "Schema %d does not exist in the schema registry".formatted(schemaId));
      case SchemaLookup.Failed(String _, RecordFormat other)
          when other != null && other != format ->
          throw createFormatError(schemaId, other);
      case SchemaLookup.Failed failure ->
          throw new SchemaUnavailableException(schemaId, failure.cause());
    };
  }

  private InvalidRecordException createFormatError(int schemaId, RecordFormat schemaFormat) {
    return new InvalidRecordException(
        "Schema %d has the format '%s', but the table has format = '%s'"
            .formatted(schemaId, schemaFormat, format));
  }
}
