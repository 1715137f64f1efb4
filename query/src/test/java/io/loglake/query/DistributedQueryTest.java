package io.loglake.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.BatchStream;
import io.loglake.query.layout.LayoutReader;
import io.loglake.query.layout.ShardLayout;
import io.loglake.query.plan.StagePlacement;
import io.loglake.query.worker.Protocol;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RpcMethod;
import io.loglake.sql.SqlSession;
import io.loglake.workload.EventBatchBuilder;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventSchema;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares distributed results with single-node results on a table whose hot bucket is striped. */
@Timeout(120)
class DistributedQueryTest {
  private static final long START_MILLIS = 1_700_000_000_000L;
  private static final String HIGH_CARDINALITY_QUERY =
      "SELECT count(*), sum(n) FROM (SELECT url, count(*) AS n FROM events GROUP BY url) AS urls";
  private static final String PAGE_QUERY =
      "SELECT page, count(*), count(DISTINCT user_id) FROM events GROUP BY page";
  private static final String TOP_ITEMS_QUERY =
      "SELECT item_id, count(*) AS n, count(DISTINCT user_id), sum(amount) FROM events GROUP BY 1 ORDER BY n DESC, 1 LIMIT 20";
  private static final int TREE_NODE_COUNT = 7;
  private static final Map<String, String> TREE_SETTINGS = Map.of("query.max_fan_out", "6");

  /** Has no nodes. Every other cluster starts with its files. */
  private static final Supplier<TestCluster> TEMPLATE =
      Suppliers.memoize(DistributedQueryTest::createTemplate);

  private static TestCluster cluster;

  /** Has more nodes than its {@code query.max_fan_out}. */
  private static TestCluster treeCluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws InterruptedException {

    cluster = createCluster(directory.resolve("direct"), 3, Map.of());
    treeCluster = createCluster(directory.resolve("tree"), TREE_NODE_COUNT, TREE_SETTINGS);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    treeCluster.close();
  }

  private static TestCluster createTemplate() {
    try (TestCluster template = createEmptyCluster()) {
      appendEvents(template);
      return template;
    }
  }

  private static TestCluster createEmptyCluster() {
    TestCluster result = new TestCluster();
    for (String table : List.of("events", "recent", "empty")) {
      TestCluster.runStatement(result.openSession(), EventSchema.getCreateTableSql(table, 1));
    }
    return result;
  }

  private static void appendEvents(TestCluster target) {
    EventGenerator generator = new EventGenerator(3, 1000, 5000, true, 0);
    for (int fileIndex = 0; fileIndex < 4; fileIndex++) {
      // Repeating the bots' events makes their buckets large enough to be striped.
      EventBatchBuilder builder = new EventBatchBuilder(800_000);
      generator.generateEvents(
          START_MILLIS + fileIndex * 150_000L,
          START_MILLIS + (fileIndex + 1) * 150_000L,
          _ -> true,
          event -> {
            for (int copy = 0; copy < (event.isBot() ? 30 : 1); copy++) {
              builder.appendEvent(event, 0, builder.getRowCount());
            }
          });
      target.appendFile("events", builder.build());
    }
    EventBatchBuilder builder = new EventBatchBuilder(10_000);
    generator.generateEvents(
        START_MILLIS + 599_000,
        START_MILLIS + 602_000,
        _ -> true,
        event -> builder.appendEvent(event, 0, builder.getRowCount()));
    target.appendFile("recent", builder.build());
  }

