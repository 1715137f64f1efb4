package io.loglake.importer;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hashes the first 1, 2, 4, 8 and so on of a sequence of records, and then all of them. */
final class RecordPrefixHasher {
  private static final long MULTIPLIER = 31;

  private final List<Long> prefixHashes = new ArrayList<>();
  private int recordCount;
  private long hash;
  private long previousHash;
  private @Nullable List<String> sourceTexts;
  private @Nullable RecordOutline firstOutline;

  /**
   * Adds the source text of the next record. It replaces the record, which omits the cells of
   * ignored columns and changes with the table and the flags.
   */
  void addSourceTexts(List<String> texts) {
    sourceTexts = texts;
    addBytes(joinTexts(texts).getBytes(StandardCharsets.UTF_8));
  }

  static String joinTexts(List<String> texts) {
    return String.join("\0", texts);
  }

  /** Makes all later hashes depend on {@code record}, without counting it. */
  void addContext(byte[] record) {
    if (sourceTexts == null) {
      addBytes(record);
    }
  }

  void addRecord(byte[] record) {
    addContext(record);
    if (recordCount == 0) {
      firstOutline =
          sourceTexts == null
              ? RecordOutline.createForJson(previousHash, record)
              : RecordOutline.createForRow(previousHash, sourceTexts);
    }
    if (Integer.bitCount(++recordCount) == 1) {
      prefixHashes.add(hash);
    }
  }

  /** Returns null before the first {@link #addRecord}. */
  @Nullable RecordOutline getFirstOutline() {
    return firstOutline;
  }

  List<Long> getPrefixHashes() {
    List<Long> hashes = new ArrayList<>(prefixHashes);
    if (Integer.bitCount(recordCount) > 1) {
      hashes.add(hash);
    }
    return hashes;
  }

  private void addBytes(byte[] bytes) {
    previousHash = hash;
    hash = MULTIPLIER * hash + Hashing.farmHashFingerprint64().hashBytes(bytes).asLong();
  }

  /**
   * Returns how many of the {@code firstCount} records of {@code first} are known to start {@code
   * second}.
   */
  static int countEqualRecords(List<Long> first, int firstCount, List<Long> second) {
    int index = 0;
    while (index < Math.min(first.size(), second.size())
        && first.get(index).equals(second.get(index))) {
      index++;
    }
    return index == 0 ? 0 : (int) Math.min(firstCount, 1L << (index - 1));
  }
}
