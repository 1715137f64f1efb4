package io.loglake.catalog.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/**
 * The encoding of log entries, state images, manifests and messages: a version byte, a compression
 * byte, and JSON that is either plain or one checksummed Zstandard frame.
 */
public final class CatalogCodec {
  public static final byte FORMAT_VERSION = 1;
  private static final byte PLAIN = 0;
  private static final byte ZSTD = 1;
  private static final int COMPRESSION_LEVEL = 1;
  private static final int HEADER_BYTES = 2;
  private static final int MIN_COMPRESSED_BYTES = 512;
  private static final ObjectMapper MAPPER = createMapper();

  private CatalogCodec() {}

  /** Encodes a value for a channel that has its own integrity check. */
  public static byte[] encode(Object value) {
    byte[] body = Json.encode(MAPPER, value);
    boolean isCompressed = body.length >= MIN_COMPRESSED_BYTES;
    if (isCompressed) {
      try (var compressor = new ZstdCompressCtx()) {
        body = compressor.setLevel(COMPRESSION_LEVEL).setChecksum(true).compress(body);
      }
    }
    return ByteBuffer.allocate(HEADER_BYTES + body.length)
        .put(FORMAT_VERSION)
        .put(isCompressed ? ZSTD : PLAIN)
        .put(body)
        .array();
  }

  /** Suits large values too, because only the compressed bytes are held in memory. */
  public static byte[] encodeWithChecksum(Object value) {
    var bytes = new ByteArrayBuilder();
    bytes.append(FORMAT_VERSION);
    bytes.append(ZSTD);
    try (var output = new ZstdOutputStreamNoFinalizer(bytes, COMPRESSION_LEVEL)) {
      MAPPER.writeValue(output.setChecksum(true), value);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes.toByteArray();
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    if (bytes.length < HEADER_BYTES || bytes[0] != FORMAT_VERSION) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "Unsupported catalog format: type=%s, version=%d, supportedVersion=%d"
              .formatted(type.getSimpleName(), bytes.length == 0 ? -1 : bytes[0], FORMAT_VERSION));
    }
    int bodyLength = bytes.length - HEADER_BYTES;
    try {
      if (bytes[1] == PLAIN) {
        return MAPPER.readValue(bytes, HEADER_BYTES, bodyLength, type);
      }
      try (var input =
          new ZstdInputStreamNoFinalizer(
              new ByteArrayInputStream(bytes, HEADER_BYTES, bodyLength))) {
        // The check for trailing tokens reads to the end of the frame, which has the checksum.
        return type.cast(
            MAPPER
                .readerFor(type)
                .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .readValue(input));
      }
    } catch (IOException | ZstdException exception) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "Cannot decode catalog data: type=%s, sizeBytes=%d"
              .formatted(type.getSimpleName(), bytes.length),
          exception);
    }
  }

  private static ObjectMapper createMapper() {
    ObjectMapper mapper =
        Json.MAPPER.copy().setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);
    mapper.registerSubtypes(Command.class.getPermittedSubclasses());
    mapper.registerSubtypes(Delta.class.getPermittedSubclasses());
    return mapper;
  }
}
