package io.loglake.iceberg;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.CountingOutputStream;
import io.loglake.core.Json;
import io.loglake.core.storage.ByteRange;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.Function;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** A generated file of {@code sizeBytes} that occupies {@code heapBytes} in memory. */
record MetadataFile(long sizeBytes, int heapBytes, Function<ByteRange, byte[]> reader) {
  static MetadataFile wrapBytes(byte[] content) {
    return new MetadataFile(
        content.length,
        content.length,
        range ->
            Arrays.copyOfRange(
                content, (int) range.offset(), (int) range.offset() + range.length()));
  }

  /** Never holds the whole text of {@code json}. */
  static MetadataFile compressJson(JsonNode json) throws IOException {
    var buffer = new ByteArrayOutputStream();
    var output = new CountingOutputStream(new DeflaterOutputStream(buffer));
    try (output) {
      Json.MAPPER.writeValue(output, json);
    }
    byte[] compressed = buffer.toByteArray();
    return new MetadataFile(
        output.getCount(), compressed.length, range -> decompressRange(compressed, range));
  }

  private static byte[] decompressRange(byte[] compressed, ByteRange range) {
    try (var input = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
      input.skipNBytes(range.offset());
      return input.readNBytes(range.length());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
