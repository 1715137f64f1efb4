package io.loglake.bench.history;

import io.loglake.bench.load.QueryRequest;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.QueryGenerator;
import io.loglake.bench.query.WorkloadQuery;
import io.loglake.bench.query.WorkloadQuery.QueryClass;
import io.loglake.bench.query.WorkloadQuery.Range;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.Randomness.Zipf;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The dashboard panels: fixed texts with {@code now()}, drawn by Zipf. Thread-safe. */
final class Dashboards {
  private static final int PANEL_COUNT = 400;
  private static final Zipf RANKS = new Zipf(PANEL_COUNT);
  private static final long DAY_SECONDS = Duration.ofDays(1).toSeconds();

  /** The length of the range that starts at the shop's midnight. */
  private static final int TODAY = 0;

  private static final List<Integer> RANGE_HOURS = List.of(1, 3, 24, TODAY);

  private final Dataset dataset;
  private final List<Panel> panels = new ArrayList<>();

  private record Panel(long seed, int rangeHours) {}

  Dashboards(Dataset dataset) {
    this.dataset = dataset;
    SplittableRandom random = new SplittableRandom(dataset.generator().seed());
    Set<String> texts = new HashSet<>();
    while (panels.size() < PANEL_COUNT) {
      Panel panel =
          new Panel(random.nextLong(), RANGE_HOURS.get(panels.size() % RANGE_HOURS.size()));
      if (texts.add(createQuery(panel, 0, 0).toSql(dataset.table(), ""))) {
        panels.add(panel);
      }
    }
  }

  /** {@code lagSeconds} is how far the clock of the records is behind {@code now()}. */
  QueryRequest drawQuery(RandomGenerator random, long lagSeconds) {
    Panel panel = panels.get(RANKS.drawIndex(random.nextLong(), 0));
    return new QueryRequest(
        QueryClass.DASHBOARD,
        "dashboard, " + (panel.rangeHours == TODAY ? "today" : panel.rangeHours + " h"),
        nowMillis -> createQuery(panel, lagSeconds, nowMillis));
  }

  private WorkloadQuery createQuery(Panel panel, long lagSeconds, long nowMillis) {
    // Literals come from sessions that do not depend on the date, so all runs have the same panels.
    long historyMillis = dataset.getRetention().toMillis();
    Dataset undated =
        new Dataset(
            dataset.table(),
            EventGenerator.create(
                dataset.generator().seed(), Dataset.FULL_SCALE_HISTORY_RECORDS_PER_SECOND),
            historyMillis,
            2 * historyMillis,
            1,
            false);
    return new QueryGenerator(undated, panel.seed)
        .drawReferenceScan(
            createRange(panel.rangeHours, lagSeconds, nowMillis), undated.liveStartMillis());
  }

  private Range createRange(int hours, long lagSeconds, long nowMillis) {
    Instant now = Instant.ofEpochMilli(nowMillis);
    Instant start;
    String startSql;
    if (hours == TODAY) {
      long midnightMillis = Objects.requireNonNull(dataset.generator().cycle()).getMidnightMillis();
      long offsetSeconds = Math.floorMod(midnightMillis / 1000, DAY_SECONDS);
      start =
          now.minusSeconds(offsetSeconds + lagSeconds)
              .truncatedTo(ChronoUnit.DAYS)
              .plusSeconds(offsetSeconds);
      startSql =
          "date_trunc('day', now() - INTERVAL '%d seconds') + INTERVAL '%d seconds'"
              .formatted(offsetSeconds + lagSeconds, offsetSeconds);
    } else {
      start = now.minus(Duration.ofHours(hours)).minusSeconds(lagSeconds);
      startSql = "now() - INTERVAL '%d hours %d seconds'".formatted(hours, lagSeconds);
    }
    long lengthMillis = Duration.between(start, now.minusSeconds(lagSeconds)).toMillis();
    return new Range(
        start.toEpochMilli(), Range.OPEN, dataset.estimateRowCount(lengthMillis), startSql);
  }
}
