package io.loglake.ingest.importer;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Hashes the first 1, 2, 4, 8 and so on of a sequence of records, and then all of them. */
final class RecordPrefixHasher {
  private static final long MULTIPLIER = 31;

  private final List<Long> prefixHashes = new ArrayList<>();
  private int recordCount;
  private long hash;
  private boolean hasSourceTexts;

  /**
   * Adds the source text of the next record. It replaces the record, which omits the cells of
   * ignored columns and changes with the table and the flags.
   */
  void addSourceTexts(List<String> texts) {
    hasSourceTexts = true;
    addBytes(String.join("\0", texts).getBytes(StandardCharsets.UTF_8));
  }

  /** Makes all later hashes depend on {@code record}, without counting it. */
  void addContext(byte[] record) {
    if (!hasSourceTexts) {
      addBytes(record);
    }
  }

  void addRecord(byte[] record) {
    addContext(record);
    if (Integer.bitCount(++recordCount) == 1) {
      prefixHashes.add(hash);
    }
  }

  List<Long> getPrefixHashes() {
    List<Long> hashes = new ArrayList<>(prefixHashes);
    if (Integer.bitCount(recordCount) > 1) {
      hashes.add(hash);
    }
    return hashes;
  }

  private void addBytes(byte[] bytes) {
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
