package io.loglake.slices;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ByteRange;
import io.loglake.format.EncodedFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Some byte ranges of one file. The encoding is the path's length and bytes, then each range's
 * offset, length and bytes, then a CRC32C of all that.
 */
final class Slice {
  private final String path;
  private final byte[] message;
  private final NavigableMap<Integer, ByteBuffer> bytesByOffset = new TreeMap<>();

  /** Throws {@code DATA_CORRUPTED} if the checksum of {@code message} is wrong. */
  Slice(byte[] message) {
    this.message = message;
    ByteBuffer input = ByteBuffer.wrap(message, 0, message.length - Integer.BYTES);
    if (ByteBuffer.wrap(message).getInt(input.limit()) != computeChecksum(message)) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "A slice was corrupted in transit: sizeBytes=" + message.length);
    }
    path = StandardCharsets.UTF_8.decode(readSizedField(input)).toString();
    while (input.hasRemaining()) {
      bytesByOffset.put(input.getInt(), readSizedField(input));
    }
  }

  /** Encodes the disjoint {@code ranges} of {@code file}. */
  static byte[] encode(EncodedFile file, List<ByteRange> ranges) {
    byte[] pathBytes = file.file().path().getBytes(StandardCharsets.UTF_8);
    ByteBuffer output =
        ByteBuffer.allocate(
            pathBytes.length
                + 2 * Integer.BYTES * (1 + ranges.size())
                + ranges.stream().mapToInt(ByteRange::length).sum());
    output.putInt(pathBytes.length).put(pathBytes);
    for (ByteRange range : ranges) {
      int offset = Math.toIntExact(range.offset());
      output.putInt(offset).putInt(range.length()).put(file.content(), offset, range.length());
    }
    return output.putInt(computeChecksum(output.array())).array();
  }

  String getPath() {
    return path;
  }

  int getSizeBytes() {
    return message.length;
  }

  /** Returns the bytes of {@code ranges}, or null if this slice lacks any of them. */
  @Nullable List<byte[]> readRanges(List<ByteRange> ranges) {
    List<byte[]> parts = new ArrayList<>();
    for (ByteRange range : ranges) {
      Map.Entry<Integer, ByteBuffer> entry = bytesByOffset.floorEntry((int) range.offset());
      if (entry == null
          || range.offset() + range.length() > entry.getKey() + entry.getValue().limit()) {
        return null;
      }
      byte[] part = new byte[range.length()];
      entry.getValue().get((int) range.offset() - entry.getKey(), part);
      parts.add(part);
    }
    return parts;
  }

  private static ByteBuffer readSizedField(ByteBuffer input) {
    int length = input.getInt();
    ByteBuffer field = input.slice(input.position(), length);
    input.position(input.position() + length);
    return field;
  }

  private static int computeChecksum(byte[] message) {
    CRC32C checksum = new CRC32C();
    checksum.update(message, 0, message.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
