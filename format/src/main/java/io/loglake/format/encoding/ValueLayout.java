package io.loglake.format.encoding;

import org.apache.parquet.format.Encoding;

/** The ways in which the writer can encode the values of a page. */
public enum ValueLayout {
  PLAIN(Encoding.PLAIN),
  BYTE_STREAM_SPLIT(Encoding.BYTE_STREAM_SPLIT),
  /** Differences in the fewest bits, for values that zstd cannot compress further. */
  PACKED_DELTA(Encoding.DELTA_BINARY_PACKED),
  /** Differences in whole bytes, which zstd entropy-codes, for small steps between rare jumps. */
  ALIGNED_DELTA(Encoding.DELTA_BINARY_PACKED),
  DELTA_LENGTH(Encoding.DELTA_LENGTH_BYTE_ARRAY),
  /** Omits the prefix that all values of the page have, whose constant length costs nothing. */
  COMMON_PREFIX(Encoding.DELTA_BYTE_ARRAY),
  /** Omits the prefix that each value shares with the previous one. */
  SHARED_PREFIX(Encoding.DELTA_BYTE_ARRAY),
  /** Bit-packed codes, with a run only where a code repeats many times. */
  PACKED_CODES(Encoding.RLE_DICTIONARY),
  /** Every code as a run, for values that change every few rows. */
  CODE_RUNS(Encoding.RLE_DICTIONARY);

  private final Encoding encoding;

  ValueLayout(Encoding encoding) {
    this.encoding = encoding;
  }

  public Encoding getEncoding() {
    return encoding;
  }
}
