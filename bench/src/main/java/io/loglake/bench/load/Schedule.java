package io.loglake.bench.load;

import java.util.List;

/**
 * The phases of a run in wall-clock epoch milliseconds, and the clock of its records. That clock
 * continues from the last produced record, so the table has no gap in time however long the
 * backfill took.
 *
 * @param variedStartMillis when the varied clients start; {@code endMillis} if there are none
 * @param startArrivalMillis the arrival time of the records that are due at {@code startMillis}
 * @param scansPerSecond the mean rate of open-loop scans, or 0
 * @param events the consecutive disturbances with which the measured time ends
 */
public record Schedule(
    long startMillis,
    long measureStartMillis,
    long variedStartMillis,
    long endMillis,
    long deadlineMillis,
    long startArrivalMillis,
    double ingestFactor,
    double scansPerSecond,
    List<Event> events) {
  /** The time of one disturbance, during which {@code ingestFactor} multiplies the ingest rate. */
  public record Event(String name, long startMillis, long endMillis, double ingestFactor) {
    public Event(String name, long startMillis, long endMillis) {
      this(name, startMillis, endMillis, 1);
    }
  }

  public static Schedule create(long startMillis, long startArrivalMillis, LoadOptions options) {
    long measureStartMillis = startMillis + options.warmup.toMillis();
    long endMillis = measureStartMillis + options.duration.toMillis();
    return new Schedule(
        startMillis,
        measureStartMillis,
        endMillis,
        endMillis,
        endMillis + options.grace.toMillis(),
        startArrivalMillis,
        options.ingestFactor,
        0,
        List.of());
  }

  public Schedule withVariedStart(long millis) {
    return new Schedule(
        startMillis,
        measureStartMillis,
        millis,
        endMillis,
        deadlineMillis,
        startArrivalMillis,
        ingestFactor,
        scansPerSecond,
        events);
  }

  /**
   * Returns a schedule whose measured time ends with {@code newEvents} instead of {@link #events}.
   */
  public Schedule withOpenLoop(double newScansPerSecond, List<Event> newEvents) {
    long newEndMillis =
        newEvents.isEmpty() ? getNormalEndMillis() : newEvents.getLast().endMillis();
    return new Schedule(
        startMillis,
        measureStartMillis,
        variedStartMillis,
        newEndMillis,
        newEndMillis + deadlineMillis - endMillis,
        startArrivalMillis,
        ingestFactor,
        newScansPerSecond,
        newEvents);
  }

  /** Returns the end of the measured time before the events. */
  public long getNormalEndMillis() {
    return events.isEmpty() ? endMillis : events.getFirst().startMillis();
  }

  long getArrivalMillis(long wallMillis) {
    double elapsedMillis = (double) (Math.clamp(wallMillis, startMillis, endMillis) - startMillis);
    for (Event event : events) {
      elapsedMillis +=
          (event.ingestFactor - 1)
              * (Math.clamp(wallMillis, event.startMillis, event.endMillis) - event.startMillis);
    }
    return startArrivalMillis + (long) (elapsedMillis * ingestFactor);
  }

  public boolean isDuringEvent(String name, long wallMillis) {
    return events.stream()
        .anyMatch(
            event ->
                event.name.equals(name)
                    && wallMillis >= event.startMillis
                    && wallMillis < event.endMillis);
  }

  public boolean isMeasured(long wallMillis) {
    return wallMillis >= measureStartMillis && wallMillis < endMillis;
  }

  public double getMeasuredSeconds() {
    return (endMillis - measureStartMillis) / 1000.0;
  }
}
