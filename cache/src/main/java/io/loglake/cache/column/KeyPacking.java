package io.loglake.cache.column;

import io.loglake.core.vector.BytesVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A shorter form of text keys. UUIDs, and even numbers of eight or more hexadecimal digits in one
 * case, take half a byte a digit. The first byte of a packed key tells its form. Equal keys have
 * equal packed bytes.
 */
public final class KeyPacking {
  /** Flags of the first byte, which is 0 for text that follows unchanged. */
  private static final int HEXADECIMAL = 1;

  private static final int UPPER_CASE = 2;
  private static final int UUID = 4;

  private static final int UUID_LENGTH = 36;
  private static final int[] UUID_PAIR_OFFSETS = {
    0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34
  };
  private static final byte[] LOWER_CASE_DIGITS =
      "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] UPPER_CASE_DIGITS =
      "0123456789ABCDEF".getBytes(StandardCharsets.US_ASCII);
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private KeyPacking() {}

  public static BytesVector packKeys(BytesVector keys) {
    byte[] text = keys.bytes();
    byte[] packed = new byte[Math.addExact(keys.offsets()[keys.size()], keys.size())];
    int[] offsets = new int[keys.size() + 1];
    for (int key = 0; key < keys.size(); key++) {
      offsets[key + 1] =
          offsets[key]
              + packKey(text, keys.offsets()[key], keys.getLength(key), packed, offsets[key]);
    }
    return new BytesVector(packed, offsets, keys.nulls(), keys.size());
  }

  public static BytesVector unpackKeys(BytesVector keys) {
    int[] offsets = new int[keys.size() + 1];
    for (int key = 0; key < keys.size(); key++) {
      int form = keys.isNull(key) ? 0 : keys.bytes()[keys.offsets()[key]];
      int length = keys.isNull(key) ? 0 : keys.getLength(key) - 1;
      offsets[key + 1] =
          Math.addExact(
              offsets[key], form == 0 ? length : (form & UUID) != 0 ? UUID_LENGTH : 2 * length);
    }
    byte[] text = new byte[offsets[keys.size()]];
    Arrays.fill(text, (byte) '-');
    for (int key = 0; key < keys.size(); key++) {
      if (!keys.isNull(key)) {
        unpackKey(keys.bytes(), keys.offsets()[key], keys.getLength(key), text, offsets[key]);
      }
    }
    return new BytesVector(text, offsets, keys.nulls(), keys.size());
  }

  /** Returns the number of bytes written. */
  private static int packKey(byte[] text, int start, int length, byte[] packed, int target) {
    boolean isUuid =
        length == UUID_LENGTH
            && text[start + 8] == '-'
            && text[start + 13] == '-'
            && text[start + 18] == '-'
            && text[start + 23] == '-';
    int digitCount = isUuid ? 2 * UUID_PAIR_OFFSETS.length : length;
    for (int letterCase = 0;
        letterCase <= UPPER_CASE && length % 2 == 0 && length >= Long.BYTES;
        letterCase += UPPER_CASE) {
      long differences = 0;
      for (int next = 0; next < digitCount && differences == 0; next += Long.BYTES) {
        // The last eight digits may overlap those before.
        int digit = Math.min(next, digitCount - Long.BYTES);
        long high = (int) INTS.get(text, start + (isUuid ? UUID_PAIR_OFFSETS[digit / 2] : digit));
        int low =
            (int)
                INTS.get(
                    text,
                    start + (isUuid ? UUID_PAIR_OFFSETS[digit / 2 + 2] : digit + Integer.BYTES));
        long characters = high << Integer.SIZE | Integer.toUnsignedLong(low);
        long values = parseDigits(characters);
        differences = characters ^ formatDigits(values, letterCase == UPPER_CASE ? 'A' : 'a');
        INTS.set(packed, target + 1 + digit / 2, (int) Long.compress(values, 0xf * EACH_BYTE));
      }
      if (differences == 0) {
        packed[target] = (byte) (HEXADECIMAL | letterCase | (isUuid ? UUID : 0));
        return 1 + digitCount / 2;
      }
    }
    packed[target] = 0;
    System.arraycopy(text, start, packed, target + 1, length);
    return 1 + length;
  }

  private static void unpackKey(byte[] packed, int start, int length, byte[] text, int target) {
    int form = packed[start];
    if (form == 0) {
      System.arraycopy(packed, start + 1, text, target, length - 1);
      return;
    }
    byte[] digits = (form & UPPER_CASE) != 0 ? UPPER_CASE_DIGITS : LOWER_CASE_DIGITS;
    for (int pair = 0; pair < length - 1; pair++) {
      int offset = target + ((form & UUID) != 0 ? UUID_PAIR_OFFSETS[pair] : 2 * pair);
      text[offset] = digits[packed[start + 1 + pair] >> 4 & 0xf];
      text[offset + 1] = digits[packed[start + 1 + pair] & 0xf];
    }
  }

  /**
   * Returns a value from 0 to 15 for each of eight {@code characters}, which is right if it is a
   * digit.
   */
  private static long parseDigits(long characters) {
    // Only letters have bit 6, and their low bits are 1 for the value 10.
    return ((characters & 0xf * EACH_BYTE) + 9 * (characters >>> 6 & EACH_BYTE)) & 0xf * EACH_BYTE;
  }

  /** Returns the digit of each of eight {@code values}. */
  private static long formatDigits(long values, char firstLetter) {
    // Adding 6 carries into bit 4 from the value 10 on.
    long isLetter = (values + 6 * EACH_BYTE) >>> 4 & EACH_BYTE;
    return values + '0' * EACH_BYTE + (firstLetter - '0' - 10) * isLetter;
  }
}
