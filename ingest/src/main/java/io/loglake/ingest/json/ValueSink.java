package io.loglake.ingest.json;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;

/** Receives the typed values of a {@link SchemaReader}. This base class discards them. */
public class ValueSink {
  /** Bounds the cost of decimal arithmetic, as a length in bytes and as a scale. */
  private static final int MAX_DECIMAL_SIZE = 400;

  static final ValueSink DISCARDING = new ValueSink();

  private static final ContainerSink DISCARDING_CONTAINER =
      new ContainerSink() {
        @Override
        public ValueSink selectIndex(int index) {
          return DISCARDING;
        }

        @Override
        public ValueSink selectKey(byte[] bytes, int start, int length) {
          return DISCARDING;
        }
      };

  ValueSink() {}

  public void acceptNull() throws IOException {}

  public void acceptBoolean(boolean value) throws IOException {}

  public void acceptLong(long value) throws IOException {}

  public void acceptDouble(double value, boolean isSinglePrecision) throws IOException {}

  public void acceptNumber(BigDecimal value) throws IOException {}

  /** Accepts a decimal whose unscaled value is in big-endian two's complement. */
  public final void acceptDecimal(byte[] bytes, int start, int length, int scale)
      throws IOException {
    if (length > MAX_DECIMAL_SIZE || scale > MAX_DECIMAL_SIZE || scale < -MAX_DECIMAL_SIZE) {
      throw new InvalidRecordException(
          "The length or scale of a decimal is over %d: lengthBytes=%d, scale=%d"
              .formatted(MAX_DECIMAL_SIZE, length, scale));
    }
    if (length > Long.BYTES) {
      acceptNumber(new BigDecimal(new BigInteger(bytes, start, length), scale));
    } else {
      long word = Long.reverseBytes(JsonScanner.readWord(bytes, start));
      acceptDecimal(length == 0 ? 0 : word >> (Long.SIZE - Byte.SIZE * length), scale);
    }
  }

  void acceptDecimal(long unscaled, int scale) throws IOException {}

  public void acceptDate(int epochDay) throws IOException {}

  /** The parameters must form a valid {@link java.time.Instant}. */
  public void acceptTimestamp(long epochSecond, int nanoOfSecond) throws IOException {}

  /** Accepts valid UTF-8 in a padded array; see {@link PaddedText}. */
  public void acceptText(byte[] bytes, int start, int length) throws IOException {}

  /** Accepts text that the record does not contain literally, such as an enum name. */
  public void acceptText(PaddedText text) throws IOException {}

  public void acceptBinary(byte[] bytes, int start, int length) throws IOException {}

  public ContainerSink startObject(FieldList fields) throws IOException {
    return DISCARDING_CONTAINER;
  }

  public ContainerSink startMap() throws IOException {
    return DISCARDING_CONTAINER;
  }

  public ContainerSink startArray() throws IOException {
    return DISCARDING_CONTAINER;
  }
}
