package io.loglake.bench.oracle;

import io.loglake.bench.query.Attribute;
import io.loglake.bench.query.WorkloadQuery.Funnel;
import io.loglake.workload.EventSchema;
import io.loglake.workload.Session;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes funnels straight from the definition of {@code window_funnel}. A group's counters are
 * its users by level.
 */
final class FunnelOracle {

  private final Funnel query;
  private final SnapshotRows rows;
  private final PartialAnswer answer;

  /** By event type, the step or -1. */
  private final int[] stepsByType;

  /** The current user's times, relative to the start of the range. */
  private final List<TimeSet> timesByStep;

  FunnelOracle(Funnel query, SnapshotRows rows, PartialAnswer answer) {
    this.query = query;
    this.rows = rows;
    this.answer = answer;
    stepsByType =
        IntStream.range(0, EventSchema.EVENT_TYPES.size())
            .map(type -> query.steps().indexOf(type))
            .toArray();
    timesByStep = Stream.generate(TimeSet::new).limit(query.steps().size()).toList();
  }

  void addUser(IntArrayList sessions) {
    Attribute group = query.group();
    if (group == null) {
      addGroup(0, sessions);
    } else {
      rows.splitSessions(
          sessions,
          group::getValue,
          (value, groupSessions) -> addGroup(value.intValue(), groupSessions));
    }
  }

  private void addGroup(int group, IntArrayList sessions) {
    boolean hasRow = false;
    for (int index = 0; index < sessions.size(); index++) {
      Session event = rows.openSession(sessions.getInt(index));
      while (event.advance()) {
        int step = stepsByType[event.getEventTypeIndex()];
        if (step >= 0 && rows.isRow(event)) {
          hasRow = true;
          timesByStep
              .get(step)
              .addTime(Math.toIntExact(event.getEventTimeMillis() - query.range().startMillis()));
        }
      }
    }
    if (hasRow) {
      List<int[]> sortedTimes = new ArrayList<>(timesByStep.size());
      timesByStep.forEach(times -> sortedTimes.add(times.removeSortedTimes()));
      answer
          .getCounts(group, timesByStep.size() + 1)[
          computeLevel(sortedTimes, query.windowMinutes() * 60_000L)]++;
    }
  }

  /** From each first step, takes the earliest possible time of every later step. */
  static int computeLevel(List<int[]> timesByStep, long windowMillis) {
    int bestLevel = 0;
    int[] positions = new int[timesByStep.size()];
    for (int startTime : timesByStep.getFirst()) {
      int level = 1;
      for (int time = startTime; level < timesByStep.size(); level++) {
        int[] times = timesByStep.get(level);
        // Start times ascend, so the earliest possible times do too.
        while (positions[level] < times.length && times[positions[level]] < time) {
          positions[level]++;
        }
        int next = positions[level];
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

    int[] removeSortedTimes() {
      int[] times;
      if (bits.isEmpty()) {
        times = list.toIntArray();
        Arrays.sort(times);
      } else {
        list.forEach(bits::set);
        times = bits.stream().toArray();
      }
      list.clear();
      bits.clear();
      return times;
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
