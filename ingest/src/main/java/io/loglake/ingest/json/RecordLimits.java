package io.loglake.ingest.json;

/** Bounds the time and memory of one binary record, in which a few bytes can encode many values. */
public final class RecordLimits {
  public static final int MAX_DEPTH = 100;

  private static final int MAX_VALUE_COUNT = 2_000_000;
  private static final int MAX_TEXT_BYTES = 2 << 20;

  private long valueCount;
  private int textBytes;

  void reset() {
    valueCount = 0;
    textBytes = 0;
  }

  /** Counts the values of a container at {@code depth}, which is 1 for the record itself. */
  public void addValues(long count, int depth) {
    if (depth > MAX_DEPTH) {
      throw new InvalidRecordException("Record is nested deeper than " + MAX_DEPTH + " levels");
    }
    if (count < 0 || count > MAX_VALUE_COUNT - valueCount) {
      throw new InvalidRecordException("Record has over " + MAX_VALUE_COUNT + " values");
    }
    valueCount += count;
  }

  /**
   * Counts text that the record does not contain literally: JSON text, enum names and numeric keys.
   */
  public void addTextBytes(int byteCount) {
    textBytes += byteCount;
    if (textBytes > MAX_TEXT_BYTES) {
      throw new InvalidRecordException(
          "Record expands to over " + (MAX_TEXT_BYTES >> 20) + " MiB of text");
    }
  }

  int getTextBytes() {
    return textBytes;
  }
}
