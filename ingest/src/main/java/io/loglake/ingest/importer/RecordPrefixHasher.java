package io.loglake.ingest.importer;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Hashes the first 1, 2, 4, 8 and so on of a sequence of records, and then all of them. */
final class RecordPrefixHasher {
  private static final long MULTIPLIER = 31;
  private static final int MAX_FIRST_RECORD_BYTES = 4 << 10;

  private final List<Long> prefixHashes = new ArrayList<>();
  private int recordCount;
  private long hash;
  private boolean hasSourceTexts;
  private long previousHash;
  private byte[] lastBytes = new byte[0];
  private String firstRecord = "";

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
    if (recordCount == 0) {
      // Latin-1 has a character for each byte, so a truncated UTF-8 sequence is still a prefix.
      firstRecord =
          HexFormat.of().toHexDigits(previousHash)
              + new String(
                  lastBytes,
                  0,
                  Math.min(lastBytes.length, MAX_FIRST_RECORD_BYTES),
                  StandardCharsets.ISO_8859_1);
    }
    if (Integer.bitCount(++recordCount) == 1) {
      prefixHashes.add(hash);
    }
  }

  /**
   * Returns the hash of all that precedes the first record, followed by the start of that record.
   * No hash of the record could show that a file ends within it.
   */
  String getFirstRecord() {
    return firstRecord;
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
    lastBytes = bytes;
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
