package io.loglake.ingest.json;

import java.io.IOException;

/** Decodes the records of a binary format for a {@link RecordConverter}. */
public interface RecordDecoder {
  /**
   * Passes the value in {@code bytes[start..end)} to {@code row}. The array is padded, as {@link
   * ValueSink#acceptText} requires. An {@link IOException} or {@link InvalidRecordException}
   * rejects the record. Any other exception must precede the first use of {@code row}.
   */
  void decodeRecord(byte[] bytes, int start, int end, ValueSink row, RecordLimits limits)
      throws IOException;
}
