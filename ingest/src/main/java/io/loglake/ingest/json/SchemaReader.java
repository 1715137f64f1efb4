package io.loglake.ingest.json;

import java.io.IOException;

/** Reads the binary payloads of one schema. */
public interface SchemaReader {
  /**
   * Passes the value in {@code bytes[start..end)} to {@code row}. The array is padded, as {@link
   * ValueSink#acceptText} requires. An {@link IOException} or {@link InvalidRecordException}
   * rejects the record.
   */
  void readRecord(byte[] bytes, int start, int end, ValueSink row, RecordLimits limits)
      throws IOException;
}
