package io.loglake.bench.oracle;

import io.loglake.bench.query.Attribute;
import io.loglake.bench.query.WorkloadQuery.Funnel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Computes funnels straight from the definition of {@code window_funnel}. A group's counters are
 * its users by level.
 */
final class FunnelOracle implements QueryOracle {
  private final Funnel query;
  private final SnapshotFilter filter;
  private final PartialAnswer answer;
  private final int[] stepTypes;
  private final long originMillis;
  private final int maxListSize;

  /** The groups in which the current user has a row. */
  private final IntArrayList groups = new IntArrayList();

  /** By position in {@link #groups} and step, the times relative to {@link #originMillis}. */
  private final List<TimeSet[]> timesByGroup = new ArrayList<>();

  FunnelOracle(Funnel query, SnapshotFilter filter, PartialAnswer answer) {
    this.query = query;
    this.filter = filter;
    this.answer = answer;
    stepTypes = query.steps().stream().mapToInt(Integer::intValue).toArray();
    long spanMillis = filter.getEndMillis() - query.range().startMillis();
    // A range of over 24 days needs negative times too, which a bit set cannot hold.
    originMillis = query.range().startMillis() + Math.max(0, spanMillis - Integer.MAX_VALUE);
    maxListSize =
        spanMillis > Integer.MAX_VALUE
            ? Integer.MAX_VALUE
            : (int) Math.max(0, spanMillis / Integer.SIZE);
  }

  @Override
  public void addSession(SessionEvents events, int candidateCount) {

    TimeSet[] timesByStep = null;
    for (int step = 0; step < stepTypes.length; step++) {
      int[] stepEvents = events.getEventsOfType(stepTypes[step]);
      for (int index = 0, count = events.countEventsOfType(stepTypes[step]);
          index < count;
          index++) {
        int event = stepEvents[index];
        if (event < candidateCount && filter.isRow(events, event)) {
          timesByStep = timesByStep == null ? getGroupTimes(events) : timesByStep;
          timesByStep[step].addTime(Math.toIntExact(events.getTimeMillis(event) - originMillis));
        }
      }
    }
  }

  private TimeSet[] getGroupTimes(SessionEvents events) {
    Attribute attribute = query.group();
    int group = attribute == null ? 0 : events.getSessionValue(attribute);
    int position = groups.indexOf(group);
    if (position < 0) {
      position = groups.size();
      groups.add(group);
    }
    if (position == timesByGroup.size()) {
      timesByGroup.add(
          Stream.generate(() -> new TimeSet(maxListSize))
              .limit(stepTypes.length)
              .toArray(TimeSet[]::new));
    }
    return timesByGroup.get(position);
  }

  @Override
  public void finishUser() {
    for (int position = 0; position < groups.size(); position++) {
      List<int[]> sortedTimes = new ArrayList<>(stepTypes.length);
      for (TimeSet times : timesByGroup.get(position)) {
        sortedTimes.add(times.removeSortedTimes());
      }
      int level = computeLevel(sortedTimes, query.windowMinutes() * 60_000L);
      answer.getCounts(groups.getInt(position), stepTypes.length + 1)[level]++;
    }
    groups.clear();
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
        if (next == times.length || (long) times[next] - startTime > windowMillis) {
          break;
        }
        time = times[next];
      }
      bestLevel = Math.max(bestLevel, level);
      // No later start can pass a step that has no later time.
      if (bestLevel == timesByStep.size()
          || (level < timesByStep.size() && positions[level] == timesByStep.get(level).length)) {
        break;
      }
    }
    return bestLevel;
  }

  /**
   * A list that becomes a bit set when that is smaller: a bot has a billion rows but only millions
   * of distinct times.
   */
  private static final class TimeSet {
    private final int maxListSize;

    private final IntArrayList list = new IntArrayList();
    private final BitSet bits = new BitSet(0);
    private boolean isSorted = true;
    private int lastTime;

    TimeSet(int maxListSize) {
      this.maxListSize = maxListSize;
    }

    void addTime(int time) {
      if (list.size() < maxListSize) {
        isSorted &= time >= lastTime;
        lastTime = time;
        list.add(time);
      } else {
        bits.set(time);
      }
    }

    int[] removeSortedTimes() {
      int[] times;
      if (bits.isEmpty()) {
        times = list.toIntArray();
        if (!isSorted) {
          Arrays.sort(times);
        }
      } else {
        list.forEach(bits::set);
        times = bits.stream().toArray();
      }
      list.clear();
      isSorted = true;
      lastTime = 0;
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
