package io.loglake.ingest.registry;

import com.google.common.primitives.Ints;
import io.loglake.catalog.RecordFormat;
import io.loglake.catalog.TableOptions;
import io.loglake.core.table.TableDefinition;
import io.loglake.ingest.json.InvalidRecordException;
import io.loglake.ingest.json.RecordDecoder;
import io.loglake.ingest.json.RecordLimits;
import io.loglake.ingest.json.ValueSink;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Decodes values that start with a zero byte and a big-endian schema id. It throws {@link
 * SchemaUnavailableException} while the registry gives no answer. Not thread-safe.
 */
public final class RegistryDecoder implements RecordDecoder {
  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final int MAX_DECODER_COUNT = 64;

  private final SchemaRegistry registry;
  private final RecordFormat format;
  private final Int2ObjectLinkedOpenHashMap<RecordDecoder> decodersBySchemaId =
      new Int2ObjectLinkedOpenHashMap<>();
  private long observedNanos = System.nanoTime();

  private RegistryDecoder(SchemaRegistry registry, RecordFormat format) {
    this.registry = registry;
    this.format = format;
  }

  /** Returns null for a table of JSON records. */
  public static @Nullable RegistryDecoder createForTable(
      SchemaRegistry registry, TableDefinition table) {
    RecordFormat format = TableOptions.parse(table).format();
    return format == RecordFormat.JSON ? null : new RegistryDecoder(registry, format);
  }

  /** States that the next records already existed at this value of {@link System#nanoTime}. */
  public void setObservedNanos(long observedNanos) {
    this.observedNanos = observedNanos;
  }

  @Override
  public void decodeRecord(byte[] bytes, int start, int end, ValueSink row, RecordLimits limits)
      throws IOException {
    int schemaId =
        Ints.fromBytes(bytes[start + 1], bytes[start + 2], bytes[start + 3], bytes[start + 4]);
    if (end - start < HEADER_BYTES || bytes[start] != 0 || schemaId < 0) {
      throw new InvalidRecordException(
          "Record does not start with a zero byte and a schema id, as format = '%s' requires"
              .formatted(format));
    }
    RecordDecoder decoder = decodersBySchemaId.get(schemaId);
    if (decoder == null) {
      decoder = createDecoder(schemaId);
      if (decodersBySchemaId.size() == MAX_DECODER_COUNT) {
        decodersBySchemaId.removeFirst();
      }
      decodersBySchemaId.put(schemaId, decoder);
    }
    decoder.decodeRecord(bytes, start + HEADER_BYTES, end, row, limits);
  }

  private RecordDecoder createDecoder(int schemaId) {
    return switch (registry.findSchema(schemaId, observedNanos)) {
      case SchemaLookup.Parsed schema when schema.format() == format ->
          schema.decoderFactory().get();
      case SchemaLookup.Parsed schema ->
          throw new InvalidRecordException(
              "Schema %d has the format '%s', but the table has format = '%s'"
                  .formatted(schemaId, schema.format(), format));
      case SchemaLookup.Unsupported(String reason) ->
          throw new InvalidRecordException(
              "Schema %d is invalid or not supported: %s".formatted(schemaId, reason));
      case SchemaLookup.Missing() ->
          throw new InvalidRecordException(
              "Schema %d does not exist in the schema registry".formatted(schemaId));
      case SchemaLookup.Failed(String cause) ->
          throw new SchemaUnavailableException(schemaId, cause);
    };
  }
}
