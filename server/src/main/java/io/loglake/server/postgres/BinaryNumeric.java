package io.loglake.server.postgres;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.netty.buffer.ByteBuf;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * PostgreSQL's binary form of NUMERIC: digits in base 10,000, with a weight, a sign and a scale.
 */
final class BinaryNumeric {
  private static final BigInteger BASE = BigInteger.valueOf(10_000);
  private static final int NEGATIVE_SIGN = 0x4000;
  private static final int MAX_DIGIT_COUNT = 250;

  private BinaryNumeric() {}

  static void writeValue(ByteBuf output, BigDecimal value) {
    int scale = Math.max(0, value.scale());
    int fractionDigitCount = Math.ceilDiv(scale, 4);
    Deque<Integer> digits = new ArrayDeque<>();
    BigInteger remaining =
        value.abs().setScale(fractionDigitCount * 4, RoundingMode.UNNECESSARY).unscaledValue();
    while (remaining.signum() > 0) {
      BigInteger[] quotientAndRemainder = remaining.divideAndRemainder(BASE);
      digits.addFirst(quotientAndRemainder[1].intValue());
      remaining = quotientAndRemainder[0];
    }
    int weight = digits.isEmpty() ? 0 : digits.size() - fractionDigitCount - 1;
    while (!digits.isEmpty() && digits.getLast() == 0) {
      digits.removeLast();
    }
    output
        .writeShort(digits.size())
        .writeShort(weight)
        .writeShort(value.signum() < 0 ? NEGATIVE_SIGN : 0)
        .writeShort(scale);
    digits.forEach(output::writeShort);
  }

  static BigDecimal readValue(ByteBuffer input) {
    int digitCount = input.getShort();
    int weight = input.getShort();
    int sign = input.getShort();
    int scale = input.getShort();
    if ((sign != 0 && sign != NEGATIVE_SIGN)
        || digitCount > MAX_DIGIT_COUNT
        || Math.abs(weight) > MAX_DIGIT_COUNT
        || Math.abs(scale) > 4 * MAX_DIGIT_COUNT) {
      throw new LogLakeException(
          ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
          "A NUMERIC parameter must be finite and have at most 1,000 digits");
    }
    BigInteger magnitude = BigInteger.ZERO;
    for (int index = 0; index < digitCount; index++) {
      magnitude = magnitude.multiply(BASE).add(BigInteger.valueOf(input.getShort()));
    }
    return new BigDecimal(sign == 0 ? magnitude : magnitude.negate(), 4 * (digitCount - weight - 1))
        .setScale(scale, RoundingMode.DOWN);
  }
}
