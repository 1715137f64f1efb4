package io.loglake.ingest.importer;

import com.github.luben.zstd.Zstd;
import io.loglake.core.table.SourcePosition;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog keeps about the import of one file content into one table.
 *
 * @param committed the progress after the last Kafka transaction that is known to have committed
 * @param pending the progress after the next transaction, while its outcome is unknown
 */
record ImportState(Content content, Progress committed, @Nullable Progress pending) {
  /**
   * The imported bytes, after decompression.
   *
   * @param startIndex the records before it belong to the import of a prefix of these bytes
   * @param lineNumberHash {@link CheckedFile#hashLineNumbers} of {@code recordCount}
   * @param prefixHashes {@link CheckedFile#hashRecordPrefixes} of {@code startIndex}; null if an
   *     earlier version stored the state
   */
  record Content(
      String fileName,
      long byteCount,
      int startIndex,
      int recordCount,
      long lineNumberHash,
      @Nullable List<Long> prefixHashes) {
    boolean hasSameFirstRecord(Content other) {
      return prefixHashes != null
          && other.prefixHashes != null
          && RecordPrefixHasher.countEqualRecords(prefixHashes, 1, other.prefixHashes) > 0;
    }
  }

  /**
   * The records that are in Kafka.
   *
   * @param nextIndex every record before it was sent
   * @param rejectedBitmap the indexes of sent records that were rejected, and so may be sent again
   * @param topicId empty if RESUME INGEST may have skipped records below {@code endOffsets}
   * @param endOffsets by partition of {@code topicId}, the offset that writers must reach; empty
   *     once they have
   */
  record Progress(
      long transactionCount,
      int nextIndex,
      int rejectedCount,
      String rejectedBitmap,
      String topicId,
      Map<Integer, Long> endOffsets) {
    private static final int MAX_BITMAP_BYTES = 128 << 10;

    /** Returns the empty bitmap if {@code indexes} are too many for the catalog. */
    static String encodeBitmap(BitSet indexes) {
      byte[] compressed = indexes.isEmpty() ? new byte[0] : Zstd.compress(indexes.toByteArray());
      return compressed.length > MAX_BITMAP_BYTES
          ? ""
          : Base64.getEncoder().encodeToString(compressed);
    }

    BitSet decodeRejectedIndexes() {
      if (rejectedBitmap.isEmpty()) {
        return new BitSet();
      }
      byte[] compressed = Base64.getDecoder().decode(rejectedBitmap);
      return BitSet.valueOf(
          Zstd.decompress(compressed, (int) Zstd.getFrameContentSize(compressed)));
    }

    /** Returns, for each partition below its end offset, the number of offsets left to commit. */
    Map<Integer, Long> countRemainingOffsets(Map<Integer, SourcePosition> positions) {
      Map<Integer, Long> counts = new HashMap<>();
      endOffsets.forEach(
          (partition, endOffset) -> {
            SourcePosition position = positions.get(partition);
            long nextOffset =
                position != null && position.topicId().equals(topicId) ? position.nextOffset() : 0;
            if (nextOffset < endOffset) {
              counts.put(partition, endOffset - nextOffset);
            }
          });
      return counts;
    }

    Progress withTopicId(String newTopicId) {
      return new Progress(
          transactionCount, nextIndex, rejectedCount, rejectedBitmap, newTopicId, endOffsets);
    }

    Progress withoutEndOffsets() {
      return new Progress(transactionCount, nextIndex, rejectedCount, rejectedBitmap, "", Map.of());
    }
  }

  ImportState withCommitted(Progress progress) {
    return new ImportState(content, progress, null);
  }

  ImportState withPending(Progress progress) {
    return new ImportState(content, committed, progress);
  }

  /** Returns whether writers have committed every record as a row. */
  boolean areAllRecordsSaved() {
    return committed.nextIndex() == content.recordCount()
        && committed.rejectedCount() == 0
        && committed.endOffsets().isEmpty();
  }

  /** Returns whether a record may be unsent, or was rejected and is valid in {@code file}. */
  boolean hasRecordsToSend(CheckedFile file) {
    return pending != null
        || committed.nextIndex() < content.recordCount()
        || !committed.decodeRejectedIndexes().stream().allMatch(file::isRejected);
  }
}
