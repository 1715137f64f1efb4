package io.loglake.bench.oracle;

import io.loglake.bench.query.Answers;
import io.loglake.bench.query.WorkloadQuery.Campaign;
import io.loglake.bench.query.WorkloadQuery.Measure;
import io.loglake.workload.Session;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Computes campaign reports. A group's counters are its {@link Measure}s, with revenue in cents.
 */
final class CampaignOracle {
  private static final int COUNTER_COUNT = Measure.values().length;

  private CampaignOracle() {}

  static void addUser(
      Campaign query, SnapshotRows rows, IntArrayList sessions, PartialAnswer answer) {
    IntOpenHashSet userGroups = new IntOpenHashSet();
    for (int index = 0; index < sessions.size(); index++) {
      Session event = rows.openSession(sessions.getInt(index));
      while (rows.advanceToRow(event)) {
        int group = query.group().getValue(event);
        long[] counts = answer.getCounts(group, COUNTER_COUNT);
        counts[Measure.RECORD_COUNT.ordinal()]++;
        if (event.getUserId() != Session.NULL && userGroups.add(group)) {
          counts[Measure.USER_COUNT.ordinal()]++;
        }
        long cents = event.getAmountCents();
        counts[Measure.REVENUE.ordinal()] += cents == Session.NULL ? 0 : cents;
      }
    }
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
