package io.loglake.bench.oracle;

import io.loglake.workload.Session;

/**
 * The starting rows that a snapshot lacks: those with an event time before {@code expiryMillis},
 * and those that arrived in {@code [gapStartMillis, gapEndMillis)}.
 */
public record MissingRows(long expiryMillis, long gapStartMillis, long gapEndMillis) {
  public static final MissingRows NONE = new MissingRows(Long.MIN_VALUE, 0, 0);

  public boolean containsRow(long timeMillis, long arrivalMillis) {
    return timeMillis < expiryMillis
        || (arrivalMillis >= gapStartMillis && arrivalMillis < gapEndMillis);
  }

  public boolean containsRow(Session event) {
    return containsRow(event.getEventTimeMillis(), event.getArrivalMillis());
  }
}
