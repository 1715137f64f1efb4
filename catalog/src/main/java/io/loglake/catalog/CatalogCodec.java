package io.loglake.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The encoding of log entries, state images, manifests and messages: a version byte, a compression
 * byte, and JSON that is either plain or one checksummed Zstandard frame.
 */
final class CatalogCodec {
  static final byte FORMAT_VERSION = 1;
  private static final byte PLAIN = 0;
  private static final byte ZSTD = 1;
  private static final int HEADER_BYTES = 2;
  private static final int MIN_COMPRESSED_BYTES = 512;
  private static final ObjectMapper MAPPER = createMapper();

  private CatalogCodec() {}

  /** Encodes a value for a channel that has its own integrity check. */
  static byte[] encode(Object value) {
    return encode(value, MIN_COMPRESSED_BYTES);
  }

  static byte[] encodeWithChecksum(Object value) {
    return encode(value, 0);
  }

  static <T> T decode(byte[] bytes, Class<T> type) {
    if (bytes.length < HEADER_BYTES || bytes[0] != FORMAT_VERSION) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "Unsupported catalog format: type=%s, version=%d, supportedVersion=%d"
              .formatted(type.getSimpleName(), bytes.length == 0 ? -1 : bytes[0], FORMAT_VERSION));
    }
    byte[] body = Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length);
    try {
      if (bytes[1] == PLAIN) {
        return MAPPER.readValue(body, type);
      }
      try (var input = new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(body))) {
        return MAPPER.readValue(input.readAllBytes(), type);
      }
    } catch (IOException | ZstdException exception) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "Cannot decode catalog data: type=%s, sizeBytes=%d"
              .formatted(type.getSimpleName(), bytes.length),
          exception);
    }
  }

  private static byte[] encode(Object value, int minCompressedBytes) {
    byte[] body;
    try {
      body = MAPPER.writeValueAsBytes(value);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    boolean isCompressed = body.length >= minCompressedBytes;
    if (isCompressed) {
      try (var compressor = new ZstdCompressCtx()) {
        body = compressor.setLevel(1).setChecksum(true).compress(body);
      }
    }
    return ByteBuffer.allocate(HEADER_BYTES + body.length)
        .put(FORMAT_VERSION)
        .put(isCompressed ? ZSTD : PLAIN)
        .put(body)
        .array();
  }

  private static ObjectMapper createMapper() {
    ObjectMapper mapper =
        Json.MAPPER.copy().setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);
    mapper.registerSubtypes(Command.class.getPermittedSubclasses());
    mapper.registerSubtypes(Delta.class.getPermittedSubclasses());
    return mapper;
  }
}
