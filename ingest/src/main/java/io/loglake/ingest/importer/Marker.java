package io.loglake.ingest.importer;

import com.google.common.base.Splitter;
import io.loglake.ingest.importer.ImportState.Progress;
import java.util.List;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Progress} that a transaction reached, as Kafka stores it.
 *
 * @param rejectedCount null if an earlier version stored the marker
 * @param rejectedBitmap empty if it is too long for Kafka
 */
record Marker(
    long transactionCount, int nextIndex, @Nullable Integer rejectedCount, String rejectedBitmap) {
  /** Below the default of {@code offset.metadata.max.bytes}. */
  private static final int MAX_BITMAP_LENGTH = 4000;

  Marker {
    rejectedBitmap = rejectedBitmap.length() > MAX_BITMAP_LENGTH ? "" : rejectedBitmap;
  }

  Marker(Progress progress) {
    this(
        progress.transactionCount(),
        progress.nextIndex(),
        progress.rejectedCount(),
        progress.rejectedBitmap());
  }

  static Marker decodeOffset(OffsetAndMetadata offset) {
    List<String> fields = Splitter.on(',').splitToList(offset.metadata());
    int nextIndex = Integer.parseInt(fields.getFirst());
    return fields.size() == 1
        ? new Marker(offset.offset(), nextIndex, null, "")
        : new Marker(offset.offset(), nextIndex, Integer.valueOf(fields.get(1)), fields.get(2));
  }

  OffsetAndMetadata encodeOffset() {
    return new OffsetAndMetadata(
        transactionCount,
        nextIndex + (rejectedCount == null ? "" : "," + rejectedCount + "," + rejectedBitmap));
  }

  boolean matchesProgress(Progress progress) {
    return transactionCount == progress.transactionCount() && nextIndex == progress.nextIndex();
  }
}
