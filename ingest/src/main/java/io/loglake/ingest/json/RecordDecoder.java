package io.loglake.ingest.json;

/**
 * A record format. It removes a record's header or envelope, and says how the rest is encoded.
 * {@link RecordConverter} then matches fields and converts values, by one set of rules.
 */
public interface RecordDecoder {
  /** Records that are one JSON object and nothing else. */
  RecordDecoder PLAIN_JSON = (_, start, end, payload) -> payload.setJson(start, end);

  /**
   * Sets {@code payload} to the part of {@code bytes[start..end)} that holds the row. The range is
   * not empty, and a record may be decoded twice. An {@link InvalidRecordException} rejects the
   * record. Any other exception reaches the converter's caller, and the record is not added.
   */
  void decodeRecord(byte[] bytes, int start, int end, RecordPayload payload);
}
