package io.loglake.query.trace;

import java.util.ArrayList;
import java.util.List;

/** Collects the finished tasks of a query on its coordinator or on a combiner. Thread-safe. */
public final class TraceRecorder {
  private final long originNanos;
  private final List<TaskTrace> tasks = new ArrayList<>();

  /**
   * One call, on the caller's clock. Its request and its reply are taken to be equally long in
   * transit.
   *
   * @param remoteNanos the time from the arrival of the request to the reply, on the callee's clock
   */
  public record Call(long stageStartNanos, long sendNanos, long replyNanos, long remoteNanos) {
    private long getTransitNanos() {
      return Math.max(0, replyNanos - sendNanos - remoteNanos) / 2;
    }
  }

  public TraceRecorder(long originNanos) {
    this.originNanos = originNanos;
  }

  public synchronized void recordTask(String nodeId, Call call, TaskTimes times) {
    tasks.add(
        new TaskTrace(
            nodeId,
            toMicros(call.stageStartNanos),
            toMicros(call.sendNanos + call.getTransitNanos()),
            toMicros(call.replyNanos),
            times));
  }

  /** Records the tasks of a combiner, whose origin is the arrival of {@code call}. */
  public synchronized void recordGroup(Call call, List<TaskTrace> groupTasks) {
    long offsetMicros = toMicros(call.sendNanos + call.getTransitNanos());
    for (TaskTrace task : groupTasks) {
      tasks.add(
          new TaskTrace(
              task.nodeId(),
              toMicros(call.stageStartNanos),
              offsetMicros + task.arrivalMicros(),
              offsetMicros + task.endMicros(),
              task.times()));
    }
  }

  public synchronized List<TaskTrace> listTasks() {
    return List.copyOf(tasks);
  }

  /** Returns the tasks and frees their memory. */
  public synchronized List<TaskTrace> takeTasks() {
    List<TaskTrace> result = listTasks();
    tasks.clear();
    return result;
  }

  private long toMicros(long nanos) {
    return (nanos - originNanos) / 1000;
  }
}
