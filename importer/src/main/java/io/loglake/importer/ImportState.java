package io.loglake.importer;

import com.github.luben.zstd.Zstd;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** What the catalog keeps about the import of one file content into one table. */
record ImportState(Content content, Progress committed) {
  /**
   * The imported bytes, after decompression.
   *
   * @param startIndex the records before it belong to the import of a prefix of these bytes
   * @param lineNumberHash {@link CheckedFile#hashLineNumbers} of {@code recordCount}
   * @param prefixHashes {@link RecordPrefixHasher#getPrefixHashes} from {@code startIndex}; null if
   *     an earlier version stored the state, and for a Parquet file
   * @param firstOutline of the record at {@code startIndex}; null likewise
   * @param digest {@link ImportFile#getDigest}; null if an earlier version stored the state, unless
   *     it saved no record
   * @param directoryValues the {@code name=value} directories of the key; null if an earlier
   *     version stored the state
   */
  record Content(
      String fileName,
      long byteCount,
      int startIndex,
      int recordCount,
      long lineNumberHash,
      @Nullable List<Long> prefixHashes,
      @Nullable RecordOutline firstOutline,
      @Nullable String digest,
      @Nullable SortedMap<String, String> directoryValues) {
    Content withDigest(String newDigest) {
      return new Content(
          fileName,
          byteCount,
          startIndex,
          recordCount,
          lineNumberHash,
          prefixHashes,
          firstOutline,
          newDigest,
          directoryValues);
    }

    /** Returns whether the first records are equal, or one may be the start of the other. */
    boolean mayShareFirstRecord(Content other) {
      return mayEndInFirstRecordOf(other)
          || other.mayEndInFirstRecordOf(this)
          || (prefixHashes != null
              && other.prefixHashes != null
              && RecordPrefixHasher.countEqualRecords(prefixHashes, 1, other.prefixHashes) > 0);
    }

    /** Returns whether this content's only record may start the first one of {@code other}. */
    boolean mayEndInFirstRecordOf(Content other) {
      return recordCount == startIndex + 1
          && firstOutline != null
          && (other.firstOutline == null
              ? firstOutline.mayBeTruncated()
              : firstOutline.mayBePrefixOf(other.firstOutline));
    }
  }

  /**
   * The records that are in the table.
   *
   * @param commitId identifies the commit that stored this progress; empty before the first one,
   *     and null in a state that {@link KafkaImportMigration} must convert
   * @param nextIndex every record before it is a row or a rejected record
   * @param rejectedBitmap the indexes of the rejected records, which a later import may load
   */
  record Progress(
      @Nullable String commitId, int nextIndex, int rejectedCount, String rejectedBitmap) {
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
  }

  /** Returns the state of {@code content} before its first commit. */
  static ImportState createInitial(Content content) {
    return new ImportState(content, new Progress("", content.startIndex(), 0, ""));
  }

  /** Returns whether an earlier version has saved or rejected a record. */
  boolean hasEarlierVersionRecords() {
    return content.digest() == null && committed.nextIndex() > content.startIndex();
  }

  boolean areAllRecordsSaved() {
    return committed.nextIndex() == content.recordCount() && committed.rejectedCount() == 0;
  }

  /** Returns whether a record is uncommitted, or was rejected and is valid in {@code file}. */
  boolean hasRecordsToLoad(ImportFile file) {
    return committed.nextIndex() < content.recordCount()
        || !committed.decodeRejectedIndexes().stream().allMatch(file::isRejected);
  }
}
