package io.loglake.ingest.fetch;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The Kafka key of a record that an import into {@code tableId} counted as rejected, and that a
 * later import may send again. Each table of the topic must save at most one copy: {@code tableId}
 * rejects the first, even if ALTER TABLE has made it valid since, and the others reject the second.
 * Only earlier versions imported through a topic, but topics still hold their records.
 */
public record RejectionKey(long tableId, boolean isSecondCopy) {
  private static final byte[] PREFIX = "loglake-import-rejected:".getBytes(StandardCharsets.UTF_8);
  public static final int LENGTH = PREFIX.length + Long.BYTES + 1;

  /** Returns null if the {@link #LENGTH} bytes at {@code start} are another key. */
  public static @Nullable RejectionKey decodeKey(byte[] bytes, int start) {
    return Arrays.equals(bytes, start, start + PREFIX.length, PREFIX, 0, PREFIX.length)
        ? new RejectionKey(
            ByteBuffer.wrap(bytes).getLong(start + PREFIX.length), bytes[start + LENGTH - 1] != 0)
        : null;
  }

  /** Returns null if the table {@code readingTableId} may save this copy. */
  public @Nullable String findRejectionReason(long readingTableId) {
    if (isSecondCopy == (readingTableId == tableId)) {
      return null;
    }
    return isSecondCopy
        ? "Duplicate of an earlier record, sent again by an import into another table of this topic"
        : "Invalid when it was imported; repeat the import to load it into the altered table";
  }
}
