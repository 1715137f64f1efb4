package io.loglake.format;

import org.apache.parquet.format.Encoding;

/** The ways in which the writer can encode a page without a dictionary. */
enum ValueLayout {
  PLAIN(Encoding.PLAIN),
  BYTE_STREAM_SPLIT(Encoding.BYTE_STREAM_SPLIT),
  /** Differences in the fewest bits, for values that zstd cannot compress further. */
  PACKED_DELTA(Encoding.DELTA_BINARY_PACKED),
  /** Differences in whole bytes, which zstd entropy-codes, for small steps between rare jumps. */
  ALIGNED_DELTA(Encoding.DELTA_BINARY_PACKED),
  DELTA_LENGTH(Encoding.DELTA_LENGTH_BYTE_ARRAY),
  SHARED_PREFIX(Encoding.DELTA_BYTE_ARRAY);

  private final Encoding encoding;

  ValueLayout(Encoding encoding) {
    this.encoding = encoding;
  }

  Encoding getEncoding() {
    return encoding;
  }
}
