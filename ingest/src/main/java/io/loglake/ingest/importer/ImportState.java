package io.loglake.ingest.importer;

import com.github.luben.zstd.Zstd;
import java.util.Base64;
import java.util.BitSet;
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
   */
  record Content(String fileName, long byteCount, int startIndex, int recordCount) {}

  /**
   * The records that are in Kafka.
   *
   * @param nextIndex every record before it was sent
   * @param rejectedBitmap the indexes of sent records that were rejected, and so may be sent again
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

  /** Returns whether a record may be unsent, or was rejected and is valid in {@code file}. */
  boolean hasRecordsToSend(CheckedFile file) {
    return pending != null
        || committed.nextIndex() < content.recordCount()
        || !committed.decodeRejectedIndexes().stream().allMatch(file::isRejected);
  }
}
