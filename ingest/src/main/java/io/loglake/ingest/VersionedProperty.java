package io.loglake.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.Zstd;
import io.loglake.catalog.Catalog;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** A catalog property that holds one record as JSON with a format version. */
public final class VersionedProperty<T> {
  private static final int FORMAT_VERSION = 1;

  /** The value is the Base64 text of a version 1 envelope, compressed with Zstandard. */
  private static final int COMPRESSED_FORMAT_VERSION = 2;

  /** The positions of thousands of partitions would exceed the catalog's limit. */
  private static final int MAX_UNCOMPRESSED_BYTES = 256 << 10;

  private static final int COMPRESSION_LEVEL = 19;

  private final Catalog catalog;
  private final String key;
  private final Class<T> type;
  private volatile @Nullable Entry<T> lastEntry;

  /** A decoded value and the property version to pass to {@link #compareAndSet}. */
  public record Entry<T>(long version, @Nullable T value) {}

  private record Envelope(int formatVersion, JsonNode value) {}

  public VersionedProperty(Catalog catalog, String key, Class<T> type) {
    this.catalog = catalog;
    this.key = key;
    this.type = type;
  }

  /** Reads the local catalog replica. The value is null if the property is absent. */
  public Entry<T> read() {
    Catalog.Property property = catalog.getProperties(key).get(key);
    if (property == null) {
      return new Entry<>(0, null);
    }
    Entry<T> entry = lastEntry;
    if (entry == null || entry.version() != property.version()) {
      entry = new Entry<>(property.version(), decode(property.value(), type));
      lastEntry = entry;
    }
    return entry;
  }

  public boolean compareAndSet(long expectedVersion, @Nullable T value) {
    return catalog.compareAndSetProperty(
        key, expectedVersion, value == null ? null : encode(value));
  }

  /** Decodes a property value; throws {@code DATA_CORRUPTED} for an unknown format version. */
  public static <T> T decode(String text, Class<T> type) {
    Envelope envelope = Json.decode(text.getBytes(StandardCharsets.UTF_8), Envelope.class);
    if (envelope.formatVersion() == COMPRESSED_FORMAT_VERSION) {
      envelope =
          Json.decode(
              Zstd.decompress(Json.MAPPER.convertValue(envelope.value(), byte[].class)),
              Envelope.class);
    }
    if (envelope.formatVersion() != FORMAT_VERSION) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "Unsupported property format: type=%s, formatVersion=%d"
              .formatted(type.getSimpleName(), envelope.formatVersion()));
    }
    return Json.MAPPER.convertValue(envelope.value(), type);
  }

  public static String encode(Object value) {
    byte[] json = encodeEnvelope(FORMAT_VERSION, value);
    return new String(
        json.length <= MAX_UNCOMPRESSED_BYTES
            ? json
            : encodeEnvelope(COMPRESSED_FORMAT_VERSION, Zstd.compress(json, COMPRESSION_LEVEL)),
        StandardCharsets.UTF_8);
  }

  private static byte[] encodeEnvelope(int formatVersion, Object value) {
    return Json.encode(new Envelope(formatVersion, Json.MAPPER.valueToTree(value)));
  }
}
