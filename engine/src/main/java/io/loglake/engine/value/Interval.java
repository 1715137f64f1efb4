package io.loglake.engine.value;

import static io.loglake.engine.value.Timestamps.DAY_MICROS;

import com.google.common.math.DoubleMath;
import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.util.function.DoubleUnaryOperator;

/**
 * A boxed INTERVAL. The fields are independent, because the lengths of a month and of a day depend
 * on the timestamp that they are added to. Arithmetic throws ArithmeticException on overflow.
 */
public record Interval(int months, int days, long micros) {
  public static final Interval ZERO = new Interval(0, 0, 0);

  /** The length of a month in comparisons and fractions. */
  public static final int MONTH_DAYS = 30;

  private static final double DAY_SECONDS = 86_400;

  public static Interval ofMicros(long micros) {
    return new Interval(0, 0, micros);
  }

  /** Returns {@code endMicros - startMicros} with whole days split off. */
  public static Interval computeDifference(long endMicros, long startMicros) {
    long micros = Math.subtractExact(endMicros, startMicros);
    return new Interval(0, (int) (micros / DAY_MICROS), micros % DAY_MICROS);
  }

  public Interval add(Interval other) {
    return new Interval(
        Math.addExact(months, other.months),
        Math.addExact(days, other.days),
        Math.addExact(micros, other.micros));
  }

  public Interval subtract(Interval other) {
    return add(other.negate());
  }

  public Interval negate() {
    return new Interval(Math.negateExact(months), Math.negateExact(days), Math.negateExact(micros));
  }

  public Interval multiply(double factor) {
    return scaleFields(field -> field * factor);
  }

  public Interval divide(double divisor) {
    return scaleFields(field -> field / divisor);
  }

  /** Carries a fraction of a month into days, and a fraction of a day into microseconds. */
  private Interval scaleFields(DoubleUnaryOperator scaling) {
    double scaledMonths = scaling.applyAsDouble(months);
    double scaledDays = scaling.applyAsDouble(days);
    double carriedDays = roundToMillionths(scaledMonths % 1 * MONTH_DAYS);
    double carriedSeconds =
        roundToMillionths((scaledDays % 1 + carriedDays - (int) carriedDays) * DAY_SECONDS);
    return new Interval(
        DoubleMath.roundToInt(scaledMonths, RoundingMode.DOWN),
        Math.addExact(
            DoubleMath.roundToInt(scaledDays, RoundingMode.DOWN),
            (int) carriedDays + (int) (carriedSeconds / DAY_SECONDS)),
        DoubleMath.roundToLong(
            scaling.applyAsDouble((double) micros) + carriedSeconds % DAY_SECONDS * 1e6,
            RoundingMode.HALF_EVEN));
  }

  private static double roundToMillionths(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }

  /** Converts each 24 hours to a day, and gives days and microseconds the same sign. */
  public Interval justifyHours() {
    return splitDays(months, days, micros, Long.MAX_VALUE);
  }

  /** Converts each 30 days to a month, and gives months and days the same sign. */
  public Interval justifyDays() {
    return splitDays(0, (long) months * MONTH_DAYS + days, 0, MONTH_DAYS).add(ofMicros(micros));
  }

  /** Applies both conversions, and gives all fields the same sign. */
  public Interval justifyAllFields() {
    return splitDays(0, (long) months * MONTH_DAYS + days, micros, MONTH_DAYS);
  }

  private static Interval splitDays(int months, long days, long micros, long daysPerMonth) {
    long totalDays = days + micros / DAY_MICROS;
    long remainder = micros % DAY_MICROS;
    int borrowedDays =
        Long.signum(totalDays) == -Long.signum(remainder) ? Long.signum(totalDays) : 0;
    totalDays -= borrowedDays;
    return new Interval(
        Math.toIntExact(months + totalDays / daysPerMonth),
        Math.toIntExact(totalDays % daysPerMonth),
        remainder + borrowedDays * DAY_MICROS);
  }

  /** Returns the length with months of 30 days and days of 24 hours, saturated to a long. */
  public long computeLengthMicros() {
    return LongMath.saturatedAdd(
        LongMath.saturatedMultiply(countWholeDays(), DAY_MICROS), getMicrosOfDay());
  }

  /** Returns whether {@link #computeLengthMicros} is exact. */
  public boolean isCompact() {
    return Math.abs(countWholeDays()) < Long.MAX_VALUE / DAY_MICROS;
  }

  /** Compares in SQL order, in which one month equals 30 days and one day equals 24 hours. */
  public int compareLength(Interval other) {
    int comparison = Long.compare(countWholeDays(), other.countWholeDays());
    return comparison != 0 ? comparison : Long.compare(getMicrosOfDay(), other.getMicrosOfDay());
  }

  long countWholeDays() {
    return (long) months * MONTH_DAYS + days + Math.floorDiv(micros, DAY_MICROS);
  }

  long getMicrosOfDay() {
    return Math.floorMod(micros, DAY_MICROS);
  }
}
