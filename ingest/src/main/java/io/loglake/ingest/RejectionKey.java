package io.loglake.ingest;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The Kafka key of a record that an import counted as rejected. A later import may send the record
 * again, so the table must reject this copy even if ALTER TABLE has made it valid since.
 */
public final class RejectionKey {
  private static final byte[] PREFIX = "loglake-import-rejected:".getBytes(StandardCharsets.UTF_8);
  public static final int LENGTH = PREFIX.length + Long.BYTES;
  public static final long NO_TABLE_ID = -1;

  private RejectionKey() {}

  public static byte[] encodeKey(long tableId) {
    return ByteBuffer.allocate(LENGTH).put(PREFIX).putLong(tableId).array();
  }

  /** Returns {@link #NO_TABLE_ID} if the {@link #LENGTH} bytes at {@code start} are another key. */
  public static long decodeTableId(byte[] bytes, int start) {
    return Arrays.equals(bytes, start, start + PREFIX.length, PREFIX, 0, PREFIX.length)
        ? ByteBuffer.wrap(bytes).getLong(start + PREFIX.length)
        : NO_TABLE_ID;
  }
}
