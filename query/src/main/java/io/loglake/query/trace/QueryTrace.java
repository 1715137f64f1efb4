package io.loglake.query.trace;

/**
 * Where the time of one finished query went. It holds no text and no value of the query.
 *
 * @param latencyMicros from the start of the execution, which follows planning, to its last row
 * @param rangeRowCount the estimated rows in the time range of its first scan; 0 for a lookup
 * @param taskCount the tasks of all stages that returned a result
 * @param retryCount the tasks that were sent again because they failed or were late
 */
public record QueryTrace(
    Kind kind,
    long latencyMicros,
    long cpuMicros,
    long rangeRowCount,
    int taskCount,
    long retryCount,
    NodeTimes nodes) {
  /** The classes of queries that a coordinator can tell apart. */
  public enum Kind {
    FUNNEL,
    OTHER_SCAN,
    LOOKUP
  }
}
