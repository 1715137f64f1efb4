package io.loglake.bench.oracle;

import com.google.common.primitives.Longs;
import io.loglake.bench.query.Attribute;
import io.loglake.bench.query.WorkloadQuery;
import io.loglake.workload.Session;
import io.loglake.workload.analysis.AnalysisQuery;
import io.loglake.workload.profile.TableProfile;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Computes the analysis class on reference records, from each user's events in time order. */
final class AnalysisOracle implements QueryOracle {
  /** The largest bot's share of these rows is in memory at once. */
  private static final long MAX_ROW_COUNT = 500_000_000;

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final List<String> STEPS = TableProfile.REFERENCE.getRoles().steps();

  /** A group is a pair of numbers, of which the second has this many bits. */
  private static final int LOW_BITS = 23;

  private final AnalysisQuery query;
  private final SnapshotFilter filter;
  private final PartialAnswer answer;
  private final long intervalMillis;
  private final List<Event> events = new ArrayList<>();

  private record Event(long timeMillis, String type, int campaignId, long amountCents) {}

  AnalysisOracle(AnalysisQuery query, SnapshotFilter filter, PartialAnswer answer) {
    this.query = query;
    this.filter = filter;
    this.answer = answer;
    intervalMillis = Duration.ofMinutes(query.intervalMinutes()).toMillis();
  }

  static boolean canVerify(WorkloadQuery.Analysis analysis) {
    return analysis.range().rowCount() <= MAX_ROW_COUNT;
  }

  @Override
  public boolean readsUser(long userId) {
    return userId != Session.NULL;
  }

  @Override
  public void addSession(SessionEvents session, int candidateCount) {
    for (int index = 0; index < candidateCount; index++) {
      if (filter.isRow(session, index)) {
        events.add(
            new Event(
                session.getTimeMillis(index),
                Attribute.EVENT_TYPE.formatValue(session.getValues(Attribute.EVENT_TYPE)[index]),
                session.getSessionValue(Attribute.CAMPAIGN),
                session.getAmountCents(index)));
      }
    }
  }

  @Override
  public void finishUser() {
    events.sort(
        Comparator.comparingLong(Event::timeMillis)
            .thenComparing(Event::type)
            .thenComparingInt(Event::campaignId));
    List<Event> stepEvents = selectEvents(query.step());
    switch (query.kind()) {
      case RETENTION -> stepEvents.stream().findFirst().ifPresent(this::addRetention);
      case SESSIONS -> addSessions();
      case FIRST_TOUCH -> addAttribution(stepEvents);
      case LAST_TOUCH -> addAttribution(stepEvents.reversed());
      case NEXT_STEPS -> addPaths();
      case ACTIVE_USERS -> {
        streamDays(events).forEach(day -> addCounts(day, 0, 1, 0));
        streamDays(stepEvents).forEach(day -> addCounts(day, 0, 0, 1));
      }
      case TIME_TO_CONVERT -> stepEvents.stream().findFirst().ifPresent(this::addConversion);
    }
    events.clear();
  }

  private void addRetention(Event signUp) {
    int signUpDay = getDay(signUp);
    streamDays(events)
        .filter(day -> day >= signUpDay)
        .forEach(day -> addCounts(signUpDay, day - signUpDay, 1));
  }

  private void addSessions() {
    int start = 0;
    for (int end = 1; end <= events.size(); end++) {
      long lastMillis = events.get(end - 1).timeMillis;
      if (end == events.size() || events.get(end).timeMillis - lastMillis > intervalMillis) {
        Event first = events.get(start);
        addCounts(getDay(first), 0, 1, end - start, (lastMillis - first.timeMillis) / 1000);
        start = end;
      }
    }
  }

  /** Credits each purchase to the first eligible element of {@code touches}. */
  private void addAttribution(List<Event> touches) {
    for (Event purchase : selectEvents(STEPS.getLast())) {
      touches.stream()
          .filter(
              touch ->
                  touch.campaignId != Session.NULL
                      && touch.timeMillis <= purchase.timeMillis
                      && touch.timeMillis >= purchase.timeMillis - intervalMillis)
          .findFirst()
          .ifPresent(touch -> addCounts(0, touch.campaignId, 1, purchase.amountCents));
    }
  }

