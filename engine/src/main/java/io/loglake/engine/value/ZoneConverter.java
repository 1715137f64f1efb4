package io.loglake.engine.value;

import static io.loglake.engine.value.Timestamps.DAY_MICROS;
import static io.loglake.engine.value.Timestamps.SECOND_MICROS;

import com.google.common.math.LongMath;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;

/**
 * Converts between instants and the local times of one zone, both in microseconds. It caches the
 * periods of constant offset that it has seen, so a conversion allocates nothing. Not thread-safe.
 */
public final class ZoneConverter {
  private static final int MAX_PERIOD_COUNT = 1024;

  private final ZoneId zone;
  private final ZoneRules rules;

  /** Sorted by start. */
  private final List<OffsetPeriod> periods = new ArrayList<>();

  private OffsetPeriod currentPeriod = new OffsetPeriod(0, 0, 0);

  /** The instants from {@code startMicros} (inclusive) to {@code endMicros} (exclusive). */
  public record OffsetPeriod(long startMicros, long endMicros, long offsetMicros) {}

  public ZoneConverter(ZoneId zone) {
    this.zone = zone;
    rules = zone.getRules();
  }

  public ZoneId getZone() {
    return zone;
  }

  public long getOffsetMicros(long instantMicros) {
    return getPeriod(instantMicros).offsetMicros();
  }

  public long toLocal(long instantMicros) {
    return instantMicros + getOffsetMicros(instantMicros);
  }

  /**
   * A skipped local time takes the offset before the transition, a repeated one the offset after.
   */
  public long toInstant(long localMicros) {
    OffsetPeriod later = getPeriod(localMicros + DAY_MICROS);
    long instantMicros = localMicros - later.offsetMicros();
    return instantMicros >= later.startMicros()
        ? instantMicros
        : localMicros - getOffsetMicros(later.startMicros() - 1);
  }

  /** Adds the months, then the days, to the local time, and the microseconds to the instant. */
  public long addInterval(long instantMicros, Interval interval) {
    long result = instantMicros;
    if (interval.months() != 0) {
      result = toInstant(Timestamps.addMonths(toLocal(result), interval.months()));
    }
    if (interval.days() != 0) {
      result = toInstant(Timestamps.addDays(toLocal(result), interval.days()));
    }
    return Timestamps.addMicros(result, interval.micros());
  }

  public OffsetPeriod getPeriod(long instantMicros) {
    if (instantMicros < currentPeriod.startMicros() || instantMicros >= currentPeriod.endMicros()) {
      currentPeriod = findPeriod(instantMicros);
    }
    return currentPeriod;
  }

  private OffsetPeriod findPeriod(long instantMicros) {
    if (periods.size() == MAX_PERIOD_COUNT) {
      periods.clear();
    }
    int low = 0;
    for (int high = periods.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      OffsetPeriod period = periods.get(middle);
      if (instantMicros < period.startMicros()) {
        high = middle;
      } else if (instantMicros >= period.endMicros()) {
        low = middle + 1;
      } else {
        return period;
      }
    }
    // The added nanosecond makes previousTransition include a transition at instantMicros.
    Instant instant = Instant.EPOCH.plus(instantMicros, ChronoUnit.MICROS).plusNanos(1);
    ZoneOffsetTransition previous = rules.previousTransition(instant);
    ZoneOffsetTransition next = rules.nextTransition(instant);
    periods.add(
        low,
        new OffsetPeriod(
            previous == null ? Long.MIN_VALUE : previous.toEpochSecond() * SECOND_MICROS,
            next == null
                ? Long.MAX_VALUE
                : LongMath.saturatedMultiply(next.toEpochSecond(), SECOND_MICROS),
            rules.getOffset(instant).getTotalSeconds() * SECOND_MICROS));
    return periods.get(low);
  }
}
