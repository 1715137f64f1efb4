package io.loglake.query.trace;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * When the nodes finished the main stages of a query: the longest one and those that overlap it. A
 * node counts with its last task of these. Times count from the start of the query.
 *
 * @param arrivalMicros the median time at which those tasks arrived
 * @param phaseMicros by {@link TaskPhase}, the mean time of the first 90% of the nodes
 * @param lastCause the phase in which the last node exceeds the median node most; with one node,
 *     its longest phase
 * @param causeMicros the time of the last node in {@code lastCause}
 */
public record NodeTimes(
    int nodeCount,
    long arrivalMicros,
    long halfMicros,
    long ninetyPercentMicros,
    long lastMicros,
    List<Long> phaseMicros,
    String lastNodeId,
    TaskPhase lastCause,
    long causeMicros) {
  private static final List<TaskPhase> PHASES = List.of(TaskPhase.values());

  /** The times of a query without tasks. */
  public static final NodeTimes NONE =
      new NodeTimes(
          0, 0, 0, 0, 0, Collections.nCopies(PHASES.size(), 0L), "", TaskPhase.REQUEST, 0);

  public static NodeTimes summarizeTasks(List<TaskTrace> tasks) {
    if (tasks.isEmpty()) {
      return NONE;
    }
    List<TaskTrace> nodes = listLastTasksOfMainStages(tasks);
    int ninetyPercentCount = Math.ceilDiv(9 * nodes.size(), 10);
    TaskTrace last = nodes.getLast();
    List<Long> phaseMicros = new ArrayList<>();
    long[] medianMicros = new long[PHASES.size()];
    long[] micros = new long[nodes.size()];
    for (TaskPhase phase : PHASES) {
      Arrays.setAll(micros, index -> nodes.get(index).getMicros(phase));
      phaseMicros.add(Arrays.stream(micros, 0, ninetyPercentCount).sum() / ninetyPercentCount);
      Arrays.sort(micros);
      medianMicros[phase.ordinal()] = micros[(micros.length - 1) / 2];
    }
    TaskPhase cause =
        Collections.max(
            PHASES,
            Comparator.comparingLong(
                phase ->
                    last.getMicros(phase)
                        - (nodes.size() == 1 ? 0 : medianMicros[phase.ordinal()])));
    return new NodeTimes(
        nodes.size(),
        medianMicros[TaskPhase.REQUEST.ordinal()],
        nodes.get((nodes.size() - 1) / 2).endMicros(),
        nodes.get(ninetyPercentCount - 1).endMicros(),
        last.endMicros(),
        phaseMicros,
        last.nodeId(),
        cause,
        last.getMicros(cause));
  }

  /** Returns one task of each node, in the order of their replies. */
  private static List<TaskTrace> listLastTasksOfMainStages(List<TaskTrace> tasks) {
    Map<Long, Long> endByStageStart = new HashMap<>();
    tasks.forEach(task -> endByStageStart.merge(task.stageMicros(), task.endMicros(), Math::max));
    Map.Entry<Long, Long> longest =
        Collections.max(
            endByStageStart.entrySet(),
            Comparator.comparingLong(stage -> stage.getValue() - stage.getKey()));
    Map<String, TaskTrace> lastByNode = new HashMap<>();
    for (TaskTrace task : tasks) {
      if (task.stageMicros() <= longest.getValue()
          && endByStageStart.getOrDefault(task.stageMicros(), 0L) >= longest.getKey()) {
        lastByNode.merge(
            task.nodeId(),
            task,
            (first, second) -> first.endMicros() >= second.endMicros() ? first : second);
      }
    }
    return lastByNode.values().stream()
        .sorted(Comparator.comparingLong(TaskTrace::endMicros))
        .toList();
  }

  /** Returns the text of {@code EXPLAIN ANALYZE}. */
  public String describeLastNode() {
    return nodeCount == 0
        ? "none"
        : String.format(
            Locale.ROOT,
            "%s, %.1f ms (%s: %.1f ms); nodes=%d half=%.1f ms 90%%=%.1f ms",
            lastNodeId,
            lastMicros / 1e3,
            lastCause.getDescription(),
            causeMicros / 1e3,
            nodeCount,
            halfMicros / 1e3,
            ninetyPercentMicros / 1e3);
  }
}
