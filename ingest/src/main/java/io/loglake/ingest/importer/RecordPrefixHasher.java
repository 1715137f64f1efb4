package io.loglake.ingest.importer;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Hashes the first 1, 2, 4, 8 and so on of a sequence of records. */
final class RecordPrefixHasher {
  private static final long MULTIPLIER = 31;

  private final List<Long> prefixHashes = new ArrayList<>();
  private int recordCount;
  private long hash;

  /** Makes all later hashes depend on {@code bytes}, without counting a record. */
  void addContext(byte[] bytes) {
    hash = MULTIPLIER * hash + Hashing.farmHashFingerprint64().hashBytes(bytes).asLong();
  }

  /** Adds source text that records may omit, such as the cells of ignored columns. */
  void addSourceTexts(List<String> texts) {
    addContext(String.join("\0", texts).getBytes(StandardCharsets.UTF_8));
  }

  void addRecord(byte[] record) {
    addContext(record);
    if (Integer.bitCount(++recordCount) == 1) {
      prefixHashes.add(hash);
    }
  }

  List<Long> getPrefixHashes() {
    return List.copyOf(prefixHashes);
  }

  /** Returns the number of leading records that two lists of hashes show to be equal. */
  static int countEqualRecords(List<Long> first, List<Long> second) {
    int index = 0;
    while (index < Math.min(first.size(), second.size())
        && first.get(index).equals(second.get(index))) {
      index++;
    }
    return index == 0 ? 0 : 1 << (index - 1);
  }
}
