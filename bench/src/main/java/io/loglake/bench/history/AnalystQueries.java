package io.loglake.bench.history;

import io.loglake.bench.load.QueryRequest;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.QueryGenerator;
import io.loglake.bench.query.WorkloadQuery;
import io.loglake.bench.query.WorkloadQuery.QueryClass;
import io.loglake.bench.query.WorkloadQuery.Range;
import io.loglake.workload.analysis.AnalysisKind;
import io.loglake.workload.varied.ShapeSet;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Draws the ad hoc and the long scans, with fresh literals. */
record AnalystQueries(Dataset dataset, List<ShapeSet> variedSets) {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long WEEK_MILLIS = 7 * DAY_MILLIS;
  private static final Set<String> TEXT_FILTER_SHAPES =
      Set.of("funnel_url_step", "funnel_map_step", "campaign_url_like", "campaign_map_values");

  QueryRequest drawAdHocQuery(QueryGenerator generator, long nowMillis) {
    Range range = generator.drawRange(WEEK_MILLIS, 7, nowMillis);
    boolean isVaried = generator.getRandom().nextBoolean();
    WorkloadQuery query =
        isVaried
            ? generator.drawVariedScan(variedSets, _ -> true, range, nowMillis)
            : generator.drawReferenceScan(range, nowMillis);
    return new QueryRequest(
        QueryClass.AD_HOC, isVaried ? "ad hoc, varied" : "ad hoc, reference", _ -> query);
  }

  /** A third each: one old day; all days; a week, with a text filter or as an analysis. */
  QueryRequest drawLongQuery(QueryGenerator generator, long nowMillis) {
    RandomGenerator random = generator.getRandom();
    Range week = createOpenRange(WEEK_MILLIS, nowMillis);
    return switch (random.nextInt(6)) {
      case 0, 1 -> {
        long startMillis =
            dataset.getStartMillis()
                + DAY_MILLIS
                    * random.nextLong(
                        (nowMillis - WEEK_MILLIS - dataset.getStartMillis()) / DAY_MILLIS);
        Range day =
            new Range(startMillis, startMillis + DAY_MILLIS, dataset.estimateRowCount(DAY_MILLIS));
        yield createLongRequest("one old day", generator.drawReferenceScan(day, nowMillis));
      }
      case 2, 3 ->
          createLongRequest(
              "all days",
              generator.drawReferenceScan(
                  createOpenRange(dataset.getRetention().toMillis(), nowMillis), nowMillis));
      case 4 ->
          createLongRequest(
              "text or map filter",
              generator.drawVariedScan(
                  List.of(ShapeSet.TUNING), TEXT_FILTER_SHAPES::contains, week, nowMillis));
      default -> {
        AnalysisKind kind = AnalysisKind.values()[random.nextInt(AnalysisKind.values().length)];
        yield createLongRequest(kind.getShapeName(), generator.drawAnalysis(kind, week, nowMillis));
      }
    };
  }

  private Range createOpenRange(long lengthMillis, long nowMillis) {
    return new Range(nowMillis - lengthMillis, Range.OPEN, dataset.estimateRowCount(lengthMillis));
  }

  private static QueryRequest createLongRequest(String shape, WorkloadQuery query) {
    return new QueryRequest(QueryClass.LONG_SCAN, "long, " + shape, _ -> query);
  }
}