  static TestCluster createCluster(Path directory, int nodeCount, Map<String, String> settings)
      throws InterruptedException {
    TestCluster result = createEmptyCluster();
    result.appendFilesOf(TEMPLATE.get());
    result.startNodes(directory, nodeCount, settings);
    LayoutReader layouts = new LayoutReader(result.catalog);
    long tableId =
        result
            .catalog
            .openLatestSnapshot()
            .findTable("events")
            .orElseThrow()
            .getDefinition()
            .tableId();
    while (layouts.getLayout(tableId).entries().size() == 1) {
      Thread.sleep(50);
    }
    assertThat(layouts.getLayout(tableId).entries())
        .anyMatch(entry -> entry.shard().stripeCount() > 1);
    return result;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*), count(DISTINCT user_id), sum(amount), min(page), avg(duration_ms) FROM events",
        "SELECT count(*), count(DISTINCT user_id), sum(amount) FROM empty",
        "SELECT page, count(*), count(DISTINCT user_id), sum(amount) FROM events WHERE channel = 'email' GROUP BY page",
        "SELECT campaign_id, count(DISTINCT user_id) AS n FROM events GROUP BY 1 ORDER BY n DESC, 1 LIMIT 20",
        "SELECT region, count(DISTINCT session_id), count(DISTINCT user_id), count(DISTINCT item_id) FROM events GROUP BY region",
        "SELECT count(DISTINCT url) FROM events",
        "SELECT region, count(*) FILTER (WHERE level >= 1) AS n FROM (SELECT region, window_funnel(INTERVAL '1' MINUTE, event_time, event_type = 'checkout' AND duration_ms < 200, event_type = 'purchase') AS level FROM events GROUP BY region, page, user_id) AS u GROUP BY 1 ORDER BY n DESC, 1 LIMIT 3",
        "SELECT region, count(*) FILTER (WHERE level >= 2) AS n FROM (SELECT region, window_funnel(INTERVAL '1' MINUTE, event_time, event_type = 'checkout' AND duration_ms < 200, event_type = 'purchase') AS level FROM events GROUP BY region, page, user_id) AS u GROUP BY 1 ORDER BY n DESC, 1 LIMIT 290",
        "SELECT region, count(*) FILTER (WHERE level >= 1) AS n FROM (SELECT region, window_funnel(INTERVAL '1' MINUTE, event_time, event_type = 'checkout' AND duration_ms < 200, event_type = 'purchase') AS level FROM events GROUP BY region, page, user_id) AS u GROUP BY 1 HAVING count(*) FILTER (WHERE level >= 1) = 0 ORDER BY n DESC, 1 LIMIT 3",
        "SELECT page, count(DISTINCT session_id) FILTER (WHERE level = 2), count(DISTINCT level) FROM (SELECT page, session_id, window_funnel(INTERVAL '1' MINUTE, event_time, event_type = 'search', event_type = 'click') AS level FROM events GROUP BY 1, 2) AS u GROUP BY 1",
        "SELECT level, count(DISTINCT session_id) FROM (SELECT session_id, window_funnel(INTERVAL '1' MINUTE, event_time, event_type = 'search', event_type = 'click') AS level FROM events GROUP BY page, session_id) AS u GROUP BY 1",
        "SELECT region, count(*) FILTER (WHERE level = 2) AS n FROM (SELECT region, window_funnel(INTERVAL '1' MINUTE, event_time, event_type = 'impression', event_type = 'click') AS level FROM events GROUP BY region, user_id, item_id) AS u GROUP BY 1 ORDER BY n DESC, 1 LIMIT 20",
        "SELECT item_id, sum(level) AS n FROM (SELECT item_id, window_funnel(INTERVAL '1' MINUTE, event_time, event_type = 'impression', event_type = 'click') AS level FROM events GROUP BY user_id, item_id) AS u GROUP BY 1 ORDER BY n DESC, 1 LIMIT 20",
        "SELECT count(*), count(DISTINCT user_id) FROM events WHERE event_time >= TIMESTAMP '2023-11-14 22:22:59.999'",
        "SELECT count(*), count(DISTINCT user_id) FROM events WHERE event_time >= TIMESTAMP '2023-11-15 00:00:00'",
        "SELECT platform, count(*), count(DISTINCT user_id) FROM events WHERE event_time BETWEEN TIMESTAMP '2023-11-14 22:15:10' AND TIMESTAMP '2023-11-14 22:15:30' GROUP BY 1",
        "SELECT item_id, sum(amount) AS n, count(DISTINCT user_id) FROM events GROUP BY 1 ORDER BY n DESC, 1 LIMIT 20",
        "SELECT item_id, sum(duration_ms - 700) AS n FROM events GROUP BY 1 ORDER BY n DESC, 1 LIMIT 20",
        "SELECT item_id, sum(-duration_ms) AS n FROM events GROUP BY 1 ORDER BY n DESC, 1 LIMIT 20",
        "SELECT item_id, count(*) AS n FROM events GROUP BY 1 HAVING count(*) < 40 ORDER BY n DESC, 1 LIMIT 20",
        "SELECT item_id, sum(DISTINCT user_id) AS n FROM events GROUP BY 1 ORDER BY n DESC NULLS LAST, 1 LIMIT 20",
        "SELECT url, count(DISTINCT user_id) AS n FROM events GROUP BY 1 ORDER BY n DESC, 1 DESC LIMIT 20",
        "SELECT item_id, count(*) AS n FROM (SELECT DISTINCT user_id, item_id FROM events) AS u GROUP BY 1 ORDER BY n DESC, 1 LIMIT 20",
        "SELECT item_id, count(*) AS n FROM (SELECT DISTINCT session_id, item_id FROM events) AS u GROUP BY 1 ORDER BY n DESC, 1 LIMIT 20",
        HIGH_CARDINALITY_QUERY,
        "SELECT level, count(*) FROM (SELECT user_id, window_funnel(INTERVAL '1' MINUTE, event_time, event_type = 'item_view', event_type = 'add_to_cart', event_type = 'purchase') AS level FROM events GROUP BY user_id) AS u GROUP BY level",
        "SELECT region, level, count(*) FROM (SELECT region, window_funnel(INTERVAL '15' SECOND, event_time, event_type = 'search', event_type = 'click', event_type = 'search', event_type = 'checkout') AS level FROM events GROUP BY user_id, region) AS u GROUP BY 1, 2",
        "SELECT user_id, window_funnel(INTERVAL '1' MINUTE, 'strict_once', event_time, event_type = 'search', event_type = 'click', event_type = 'click', event_type = 'checkout'), window_funnel(INTERVAL '1' MINUTE, 'strict_increase', event_time, event_type = 'search', event_type = 'click', event_type = 'click', event_type = 'checkout'), window_funnel(INTERVAL '1' HOUR, 'strict_order', event_time, event_type = 'search', event_type = 'click', event_type = 'click', event_type = 'checkout') FROM events GROUP BY user_id",
        "SELECT user_id, times[1], times[4] FROM (SELECT user_id, window_funnel_times(INTERVAL '1' MINUTE, 'strict_once', event_time, event_type = 'search', event_type = 'click', event_type = 'click', event_type = 'checkout') AS times FROM events GROUP BY user_id) AS u",
        "SELECT window_funnel(INTERVAL '1' MINUTE, 'strict_once', event_time, event_type = 'click', event_type = 'click') FILTER (WHERE duration_ms > 300), sum(amount) FROM events GROUP BY user_id",
        "SELECT level, count(*) FROM (SELECT window_funnel(INTERVAL '1' MINUTE, 'strict_once', event_time, event_type = 'search', event_type = 'click', event_type = 'click') AS level FROM events GROUP BY user_id, region) AS u GROUP BY level",
        "SELECT level, count(*) FROM (SELECT window_funnel(INTERVAL '1' MINUTE, 'strict_increase', event_time, event_type = 'search', event_type = 'click', event_type = 'click') AS level FROM events GROUP BY user_id, region) AS u GROUP BY level",
        "SELECT level, count(*) FROM (SELECT window_funnel(INTERVAL '1' MINUTE, 'strict_order', event_time, event_type = 'search', event_type = 'click', event_type = 'click') AS level FROM events GROUP BY user_id, region) AS u GROUP BY level",
        "SELECT level, count(*), sum(revenue), sum(pages) FROM (SELECT sum(amount) FILTER (WHERE event_type = 'checkout') AS revenue, window_funnel(INTERVAL '20' SECOND, event_time, event_type = 'search', event_type = 'click', event_type = 'click', event_type = 'checkout') FILTER (WHERE duration_ms > 300) AS level, count(DISTINCT page) AS pages FROM events GROUP BY user_id, platform) AS u GROUP BY 1",
        "SELECT platform, level, count(*) FROM (SELECT platform, window_funnel(INTERVAL '1' MINUTE, event_time, event_type = 'search', event_type = 'click', event_type = 'click', event_type = 'checkout') AS level FROM events GROUP BY platform, session_id) AS u GROUP BY 1, 2",
        "SELECT window_funnel(INTERVAL '1' SECOND, event_time, event_type = 'search', event_type = 'click', event_type = 'click', event_type = 'checkout'), count(*) FROM events",
        "SELECT level, count(*), sum(pages) FROM (SELECT count(DISTINCT page) AS pages, window_funnel(INTERVAL '1' MINUTE, event_time, event_type = 'impression', event_type = 'click') AS level FROM events GROUP BY item_id, user_id) AS u GROUP BY 1",
        "SELECT platform, window_funnel(INTERVAL '1' SECOND, event_time, event_type = 'purchase', event_type = 'checkout', event_type = 'purchase') FROM events GROUP BY platform",
        "SELECT user_id, count(*) FROM events WHERE event_time BETWEEN TIMESTAMP '2023-11-14 22:15:10.5' AND TIMESTAMP '2023-11-14 22:19:40' GROUP BY 1",
        "SELECT user_id, count(*) AS n FROM events GROUP BY user_id ORDER BY n DESC, user_id LIMIT 10 OFFSET 1",
        "SELECT event_id, url FROM events WHERE user_id IS NULL ORDER BY event_time DESC, event_id LIMIT 100",
        "SELECT count(*) FROM (SELECT event_id FROM events LIMIT 70000) AS sample",
        "SELECT event_id, url, page FROM events WHERE platform <> 'ios'",
        "SELECT platform, percentile_disc(0.9) WITHIN GROUP (ORDER BY duration_ms) FROM events GROUP BY platform",
        "SELECT max(n), count(*) FROM (SELECT row_number() OVER (PARTITION BY user_id ORDER BY event_time) AS n FROM events) AS w",
        "SELECT max(n), sum(n) FROM (SELECT count(*) OVER (PARTITION BY session_id) AS n FROM events) AS w",
        "SELECT count(*) FROM events a JOIN events b ON a.user_id = b.user_id WHERE a.event_type = 'purchase' AND b.event_type = 'search'",
        "SELECT count(*), count(r.url), count(DISTINCT e.user_id) FROM events e LEFT JOIN recent r ON e.event_id = r.event_id",
        "SELECT count(*), count(r.url), count(e.url) FROM events e FULL JOIN recent r ON e.event_id = r.event_id",
        "SELECT count(*), count(e.user_id) FROM (SELECT DISTINCT user_id FROM events WHERE event_type = 'purchase') e FULL JOIN recent r ON e.user_id = r.user_id",
        "SELECT v.name, count(e.page) FROM (VALUES ('web'), ('none')) AS v(name) LEFT JOIN events e ON e.platform = v.name GROUP BY 1",
        "SELECT count(*) FROM events WHERE item_id IN (SELECT item_id FROM recent) AND duration_ms > (SELECT avg(duration_ms) FROM recent)",
        "SELECT count(*), count(DISTINCT user_id) FROM (SELECT user_id FROM events UNION ALL SELECT user_id FROM recent) AS u",
        "SELECT count(DISTINCT id) FROM (SELECT user_id AS id FROM events UNION ALL SELECT item_id FROM recent UNION ALL SELECT 1) AS u"
      })
  void returnsTheSingleNodeResult(String sql) {
    List<String> expectedRows = assertMatchesReference(cluster, sql);
    assertThat(TestCluster.runStatement(treeCluster.openSession(), sql)).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        TOP_ITEMS_QUERY,
        "SELECT item_id, count(DISTINCT user_id) AS n, avg(duration_ms) FROM events GROUP BY 1 ORDER BY n DESC, 1 LIMIT 5 OFFSET 3",
        "SELECT item_id, sum(amount) AS n, count(DISTINCT user_id) FROM events GROUP BY 1 ORDER BY n DESC NULLS LAST, 1 LIMIT 5",
        "SELECT page, CAST(category_id AS DOUBLE PRECISION), sum(CAST(duration_ms AS DOUBLE PRECISION)) AS n FROM events GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 10"
      })
  void readsOnlyTheCandidatesOfASkewedTopList(String sql) throws InterruptedException {
    for (TestCluster target : List.of(cluster, treeCluster)) {
      Set<RpcMethod> methods = ConcurrentHashMap.newKeySet();
      target.callObserver = (_, method) -> methods.add(method);

      assertMatchesReference(target, sql);

      assertThat(methods).contains(Protocol.SELECT_GROUPS).doesNotContain(Protocol.FETCH_OUTPUT);
      target.waitUntilMemoryIsFree();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT page, count(DISTINCT user_id) AS n FROM events WHERE user_id IN (SELECT user_id FROM events WHERE event_type = 'search') GROUP BY 1 ORDER BY n DESC, 1 LIMIT 20",
        "SELECT count(*), count(DISTINCT user_id) FROM events e WHERE NOT EXISTS (SELECT 1 FROM events b WHERE b.user_id = e.user_id AND b.event_type = 'purchase')",
        "SELECT event_id FROM events WHERE event_type = 'checkout' AND user_id IN (SELECT user_id FROM events GROUP BY 1 HAVING count(*) > 200)",
        "SELECT level, count(*) FROM (SELECT window_funnel(INTERVAL '1' MINUTE, event_time, event_type = 'search', event_type = 'click') AS level FROM events JOIN (SELECT DISTINCT user_id FROM events WHERE platform = 'web') AS c USING (user_id) GROUP BY user_id) AS u GROUP BY 1",
        "SELECT f.n / 100, count(*), count(DISTINCT e.user_id) FROM events e LEFT JOIN (SELECT user_id, count(*) AS n FROM events WHERE event_type = 'click' GROUP BY 1) AS f ON f.user_id = e.user_id GROUP BY 1",
        "SELECT device, level, count(*) FROM (SELECT device, window_funnel(INTERVAL '1' MINUTE, event_time, event_type = 'search', event_type = 'click') AS level FROM events JOIN (VALUES ('ios', 'phone'), ('web', 'desktop'), (NULL, 'none')) AS d(platform, device) USING (platform) GROUP BY user_id, device) AS u GROUP BY 1, 2",
        "SELECT device, region, count(DISTINCT user_id) AS n, count(DISTINCT item_id) FROM events JOIN (VALUES ('ios', 'phone'), ('web', 'desktop')) AS d(platform, device) USING (platform) WHERE user_id IN (SELECT user_id FROM events WHERE event_type = 'search') GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 9",
        "SELECT d.platform, weight, count(DISTINCT user_id) FROM events e LEFT JOIN (VALUES ('ios', 1), ('web', NULL)) AS d(platform, weight) ON e.platform = d.platform GROUP BY 1, 2",
        "SELECT label, count(DISTINCT user_id), count(*) FROM events JOIN (VALUES ('web', 'a'), ('web', 'b')) AS d(platform, label) USING (platform) GROUP BY 1",
        "SELECT count(DISTINCT user_id), count(*) FROM events e JOIN (VALUES ('ios', 100), ('web', 900)) AS d(platform, minimum) ON e.platform = d.platform AND duration_ms > minimum",
        "SELECT count(DISTINCT user_id) FROM events WHERE user_id NOT IN (SELECT user_id FROM events WHERE event_type = 'purchase' AND user_id IS NOT NULL)",
        "SELECT channel, count(DISTINCT b.user_id) FROM events e JOIN (SELECT DISTINCT user_id FROM events WHERE event_type = 'search') AS b ON e.user_id = b.user_id GROUP BY 1",
        "SELECT label, count(DISTINCT user_id) FROM events JOIN (VALUES ('ios', 'email', 'a'), ('web', 'email', 'b'), ('web', NULL, 'c')) AS d(platform, channel, label) USING (platform, channel) GROUP BY 1",
        "SELECT count(*) FROM events e WHERE EXISTS (SELECT 1 FROM events p WHERE p.session_id = e.session_id AND p.user_id = e.user_id AND p.event_type = 'checkout')",
        "SELECT count(*), count(DISTINCT user_id) FILTER (WHERE user_id IN (SELECT user_id FROM events WHERE event_type = 'checkout')) FROM events WHERE (SELECT max(event_time) FROM events) - INTERVAL '1 minute' < event_time",
        "SELECT count(DISTINCT user_id) FROM events WHERE page IN (SELECT page FROM empty)"
      })
  void joinsCohortsAndSmallTables(String sql) {
    returnsTheSingleNodeResult(sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT item_id, page, level, count(*) AS n, sum(total) FROM (SELECT item_id, page, sum(duration_ms) AS total, window_funnel(INTERVAL '1' MINUTE, event_time, event_type = 'impression', event_type = 'page_view', event_type = 'click') AS level FROM events GROUP BY item_id, page, user_id) AS u GROUP BY 1, 2, 3 ORDER BY n DESC, 1, 2, 3 LIMIT 20",
        "SELECT item_id, page, count(*) FILTER (WHERE level >= 1) AS n, count(*) FILTER (WHERE level >= 2) FROM (SELECT item_id, page, window_funnel(INTERVAL '1' MINUTE, event_time, event_type = 'impression', event_type = 'page_view', event_type = 'click') AS level FROM events GROUP BY item_id, page, session_id) AS u GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 20",
        "SELECT item_id, page, count(DISTINCT user_id) FILTER (WHERE level >= 2) AS n FROM (SELECT item_id, page, user_id, window_funnel(INTERVAL '1' MINUTE, event_time, event_type = 'impression', event_type = 'page_view', event_type = 'click') AS level FROM events GROUP BY 1, 2, 3) AS u GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 5",
        "SELECT item_id, page, count(*) AS n, sum(amount), max(event_time) FROM events GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 20",
        "SELECT item_id, upper(event_type), campaign_id, count(DISTINCT user_id) AS n, count(DISTINCT user_id) FILTER (WHERE duration_ms > 500), count(DISTINCT page) FROM events GROUP BY 1, 2, 3 ORDER BY n DESC, 1, 2, 3 LIMIT 10 OFFSET 2",
        "SELECT date_trunc('second', event_time), page, count(*) AS n FROM events WHERE user_id IN (SELECT user_id FROM events WHERE event_type = 'search') GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 20",
        "SELECT item_id, page, sum(duration_ms - 200) AS n, count(*) FROM events GROUP BY 1, 2 ORDER BY n DESC NULLS LAST, 1, 2 LIMIT 20",
        "SELECT item_id, page, sum(nullif(event_id % 40009, 7)) AS n FROM events GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 30",
        "SELECT item_id, page, sum(CASE WHEN event_type = 'click' THEN CAST(nullif(event_id % 4001, 7) AS DECIMAL(8, 2)) ELSE 0 END) AS n FROM events GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 30",
        "SELECT item_id, page, sum(CASE WHEN event_type = 'click' THEN 1 ELSE 0 END) AS n, count(DISTINCT user_id) FROM events GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 10",
        "SELECT item_id, page, count(*) AS n FROM events GROUP BY 1, 2 HAVING count(*) < 5 ORDER BY n DESC, 1, 2 LIMIT 20"
      })
  void findsTheTopOfManyGroupsFromTheirBounds(String sql) throws InterruptedException {
    returnsTheSingleNodeResult(sql);
    assertThat(TestCluster.runStatement(cluster.openSession(), "EXPLAIN ANALYZE " + sql))
        .anyMatch(line -> line.contains("bounds of the largest groups"));
    cluster.waitUntilMemoryIsFree();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT campaign_id, count(*) AS n, count(DISTINCT item_id), count(DISTINCT url) FILTER (WHERE event_type = 'purchase'), median(duration_ms) FROM events GROUP BY 1 ORDER BY n DESC, 1 LIMIT 5",
        "SELECT date_trunc('minute', event_time), region, count(DISTINCT session_id) + 1, avg(amount) FROM events GROUP BY 1, 2 HAVING count(*) > 20 ORDER BY sum(duration_ms) / count(*), 1, 2 LIMIT 7 OFFSET 3",
        "SELECT region, count(*) AS n, count(DISTINCT item_id) FILTER (WHERE event_type = 'purchase') FROM events GROUP BY 1 ORDER BY n, 1 LIMIT 50",
        "SELECT platform, count(DISTINCT page) FROM events GROUP BY 1 ORDER BY 1 LIMIT 100",
        "SELECT channel, count(DISTINCT session_id) AS n, count(DISTINCT user_id), count(DISTINCT page) FROM events GROUP BY 1 ORDER BY n DESC, 1 LIMIT 3",
        "(SELECT channel, count(DISTINCT page) FROM events GROUP BY 1 HAVING count(*) < 0 ORDER BY 1 LIMIT 3) UNION ALL SELECT 'none', 0"
      })
  void defersLargeCallsUntilTheTopGroupsAreKnown(String sql) {
    returnsTheSingleNodeResult(sql);
    assertThat(TestCluster.runStatement(cluster.openSession(), "EXPLAIN " + sql))
        .anyMatch(line -> line.contains("any_value"));
  }

  @Test
  void readsHotBucketsInStripesForSeveralDistinctCalls() {
    assertThat(
            TestCluster.runStatement(
                cluster.openSession(),
                "EXPLAIN SELECT region, count(DISTINCT user_id), count(DISTINCT item_id) FROM events GROUP BY 1"))
        .anyMatch(line -> line.contains("per hot bucket stripe"));
  }

  @Test
  void explainsTheScanPlanAndTheIndexesThatItUsed() {
    String sql =
        "EXPLAIN ANALYZE SELECT region, count(*) FROM events WHERE platform = 'web' GROUP BY 1";
    // A node builds a covering index at the third use of its shape.
    List<String> lines =
        Stream.generate(() -> TestCluster.runStatement(cluster.openSession(), sql))
            .limit(6)
            .flatMap(List::stream)
            .toList();

    assertThat(lines)
        .anyMatch(line -> line.contains("-- scan plan: aggregate of [platform, region]"))
        .anyMatch(line -> line.contains("Path: aggregate through a covering index"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT page, count(DISTINCT user_id) AS n FROM events WHERE user_id IN (SELECT user_id FROM events WHERE event_type = 'search') GROUP BY 1 ORDER BY n DESC, 1 LIMIT 20",
        "SELECT count(*), count(DISTINCT user_id) FROM events e WHERE NOT EXISTS (SELECT 1 FROM events b WHERE b.user_id = e.user_id AND b.event_type = 'purchase')",
        "SELECT level, count(*) FROM (SELECT window_funnel(INTERVAL '1' MINUTE, event_time, event_type = 'search', event_type = 'click') AS level FROM events JOIN (SELECT DISTINCT user_id FROM events WHERE platform = 'web') AS c USING (user_id) GROUP BY user_id) AS u GROUP BY 1"
      })
  void runsCohortsInTheKernels(String sql) {
    assertThat(
            String.join(
                "\n", TestCluster.runStatement(cluster.openSession(), "EXPLAIN ANALYZE " + sql)))
        .contains("subquery as a filter on the bucket key", "kernel");
  }

  @Test
  void boundsFunnelsOfHotKeysBesideOtherAggregates() {
    String sql =
        "SELECT window_funnel(INTERVAL '1' MINUTE, 'strict_once', event_time, event_type = 'click', event_type = 'click') FILTER (WHERE duration_ms > 300), sum(amount) FROM events GROUP BY user_id";
    List<String> plan = TestCluster.runStatement(cluster.openSession(), "EXPLAIN " + sql);

    assertThat(String.join("\n", plan)).contains("window_funnel_steps");
    assertOnlyLightKeysSendEvents(plan);
  }

  /** Checks that each funnel that outputs states has a filter for the keys with few rows. */
  private static void assertOnlyLightKeysSendEvents(List<String> plan) {
    assertThat(plan.stream().filter(line -> line.contains("window_funnel:partial")))
        .hasSameSizeAs(
            plan.stream().filter(line -> line.contains("Filter <=(#1, '1024')")).toList());
  }

  @Test
  void runsFunnelsBySessionInTheKernel() {
    String sql =
        "SELECT max(level) FROM (SELECT window_funnel(INTERVAL '1' MINUTE, event_time, event_type = 'search', event_type = 'click') AS level FROM events GROUP BY session_id) AS u";
    List<String> plan = TestCluster.runStatement(cluster.openSession(), "EXPLAIN ANALYZE " + sql);

    assertThat(String.join("\n", plan))
        .contains("funnel kernel")
        .doesNotContain("rows for the generic engine");
    assertOnlyLightKeysSendEvents(plan);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "events GROUP BY platform, CASE WHEN session_id % 50 = 0 THEN session_id % 7 WHEN session_id % 50 <> 1 THEN session_id END",
        "events GROUP BY platform, page, campaign_id",
        "events WHERE user_id IN (SELECT user_id FROM events WHERE event_type = 'checkout') GROUP BY platform, session_id % 20000",
        "events JOIN (VALUES ('email'), ('push')) AS c(channel) USING (channel) GROUP BY platform, item_id",
        // More identifiers have several keys than a predicate can list.
        "events GROUP BY platform, abs(event_id) % 100003"
      })
  void mergesTheEventsOfFunnelUnitsWithSeveralKeys(String source) {
    String sql =
        "SELECT platform, level, count(*) AS n, sum(clicks), count(DISTINCT clicks) FROM (SELECT platform, count(*) FILTER (WHERE event_type = 'click') AS clicks, window_funnel(INTERVAL '1' MINUTE, event_time, event_type = 'search', event_type = 'click', event_type = 'checkout') AS level FROM %s) AS u GROUP BY 1, 2"
            .formatted(source);

    assertMatchesReference(cluster, sql);
    assertMatchesReference(
        cluster, sql.replace(", count(DISTINCT clicks)", "") + " ORDER BY n DESC, 1, 2 LIMIT 5");
    assertThat(
            String.join(
                "\n", TestCluster.runStatement(cluster.openSession(), "EXPLAIN ANALYZE " + sql)))
        .contains("funnel events sent to a merge");
  }

  @Test
  void survivesTheLossOfACombinerAWorkerAndAHolderOfPartialRows(@TempDir Path directory)
      throws InterruptedException {
    try (TestCluster faultyCluster =
        createCluster(directory, 8, Map.of("query.max_fan_out", "4"))) {
      for (RpcMethod method :
          List.of(Protocol.RUN_GROUP_TASK, Protocol.RUN_TASK, Protocol.SELECT_GROUPS)) {
        AtomicBoolean isStopped = faultyCluster.stopReceiverDuringCall(method);

        assertMatchesReference(faultyCluster, TOP_ITEMS_QUERY);

        assertThat(isStopped).isTrue();
        assertMatchesReference(faultyCluster, PAGE_QUERY);
        faultyCluster.waitUntilMemoryIsFree();
      }
      faultyCluster.releaseOutputsOfStoppedNodes();
    }
  }

  @ParameterizedTest
  @CsvSource({"auto, false", "never, true"})
  void answersConcurrentScansThroughACacheSmallerThanTheTable(
      String streaming, boolean mustEvict, @TempDir Path directory) throws InterruptedException {
    try (TestCluster smallCluster =
            createCluster(
                directory,
                2,
                Map.of(
                    "cache.memory_size",
                    "2MiB",
                    "cache.disk_size",
                    "0",
                    "scan.streaming",
                    streaming));
        ExecutorService clients = Executors.newCachedThreadPool()) {
      Map<String, List<String>> expectedRowsByQuery =
          Maps.toMap(
              List.of(
                  PAGE_QUERY,
                  TOP_ITEMS_QUERY,
                  "SELECT count(*) FROM (SELECT event_id FROM events LIMIT 70000) AS sample",
                  "SELECT event_id FROM events WHERE event_type = 'purchase'"),
              query -> TestCluster.runStatement(smallCluster.openReferenceSession(), query));

      List<CompletableFuture<Void>> checks = new ArrayList<>();
      for (int round = 0; round < 5; round++) {
        expectedRowsByQuery.forEach(
            (query, expectedRows) ->
                checks.add(
                    CompletableFuture.runAsync(
                        () ->
                            assertThat(TestCluster.runStatement(smallCluster.openSession(), query))
                                .isEqualTo(expectedRows),
                        clients)));
      }

      checks.forEach(CompletableFuture::join);
      if (mustEvict) {
        assertThat(smallCluster.registries)
            .anyMatch(registry -> registry.counter("loglake.cache.evicted.bytes").count() > 0);
      }
      smallCluster.waitUntilMemoryIsFree();
    }
  }

  @Test
  void sendsNoTaskToStripesThatHaveNoTimeOfTheRange() {
    try (CatalogSnapshot snapshot = cluster.catalog.openLatestSnapshot()) {
      TableSnapshot table = snapshot.getTable("events");
      ShardLayout layout =
          new LayoutReader(cluster.catalog).getLayout(table.getDefinition().tableId());
      // The range is open, and the table ends within its first cell.
      TimeRange times = new TimeRange(START_MILLIS + 590_000, Long.MAX_VALUE);

      assertThat(
              layout.selectEntries(
                  new StagePlacement.Shards(
                      table, null, times, StagePlacement.Selection.ONLY_STRIPES)))
          .isNotEmpty()
          .allMatch(entry -> entry.shard().containsTime(times.minMillis()));
    }
  }

  @Test
  void cancelsTheTasksOfWorkersThroughCombiners() throws InterruptedException {
    SqlSession session = treeCluster.openSession();
    treeCluster.callObserver =
        (_, method) -> {
          if (method.equals(Protocol.RUN_TASK)) {
            session.cancelStatement();
          }
        };

    assertThatThrownBy(() -> TestCluster.runStatement(session, HIGH_CARDINALITY_QUERY))
        .isInstanceOfSatisfying(
            LogLakeException.class,
            failure -> assertThat(failure.getErrorCode()).isEqualTo(ErrorCode.QUERY_CANCELED));

    treeCluster.waitUntilMemoryIsFree();
  }

  @Test
  void survivesTheLossOfAWorkerThatHoldsAnIntermediateResult(@TempDir Path directory)
      throws InterruptedException {
    try (TestCluster faultyCluster = createCluster(directory, 3, Map.of())) {
      // A worker whose task loses to its hedge holds no output, so the victim cannot be fixed.
      List<NettyRpcServer> workers = faultyCluster.servers.subList(1, 3);
      AtomicBoolean isStopped = new AtomicBoolean();
      faultyCluster.callObserver =
          (address, method) -> {
            for (NettyRpcServer worker : workers) {
              if (method.equals(Protocol.FETCH_OUTPUT)
                  && address.equals(worker.getAddress())
                  && !isStopped.getAndSet(true)) {
                worker.close();
              }
            }
          };

      // Hedges on the coordinator can replace the tasks of both workers.
      for (int attempt = 0; attempt < 10 && !isStopped.get(); attempt++) {
        assertMatchesReference(faultyCluster, HIGH_CARDINALITY_QUERY);
      }

      assertThat(isStopped).isTrue();
      assertMatchesReference(
          faultyCluster, "SELECT page, count(DISTINCT user_id) FROM events GROUP BY page");
      faultyCluster.releaseOutputsOfStoppedNodes();
    }
  }

  @Test
  void refusesQueriesPastTheLimitsAndFreesTheirMemory(@TempDir Path directory)
      throws InterruptedException {
    try (TestCluster smallCluster =
        createCluster(
            directory, 3, Map.of("query.max_memory", "4MiB", "query.max_concurrency", "1"))) {
      assertThatThrownBy(
              () ->
                  TestCluster.runStatement(
                      smallCluster.openSession(), "SELECT string_agg(url, ',') FROM events"))
          .isInstanceOfSatisfying(
              LogLakeException.class,
              failure -> assertThat(failure.getErrorCode()).isEqualTo(ErrorCode.OUT_OF_MEMORY));
      try (BatchStream _ =
          smallCluster
              .openSession()
              .prepareStatement("SELECT url FROM events", List.of())
              .execute(List.of())
              .rows()) {
        assertThatThrownBy(
                () ->
                    TestCluster.runStatement(
                        smallCluster.openSession(), "SELECT count(*) FROM events"))
            .isInstanceOfSatisfying(
                LogLakeException.class,
                failure -> assertThat(failure.getErrorCode()).isEqualTo(ErrorCode.OVERLOADED));
      }

      assertMatchesReference(smallCluster, "SELECT count(*) FROM events");
      smallCluster.waitUntilMemoryIsFree();
    }
  }

  @Test
  @Timeout(600)
  void spillsIntermediateResultsThatExceedTheQueryLimit(@TempDir Path directory)
      throws InterruptedException {
    String rows =
        "(SELECT event_id, user_id, event_time, platform, repeat(md5(event_id::text), 12) AS id FROM events WHERE event_id % 16 = 0) AS wide";
    try (TestCluster smallCluster =
        createCluster(directory, 2, Map.of("query.max_memory", "64MiB"))) {
      assertDoesNotSpill(
          smallCluster,
          "SELECT platform, count(*), max(id) FROM (SELECT platform, id FROM %s UNION ALL SELECT 'a', 'b') AS u GROUP BY 1"
              .formatted(rows));
      for (String sql :
          List.of(
              "SELECT count(*), count(DISTINCT id) FROM %s",
              "SELECT platform, count(DISTINCT id), count(DISTINCT reverse(id)) FROM %s GROUP BY 1",
              "SELECT max(n), count(*) FROM (SELECT row_number() OVER (PARTITION BY id) AS n FROM %s) AS ranked",
              "SELECT id, count(*) AS n FROM %s GROUP BY 1 ORDER BY n DESC, 1 LIMIT 5",
              "SELECT count(*) FROM %s JOIN events ON id = repeat(md5(events.event_id::text), 12)",
              "SELECT sum(n), count(*) FROM (SELECT count(*) AS n FROM (SELECT user_id, id, row_number() OVER (PARTITION BY user_id, id) AS rank FROM %s) AS ranked GROUP BY user_id, id, rank) AS counted",
              "SELECT count(*) FROM (SELECT id FROM %1$s EXCEPT ALL SELECT reverse(id) FROM %1$s) AS remaining",
              "SELECT count(*) FROM (SELECT id, count(*) FROM %1$s GROUP BY 1 EXCEPT SELECT reverse(id), count(*) FROM %1$s GROUP BY 1) AS remaining",
              "SELECT count(*), sum(n) FROM (SELECT count(*) AS n FROM (SELECT id FROM %1$s UNION ALL SELECT reverse(id) FROM %1$s UNION ALL SELECT 'a') AS u GROUP BY id) AS counted",
              "SELECT event_id FROM %s ORDER BY id DESC OFFSET 50000 LIMIT 9000",
              "SELECT event_id FROM %s ORDER BY platform, id OFFSET 70000")) {
        assertThat(assertMatchesReference(smallCluster, sql.formatted(rows))).isNotEmpty();
      }
      smallCluster.waitUntilMemoryIsFree();
    }
  }

  @Test
  void inlinesNoRowsWhosePlanExceedsTheQueryLimit(@TempDir Path directory)
      throws InterruptedException {
    try (TestCluster smallCluster =
        createCluster(directory, 2, Map.of("query.max_memory", "32MiB"))) {
      assertMatchesReference(
          smallCluster,
          "SELECT count(*), max(a), max(b), max(c) FROM events JOIN (SELECT n, n * 10000000000001 AS a, n * 20000000000001 AS b, n * 30000000000001 AS c FROM generate_series(1, 60000) AS n) AS numbers ON duration_ms = n WHERE event_id % 16 = 0");
    }
  }

  @Test
  void aggregatesAUnionOfManyScansWithinTheQueryLimit(@TempDir Path directory)
      throws InterruptedException {
    String scan =
        "SELECT platform, repeat(md5(event_id::text), 2) AS id FROM events WHERE event_id % 4 = 0 UNION ALL ";
    try (TestCluster smallCluster =
        createCluster(directory, 2, Map.of("query.max_memory", "32MiB"))) {
      assertMatchesReference(
          smallCluster,
          "SELECT platform, count(*), max(id) FROM (%sSELECT 'a', 'b') AS u GROUP BY 1"
              .formatted(scan.repeat(16)));
      // Without groups, every scan streams.
      assertMatchesReference(
          smallCluster,
          "SELECT count(*), max(url) FROM (%sSELECT 'a') AS u"
              .formatted("SELECT url FROM events WHERE event_id % 8 = 0 UNION ALL ".repeat(24)));
      assertMatchesReference(
          smallCluster,
          "SELECT event_id FROM events WHERE event_id % 16 = 0 ORDER BY repeat(md5(event_id::text), 12) DESC OFFSET 50000 LIMIT 9000");
    }
  }

  /** Workers keep their spill files until the last batch of {@code sql} has been read. */
  private static void assertDoesNotSpill(TestCluster target, String sql) {
    try (BatchStream rows =
        target.openSession().prepareStatement(sql, List.of()).execute(List.of()).rows()) {
      assertThat(Objects.requireNonNull(rows).readBatch()).isNotNull();
      assertThat(target.registries)
          .extracting(registry -> registry.get("loglake.query.spilled.bytes").gauge().value())
          .containsOnly(0.0);
    }
    assertMatchesReference(target, sql);
  }

  @CanIgnoreReturnValue
  static List<String> assertMatchesReference(TestCluster target, String sql) {
    List<String> expectedRows = TestCluster.runStatement(target.openReferenceSession(), sql);
    assertThat(expectedRows).isNotEmpty();
    assertThat(TestCluster.runStatement(target.openSession(), sql)).isEqualTo(expectedRows);
    return expectedRows;
  }
}
