package io.loglake.query.trace;

/** The elapsed time of a task on its worker, by {@link TaskPhase}. */
public record TaskTimes(
    long startMicros,
    long queueMicros,
    long readMicros,
    long preemptionMicros,
    long computationMicros) {
  public static final TaskTimes ZERO = new TaskTimes(0, 0, 0, 0, 0);

  long sumMicros() {
    return startMicros + queueMicros + readMicros + preemptionMicros + computationMicros;
  }
}
