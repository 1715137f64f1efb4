package io.loglake.query.trace;

/**
 * One finished task. Times count from the origin of a {@link TraceRecorder}.
 *
 * @param stageMicros the start of its stage
 * @param arrivalMicros the arrival of its request at the worker
 * @param endMicros the arrival of its reply
 */
public record TaskTrace(
    String nodeId, long stageMicros, long arrivalMicros, long endMicros, TaskTimes times) {
  long getMicros(TaskPhase phase) {
    return switch (phase) {
      case REQUEST -> arrivalMicros;
      case START -> times.startMicros();
      case QUEUE -> times.queueMicros();
      case READ -> times.readMicros();
      case PREEMPTION -> times.preemptionMicros();
      case COMPUTATION -> times.computationMicros();
      case REPLY -> Math.max(0, endMicros - arrivalMicros - times.sumMicros());
    };
  }
}
