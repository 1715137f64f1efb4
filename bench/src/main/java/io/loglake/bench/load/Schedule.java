package io.loglake.bench.load;

/**
 * The phases of a run in wall-clock epoch milliseconds, and the clock of its records. That clock
 * continues from the last produced record, so the table has no gap in time however long the
 * backfill took.
 *
 * @param variedStartMillis when the varied clients start; {@code endMillis} if there are none
 * @param startArrivalMillis the arrival time of the records that are due at {@code startMillis}
 */
public record Schedule(
    long startMillis,
    long measureStartMillis,
    long variedStartMillis,
    long endMillis,
    long deadlineMillis,
    long startArrivalMillis,
    double ingestFactor) {
  public static Schedule create(long startMillis, long startArrivalMillis, LoadOptions options) {
    long measureStartMillis = startMillis + options.warmup.toMillis();
    long endMillis = measureStartMillis + options.duration.toMillis();
    long variedStartMillis =
        options.variedDelay == null
            ? startMillis
            : measureStartMillis + options.variedDelay.toMillis();
    return new Schedule(
        startMillis,
        measureStartMillis,
        options.variedClientCount == 0 ? endMillis : variedStartMillis,
        endMillis,
        endMillis + options.grace.toMillis(),
        startArrivalMillis,
        options.ingestFactor);
  }

  long getArrivalMillis(long wallMillis) {
    return startArrivalMillis
        + (long) ((Math.clamp(wallMillis, startMillis, endMillis) - startMillis) * ingestFactor);
  }

  public boolean isMeasured(long wallMillis) {
    return wallMillis >= measureStartMillis && wallMillis < endMillis;
  }

  public double getMeasuredSeconds() {
    return (endMillis - measureStartMillis) / 1000.0;
  }
}
