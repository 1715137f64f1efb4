package io.loglake.catalog;

import io.loglake.core.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The source offsets that one RESUME INGEST reads a second time, because Kafka gave them to other
 * records after a truncation or in a new topic.
 */
public record ReusedOffsets(List<Range> ranges) {
  /**
   * Offsets from {@code startOffset} up to, but excluding, {@code endOffset}.
   *
   * @param topicId the topic in which they were first read; null if an earlier version stored the
   *     range
   */
  public record Range(int partition, long startOffset, long endOffset, @Nullable String topicId) {
    public boolean mayBeInTopic(String otherTopicId) {
      return topicId == null || topicId.equals(otherTopicId);
    }

    public boolean containsOffset(long offset) {
      return offset >= startOffset && offset < endOffset;
    }
  }

  /** Returns the ranges of every RESUME INGEST of a table. They can overlap. */
  public static List<Range> listRanges(Catalog catalog, long tableId) {
    return catalog.getProperties(getKeyPrefix(tableId)).values().stream()
        .map(property -> property.value().getBytes(StandardCharsets.UTF_8))
        .flatMap(bytes -> Json.decode(bytes, ReusedOffsets.class).ranges().stream())
        .toList();
  }

  /** Stores the ranges that were derived from the positions at {@code snapshotId}. */
  public void storeRanges(Catalog catalog, long tableId, long snapshotId) {
    if (!ranges.isEmpty()) {
      catalog.compareAndSetProperty(
          getKeyPrefix(tableId) + snapshotId,
          0,
          new String(Json.encode(this), StandardCharsets.UTF_8));
    }
  }

  /** Writers delete the properties below {@code ingest/table/} with their table. */
  private static String getKeyPrefix(long tableId) {
    return "ingest/table/" + tableId + "/reused_offsets/";
  }
}
