package io.loglake.bench.oracle;

import io.loglake.bench.query.Attribute;
import io.loglake.bench.query.WorkloadQuery.Funnel;
import io.loglake.workload.Session;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Computes funnels straight from the definition of {@code window_funnel}. A group's counters are
 * its users by level.
 */
final class FunnelOracle {

  private FunnelOracle() {}

  static void addUser(
      Funnel query, SnapshotRows rows, IntArrayList sessions, PartialAnswer answer) {
    Attribute group = query.group();
    Map<Integer, IntArrayList> sessionsByGroup = new TreeMap<>();
    sessions.forEach(
        number ->
            sessionsByGroup
                .computeIfAbsent(
                    group == null ? 0 : group.getValue(rows.openSession(number)),
                    _ -> new IntArrayList())
                .add(number));
    sessionsByGroup.forEach(
        (value, groupSessions) -> {
          List<int[]> timesByStep = collectTimes(query, rows, groupSessions);
          if (timesByStep.stream().anyMatch(times -> times.length > 0)) {
            answer
                .getCounts(value, query.steps().size() + 1)[
                computeLevel(timesByStep, query.windowMinutes() * 60_000L)]++;
          }
        });
  }

  /** Returns the sorted times of each step, relative to the start of the range. */
  private static List<int[]> collectTimes(Funnel query, SnapshotRows rows, IntArrayList sessions) {
    int[] steps = query.steps().stream().mapToInt(Integer::intValue).toArray();
    List<TimeSet> timesByStep = Stream.generate(TimeSet::new).limit(steps.length).toList();
    for (int index = 0; index < sessions.size(); index++) {
      Session event = rows.openSession(sessions.getInt(index));
      while (rows.advanceToRow(event)) {
        for (int step = 0; step < steps.length; step++) {
          if (event.getEventTypeIndex() == steps[step]) {
            timesByStep
                .get(step)
                .addTime(Math.toIntExact(event.getEventTimeMillis() - query.range().startMillis()));
          }
        }
      }
    }
    return timesByStep.stream().map(TimeSet::toSortedArray).toList();
  }

  /** From each first step, takes the earliest possible time of every later step. */
  static int computeLevel(List<int[]> timesByStep, long windowMillis) {
    int bestLevel = 0;
    for (int startTime : timesByStep.getFirst()) {
      int level = 1;
      for (int time = startTime; level < timesByStep.size(); level++) {
        int[] times = timesByStep.get(level);
        int position = Arrays.binarySearch(times, time);
        int next = position >= 0 ? position : -position - 1;
        if (next == times.length || times[next] - startTime > windowMillis) {
          break;
        }
        time = times[next];
      }
      bestLevel = Math.max(bestLevel, level);
      if (bestLevel == timesByStep.size()) {
        break;
      }
    }
    return bestLevel;
  }

  /**
   * A list that becomes a bit set when it grows large: a bot has a billion rows but only millions
   * of distinct times.
   */
  private static final class TimeSet {
    private static final int MAX_LIST_SIZE = 100_000;

    private final IntArrayList list = new IntArrayList();
    private final BitSet bits = new BitSet(0);

    void addTime(int time) {
      if (list.size() < MAX_LIST_SIZE) {
        list.add(time);
      } else {
        bits.set(time);
      }
    }

    int[] toSortedArray() {
      if (bits.isEmpty()) {
        int[] times = list.toIntArray();
        Arrays.sort(times);
        return times;
      }
      list.forEach(bits::set);
      return bits.stream().toArray();
    }
  }

  static List<List<String>> formatRows(Funnel query, PartialAnswer answer) {
    Attribute group = query.group();
    List<List<String>> rows = new ArrayList<>();
    for (int value : Oracle.sortGroups(answer, group)) {
      long[] userCounts = answer.getCounts(value, 0);
      for (int level = 0; level < userCounts.length; level++) {
        if (userCounts[level] > 0) {
          List<String> row =
              new ArrayList<>(group == null ? List.of() : List.of(group.formatValue(value)));
          Collections.addAll(row, Integer.toString(level), Long.toString(userCounts[level]));
          rows.add(row);
        }
      }
    }
    return rows;
  }
}
