package io.loglake.ingest.json;

import com.google.common.base.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** UTF-8 text in an array that is readable for {@link JsonScanner#PADDING_BYTES} past its end. */
public final class PaddedText {
  final byte[] bytes;
  final int length;

  public PaddedText(String text) {
    byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
    length = encoded.length;
    bytes = Arrays.copyOf(encoded, length + JsonScanner.PADDING_BYTES);
  }

  /** Rejects the record unless the {@code length} bytes in the padded array are valid UTF-8. */
  public static void validateUtf8(byte[] bytes, int start, int length) {
    // Finds the first non-ASCII byte, which may be past the end.
    int asciiLength = 0;
    int bitCount;
    do {
      int firstBits = countAsciiBits(bytes, start + asciiLength);
      int secondBits = countAsciiBits(bytes, start + asciiLength + Long.BYTES);
      bitCount = firstBits + (secondBits & -(firstBits >>> 6));
      asciiLength += bitCount >>> 3;
    } while (asciiLength < length && bitCount == 2 * Long.SIZE);
    if (asciiLength < length && !Utf8.isWellFormed(bytes, start, length)) {
      throw new InvalidRecordException("Invalid UTF-8 in a string");
    }
  }

  private static int countAsciiBits(byte[] bytes, int position) {
    return Long.numberOfTrailingZeros(
        JsonScanner.readWord(bytes, position) & JsonScanner.HIGH_BITS);
  }
}