  private void addPaths() {
    int[] steps =
        IntStream.concat(
                events.stream()
                    .mapToInt(event -> STEPS.indexOf(event.type))
                    .filter(step -> step >= 0),
                IntStream.of(STEPS.size(), STEPS.size()))
            .toArray();
    int firstStep = STEPS.indexOf(query.step());
    for (int index = 0; index < steps.length; index++) {
      if (steps[index] == firstStep) {
        addCounts(steps[index + 1], steps[index + 2], 1);
      }
    }
  }

  private void addConversion(Event start) {
    selectEvents(STEPS.getLast()).stream()
        .mapToLong(purchase -> purchase.timeMillis - start.timeMillis)
        .filter(delayMillis -> delayMillis >= 0)
        .findFirst()
        .ifPresent(delayMillis -> addCounts(getDay(start), (int) (delayMillis / 1000), 1));
  }

  private List<Event> selectEvents(String type) {
    return events.stream().filter(event -> event.type.equals(type)).toList();
  }

  private IntStream streamDays(List<Event> selected) {
    return selected.stream().mapToInt(this::getDay).distinct();
  }

  /** Counts UTC days from the first of the range. */
  private int getDay(Event event) {
    return (int) (event.timeMillis / DAY_MILLIS - query.scope().startMillis() / DAY_MILLIS);
  }

  private void addCounts(int highKey, int lowKey, long... increments) {
    long[] counts = answer.getCounts(highKey << LOW_BITS | lowKey, increments.length);
    Arrays.setAll(counts, index -> counts[index] + increments[index]);
  }

  private record Group(int highKey, int lowKey, List<Long> counts) {}

  static List<List<String>> formatRows(AnalysisQuery query, PartialAnswer answer) {
    Stream<Group> groups =
        Oracle.sortGroups(answer, null).stream()
            .map(
                key ->
                    new Group(
                        key >> LOW_BITS,
                        key & ((1 << LOW_BITS) - 1),
                        Longs.asList(answer.getCounts(key, 0))));
    LocalDate firstDay = LocalDate.ofEpochDay(query.scope().startMillis() / DAY_MILLIS);
    Comparator<Group> largestFirst = Comparator.comparingLong(group -> -group.counts.getFirst());
    Stream<Stream<?>> rows =
        switch (query.kind()) {
          case RETENTION ->
              groups.map(
                  group ->
                      Stream.of(
                          firstDay.plusDays(group.highKey), group.lowKey, group.counts.getFirst()));
          case SESSIONS, ACTIVE_USERS ->
              groups.map(
                  group ->
                      Stream.concat(
                          Stream.of(firstDay.plusDays(group.highKey)), group.counts.stream()));
          case FIRST_TOUCH, LAST_TOUCH ->
              groups
                  .sorted(largestFirst)
                  .limit(AnalysisQuery.TOP_LIMIT)
                  .map(
                      group ->
                          Stream.of(
                              group.lowKey,
                              group.counts.getFirst(),
                              BigDecimal.valueOf(group.counts.getLast(), 2)));
          case NEXT_STEPS ->
              groups
                  .sorted(
                      largestFirst
                          .thenComparing(group -> formatStep(group.highKey))
                          .thenComparing(group -> formatStep(group.lowKey)))
                  .limit(AnalysisQuery.TOP_LIMIT)
                  .map(
                      group ->
                          Stream.of(
                              formatStep(group.highKey),
                              formatStep(group.lowKey),
                              group.counts.getFirst()));
          case TIME_TO_CONVERT ->
              groups
                  .collect(Collectors.groupingBy(Group::highKey, TreeMap::new, Collectors.toList()))
                  .entrySet()
                  .stream()
                  .map(
                      day ->
                          Stream.concat(
                              Stream.of(firstDay.plusDays(day.getKey())),
                              summarizeDelays(day.getValue())));
        };
    return rows.map(row -> row.map(String::valueOf).toList()).toList();
  }

  private static String formatStep(int index) {
    return index < STEPS.size() ? STEPS.get(index) : "exit";
  }

  /** Returns the count and the percentiles of an ascending histogram. */
  private static Stream<Integer> summarizeDelays(List<Group> histogram) {
    List<Integer> delays =
        histogram.stream()
            .flatMap(
                group ->
                    Collections.nCopies(group.counts.getFirst().intValue(), group.lowKey).stream())
            .toList();
    return Stream.concat(
        Stream.of(delays.size()),
        AnalysisQuery.PERCENTILE_FRACTIONS.stream()
            .map(fraction -> delays.get((int) Math.ceil(fraction * delays.size()) - 1)));
  }
}
