package io.loglake.bench.peers;

import io.loglake.bench.query.Dataset;
import io.loglake.bench.query.QueryGenerator;
import io.loglake.bench.query.WorkloadQuery;
import io.loglake.bench.query.WorkloadQuery.QueryClass;
import io.loglake.bench.query.WorkloadQuery.Range;
import io.loglake.workload.EventSchema;
import io.loglake.workload.varied.VariedShape.ShapeClass;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The three reference classes, then further shapes for the reference profile only. */
enum ReferenceShape {
  FUNNEL(40),
  CAMPAIGN(60),
  LOOKUP(300),
  GROUP_BY_ITEM(3),
  GROUP_BY_URL(3),
  DISTINCT_SESSIONS(3),
  DISTINCT_ITEMS(3),
  LIKE_URL(3),
  MAP_ACCESS(3),
  PERCENTILE(3),
  SMALL_JOIN(3),
  SELF_JOIN(3),
  WINDOW_PER_USER(3),
  LARGE_RESULT(3);

  private final int queryCount;

  ReferenceShape(int queryCount) {
    this.queryCount = queryCount;
  }

  Shape createShape(Dataset dataset) {
    String name = name().toLowerCase(Locale.ROOT);
    return isReferenceClass()
        ? new Shape(
            name,
            "reference " + name,
            ShapeClass.valueOf(name()),
            queryCount,
            seed -> drawQueries(dataset, seed))
        : new Shape(name, "other", null, queryCount, seed -> drawQueries(dataset, seed));
  }

  private boolean isReferenceClass() {
    return compareTo(LOOKUP) <= 0;
  }

  private Stream<Shape.Query> drawQueries(Dataset dataset, long seed) {
    if (isReferenceClass()) {
      QueryGenerator generator = new QueryGenerator(dataset, seed);
      return Stream.generate(
              () -> generator.drawQuery(QueryClass.valueOf(name()), dataset.liveStartMillis()))
          .map(query -> createQuery(query.toSql(ComparedTable.NAME, ""), query));
    }
    SplittableRandom random = new SplittableRandom(seed);
    return Stream.generate(() -> createQuery(drawSql(dataset, random), null));
  }

  private static Shape.Query createQuery(String sql, @Nullable WorkloadQuery structure) {
    return new Shape.Query(sql, peer -> peer.translateQuery(sql, structure));
  }

  /** Each statement covers about the newest quarter of the table. */
  private String drawSql(Dataset dataset, SplittableRandom random) {
    String rows =
        "events WHERE "
            + new Range(
                    dataset.liveStartMillis()
                        - (long) (dataset.historyMillis() * random.nextDouble(0.24, 0.26)),
                    Range.OPEN,
                    0)
                .toSql();
    return switch (this) {
      case GROUP_BY_ITEM ->
          "SELECT item_id, count(*) AS record_count, sum(duration_ms) AS total_ms FROM %s AND item_id IS NOT NULL GROUP BY item_id ORDER BY record_count DESC, item_id LIMIT 100"
              .formatted(rows);
      case GROUP_BY_URL ->
          "SELECT url, count(*) AS record_count FROM %s AND event_type = 'click' GROUP BY url ORDER BY record_count DESC, url LIMIT 100"
              .formatted(rows);
      case DISTINCT_SESSIONS ->
          "SELECT platform, count(DISTINCT session_id) AS session_count FROM %s GROUP BY platform ORDER BY platform"
              .formatted(rows);
      case DISTINCT_ITEMS ->
          "SELECT count(DISTINCT item_id) AS item_count FROM %s AND item_id IS NOT NULL"
              .formatted(rows);
      case LIKE_URL ->
          "SELECT count(*) AS record_count FROM %s AND url LIKE '%%item=%d%%'"
              .formatted(rows, random.nextInt(100, 1000));
      case MAP_ACCESS ->
          "SELECT properties['slot'] AS slot, count(*) AS record_count FROM %s AND properties['network'] = 'v%d' GROUP BY properties['slot'] ORDER BY slot"
              .formatted(rows, random.nextInt(16));
      case PERCENTILE ->
          "SELECT channel, percentile_disc(0.9%d7) WITHIN GROUP (ORDER BY duration_ms) AS percentile_ms FROM %s GROUP BY channel ORDER BY channel"
              .formatted(random.nextInt(100), rows);
      case SMALL_JOIN ->
          "SELECT market, count(*) AS record_count, sum(amount) AS revenue FROM (SELECT region, amount FROM %s) AS e JOIN (VALUES %s) AS m (region, market) ON e.region = m.region GROUP BY market ORDER BY market"
              .formatted(
                  rows,
                  EventSchema.REGIONS.stream()
                      .map(region -> "('%s', 'market_%d')".formatted(region, random.nextInt(10)))
                      .collect(Collectors.joining(", ")));
      case SELF_JOIN ->
          ("SELECT p.platform, count(*) AS pair_count FROM (SELECT user_id, event_time FROM %1$s AND event_type = 'item_view' AND user_id IS NOT NULL) AS v "
                  + "JOIN (SELECT user_id, event_time, platform FROM %1$s AND event_type = 'purchase' AND user_id IS NOT NULL) AS p ON v.user_id = p.user_id WHERE v.event_time <= p.event_time GROUP BY p.platform ORDER BY p.platform")
              .formatted(rows);
      case WINDOW_PER_USER ->
          ("SELECT previous_type, event_type, count(*) AS transition_count FROM (SELECT event_type, lag(event_type) OVER (PARTITION BY user_id ORDER BY event_time, event_id) AS previous_type "
                  + "FROM %s AND user_id IS NOT NULL) AS transitions WHERE previous_type <> '' GROUP BY previous_type, event_type ORDER BY transition_count DESC, previous_type, event_type LIMIT 20")
              .formatted(rows);
      case LARGE_RESULT ->
          "SELECT event_id, event_time, user_id, url FROM %s AND event_type = 'add_to_cart' AND user_id IS NOT NULL"
              .formatted(rows);
      case FUNNEL, CAMPAIGN, LOOKUP ->
          throw new IllegalStateException("The query generator draws " + this);
    };
  }
}
