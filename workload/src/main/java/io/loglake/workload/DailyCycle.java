package io.loglake.workload;

import java.time.Duration;

/**
 * The session rate of a shop over the day, and a constant rate from its evening peak on. It maps
 * <i>uniform time</i>, in which sessions start at equal intervals, to epoch time.
 *
 * @param peakStartMillis the same in both times; the shop's clock then shows {@link
 *     #PEAK_TIME_OF_DAY}
 * @param peakRateFactor the record rate from then on, over the mean rate of a day
 */
public record DailyCycle(long peakStartMillis, double peakRateFactor) {
  public static final Duration PEAK_TIME_OF_DAY = Duration.ofHours(20).plusMinutes(30);

  /** By hour of the shop's clock, the rate in percent of the mean. */
  private static final int[] HOURLY_PERCENTAGES = {
    70, 45, 30, 22, 18, 20, 30, 50, 70, 85, 95, 100, 110, 105, 100, 100, 105, 120, 150, 200, 234,
    220, 195, 126
  };

  private static final long HOUR_MILLIS = 3_600_000;
  private static final long DAY_MILLIS = 24 * HOUR_MILLIS;

  /** Returns the uniform time of the first session whose events all follow {@code epochMillis}. */
  double toUniformMillis(long epochMillis) {
    if (epochMillis > peakStartMillis) {
      return peakStartMillis
          + Session.MAX_DURATION_MILLIS * getAddedRateFactor()
          + (epochMillis - peakStartMillis) * peakRateFactor;
    }
    long peakMillis = PEAK_TIME_OF_DAY.toMillis();
    return peakStartMillis
        + integrateRate(epochMillis - peakStartMillis + peakMillis)
        - integrateRate(peakMillis);
  }

  /**
   * Returns the start of a session. The first sessions of the peak are in progress when it starts,
   * so that records arrive at the full rate at once.
   */
  long toEpochMillis(double uniformMillis) {
    double offsetMillis = uniformMillis - peakStartMillis;
    if (offsetMillis >= 0) {
      offsetMillis -= Session.MAX_DURATION_MILLIS * getAddedRateFactor();
      return peakStartMillis
          + (long) (offsetMillis / (offsetMillis < 0 ? getAddedRateFactor() : peakRateFactor));
    }
    offsetMillis += integrateRate(PEAK_TIME_OF_DAY.toMillis());
    long dayStartMillis = (long) Math.floor(offsetMillis / DAY_MILLIS) * DAY_MILLIS;
    offsetMillis -= (double) dayStartMillis;
    int hour = 0;
    while (hour < HOURLY_PERCENTAGES.length - 1
        && offsetMillis >= getRateFactor(hour) * HOUR_MILLIS) {
      offsetMillis -= getRateFactor(hour++) * HOUR_MILLIS;
    }
    return getMidnightMillis()
        + dayStartMillis
        + hour * HOUR_MILLIS
        + (long) (offsetMillis / getRateFactor(hour));
  }

  /** Returns the time before which the events of a session are omitted. */
  long getMinArrivalMillis(double uniformMillis) {
    return uniformMillis >= peakStartMillis ? peakStartMillis : Long.MIN_VALUE;
  }

  /** Returns the last midnight of the shop's clock before the peak. */
  public long getMidnightMillis() {
    return peakStartMillis - PEAK_TIME_OF_DAY.toMillis();
  }

  private double getAddedRateFactor() {
    return Math.max(0, peakRateFactor - getRateFactor(PEAK_TIME_OF_DAY.toHoursPart()));
  }

  private static double getRateFactor(int hour) {
    return HOURLY_PERCENTAGES[hour] * 0.01;
  }

  /** Returns the uniform time that passes from a midnight until {@code millis} after it. */
  private static double integrateRate(long millis) {
    long remainingMillis = Math.floorMod(millis, DAY_MILLIS);
    double sum = (double) (millis - remainingMillis);
    for (int hour = 0; remainingMillis > 0; hour++, remainingMillis -= HOUR_MILLIS) {
      sum += getRateFactor(hour) * Math.min(remainingMillis, HOUR_MILLIS);
    }
    return sum;
  }
}
