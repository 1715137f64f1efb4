package io.loglake.bench.oracle;

import io.loglake.bench.query.Answers;
import io.loglake.bench.query.WorkloadQuery.Campaign;
import io.loglake.bench.query.WorkloadQuery.Measure;
import io.loglake.workload.Session;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Computes campaign reports. A group's counters are its {@link Measure}s, with revenue in cents.
 */
final class CampaignOracle implements QueryOracle {
  private static final int COUNTER_COUNT = Measure.values().length;

  private final Campaign query;
  private final SnapshotFilter filter;
  private final PartialAnswer answer;
  private final Int2LongOpenHashMap lastUserNumberByGroup = new Int2LongOpenHashMap();
  private long userNumber = 1;

  CampaignOracle(Campaign query, SnapshotFilter filter, PartialAnswer answer) {
    this.query = query;
    this.filter = filter;
    this.answer = answer;
  }

  @Override
  public void addSession(SessionEvents events, int candidateCount) {
    long[] counts = null;
    int group = 0;
    for (int event = 0; event < candidateCount; event++) {
      if (!filter.isRow(events, event)) {
        continue;
      }
      int eventGroup = events.getValues(query.group())[event];
      if (counts == null || eventGroup != group) {
        group = eventGroup;
        counts = answer.getCounts(group, COUNTER_COUNT);
        if (events.getSession().getUserId() != Session.NULL
            && lastUserNumberByGroup.put(group, userNumber) != userNumber) {
          counts[Measure.USER_COUNT.ordinal()]++;
        }
      }
      counts[Measure.RECORD_COUNT.ordinal()]++;
      long cents = events.getAmountCents(event);
      counts[Measure.REVENUE.ordinal()] += cents == Session.NULL ? 0 : cents;
    }
  }

  @Override
  public void finishUser() {
    userNumber++;
  }

  static List<List<String>> formatRows(Campaign query, PartialAnswer answer) {
    Stream<Integer> groups = Oracle.sortGroups(answer, query.group()).stream();
    Measure topMeasure = query.topMeasure();
    if (topMeasure != null) {
      groups =
          groups
              .sorted(
                  Comparator.comparingLong(
                      group -> -answer.getCounts(group, 0)[topMeasure.ordinal()]))
              .limit(Campaign.TOP_LIMIT);
    }
    return groups
        .map(
            group -> {
              long[] counts = answer.getCounts(group, 0);
              // Amounts are positive, so only a group without any has the sum 0.
              long cents = counts[Measure.REVENUE.ordinal()];
              return List.of(
                  query.group().formatValue(group),
                  Long.toString(counts[Measure.RECORD_COUNT.ordinal()]),
                  Long.toString(counts[Measure.USER_COUNT.ordinal()]),
                  cents == 0 ? Answers.NULL : BigDecimal.valueOf(cents, 2).toPlainString());
            })
        .toList();
  }
}
