package io.loglake.bench.history;

import io.loglake.bench.common.Part;
import io.loglake.bench.common.SqlClient;
import io.loglake.bench.load.LoadOptions;
import io.loglake.bench.load.QueryLoad;
import io.loglake.bench.load.Schedule;
import io.loglake.bench.load.Traffic;
import io.loglake.bench.oracle.MissingRows;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.WorkloadQuery.QueryClass;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;

/** The open-loop scans of the history benchmark, from the users of one part. */
record HistoryTraffic(Dataset dataset, HistoryLoad flags, List<String> credentials)
    implements Traffic {
  private static final double DASHBOARD_SHARE = 0.9;
  private static final double AD_HOC_SHARE = 0.095;
  private static final double LONG_SHARE = 0.005;
  private static final long BURST_PERIOD_MILLIS = 60_000;
  static final long BURST_MILLIS = 10_000;
  private static final double BURST_FACTOR = 3;
  private static final double EVENT_BURST_FACTOR = 10;
  private static final double OVERLOAD_FACTOR = 2;

  /** Returns the rate of dashboards over their mean rate. Each minute ends with a burst. */
  static double getDashboardRateFactor(long elapsedMillis) {
    boolean isBurst = elapsedMillis % BURST_PERIOD_MILLIS >= BURST_PERIOD_MILLIS - BURST_MILLIS;
    return (isBurst ? BURST_FACTOR : 1)
        / (1 + (BURST_FACTOR - 1) * BURST_MILLIS / BURST_PERIOD_MILLIS);
  }

  @Override
  public int addClients(QueryLoad load, LoadOptions options, Part part) {
    int poolSize =
        Math.max(
            1,
            (options.connectionCount - (int) Math.ceil(options.lookupsPerSecond))
                / flags.userCount);
    int firstUser = part.getShareStart(flags.userCount);
    List<BlockingQueue<SqlClient>> pools =
        IntStream.range(0, credentials.size())
            .mapToObj(
                index ->
                    load.createPool(
                        (firstUser + index) * poolSize, poolSize, credentials.get(index)))
            .toList();
    double rate = flags.getScansPerSecond(dataset) * credentials.size() / flags.userCount;
    LongToDoubleFunction getRate =
        elapsedMillis ->
            isInEvent(EventKind.OVERLOAD, flags.eventDuration.toMillis(), options, elapsedMillis)
                ? OVERLOAD_FACTOR * rate
                : rate;
    Dashboards dashboards = new Dashboards(dataset);
    AnalystQueries analysts = new AnalystQueries(dataset, options.variedSets);
    load.addOpenLoop(
        pools,
        elapsedMillis ->
            DASHBOARD_SHARE
                * getRate.applyAsDouble(elapsedMillis)
                * (isInEvent(EventKind.BURST, BURST_MILLIS, options, elapsedMillis)
                    ? EVENT_BURST_FACTOR
                    : getDashboardRateFactor(elapsedMillis)),
        (generator, schedule, _) ->
            dashboards.drawQuery(
                generator.getRandom(),
                (schedule.startMillis() - schedule.startArrivalMillis()) / 1000));
    load.addOpenLoop(
        pools,
        elapsedMillis -> AD_HOC_SHARE * getRate.applyAsDouble(elapsedMillis),
        (generator, _, nowMillis) -> analysts.drawAdHocQuery(generator, nowMillis));
    load.addOpenLoop(
        pools,
        elapsedMillis -> LONG_SHARE * getRate.applyAsDouble(elapsedMillis),
        (generator, _, nowMillis) -> analysts.drawLongQuery(generator, nowMillis));
    return credentials.size();
  }

  /** Returns whether {@code elapsedMillis} is in the first {@code lengthMillis} of an event. */
  private boolean isInEvent(
      EventKind kind, long lengthMillis, LoadOptions options, long elapsedMillis) {
    int index = flags.getEvents().indexOf(kind);
    long startMillis =
        options
            .warmup
            .plus(options.duration)
            .plus(flags.eventDuration.multipliedBy(index))
            .toMillis();
    return index >= 0 && elapsedMillis >= startMillis && elapsedMillis < startMillis + lengthMillis;
  }

  @Override
  public Schedule extendSchedule(Schedule schedule) {
    List<Schedule.Event> events = new ArrayList<>();
    long lengthMillis = flags.eventDuration.toMillis();
    for (EventKind kind : flags.getEvents()) {
      long startMillis = schedule.endMillis() + events.size() * lengthMillis;
      events.add(new Schedule.Event(kind.name(), startMillis, startMillis + lengthMillis));
    }
    return schedule.withOpenLoop(flags.getScansPerSecond(dataset), events);
  }

  @Override
  public Map<QueryClass, Double> getSampleShares() {
    return Map.of(
        QueryClass.DASHBOARD,
        0.45,
        QueryClass.AD_HOC,
        0.25,
        QueryClass.LONG_SCAN,
        0.1,
        QueryClass.LOOKUP,
        0.2);
  }

  /**
   * The oldest file shows which days have expired. The oracle expects any day that not even the
   * expiry event may drop.
   */
  @Override
  public MissingRows fetchMissingRows(SqlClient client, OptionalLong snapshotId)
      throws SQLException {
    long expiryMillis = System.currentTimeMillis() - dataset.getRetention().minusDays(1).toMillis();
    long nextOffset = 0;
    if (snapshotId.isPresent()) {
      List<String> row =
          client
              .fetchRows(
                  ("SELECT (SELECT min(min_time) FROM system.files WHERE table_name = '%1$s'), "
                          + "(SELECT coalesce(max(next_offset), 0) FROM system.source_offsets WHERE table_name = '%1$s' AND source_partition = %2$d)")
                      .formatted(dataset.table(), MissingDay.SOURCE_PARTITION),
                  snapshotId.getAsLong())
              .getFirst();
      expiryMillis = Math.min(expiryMillis, Long.parseLong(row.getFirst()));
      nextOffset = Long.parseLong(row.getLast());
    }
    return new MissingDay(dataset)
        .getMissingRows(
            Instant.ofEpochMilli(expiryMillis).truncatedTo(ChronoUnit.DAYS).toEpochMilli(),
            nextOffset);
  }
}
