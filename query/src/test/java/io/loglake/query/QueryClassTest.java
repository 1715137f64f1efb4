package io.loglake.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.query.worker.CostClass;
import io.loglake.query.worker.Protocol;
import io.loglake.workload.EventBatchBuilder;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventSchema;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the class that the tasks of the first query of a session carry. */
class QueryClassTest {
  private static final TestCluster CLUSTER = new TestCluster();

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    TestCluster.runStatement(CLUSTER.openSession(), EventSchema.getCreateTableSql("events", 1));
    EventBatchBuilder rows = new EventBatchBuilder(10_000);
    new EventGenerator(3, 1000, 5000, false, 0)
        .generateEvents(
            1_700_000_000_000L,
            1_700_000_003_000L,
            _ -> true,
            event -> rows.appendEvent(event, 0, rows.getRowCount()));
    CLUSTER.appendFile("events", rows.build());
    CLUSTER.startNodes(directory, 2, Map.of());
  }

  @AfterAll
  static void stopCluster() {
    CLUSTER.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ORDINARY | SELECT page, count(DISTINCT user_id), sum(amount) FROM events WHERE channel IN ('a', 'b') GROUP BY page ORDER BY page
          ORDINARY | SELECT date_trunc('minute', event_time), count(*) FROM events WHERE campaign_id = 1 GROUP BY 1 ORDER BY 1
          ORDINARY | SELECT platform, level, count(*) FROM (SELECT platform, window_funnel(INTERVAL '1' HOUR, event_time, event_type = 'click', event_type = 'purchase') AS level FROM events GROUP BY user_id, platform) AS levels GROUP BY 1, 2 ORDER BY 1, 2
          ORDINARY | SELECT count(*) FROM events WHERE user_id IN (SELECT user_id FROM events WHERE event_type = 'purchase')
          COSTLY | SELECT count(*) FROM events WHERE url LIKE '%item=12%'
          COSTLY | SELECT properties['plan'], count(*) FROM events GROUP BY 1
          COSTLY | SELECT region, count(DISTINCT item_id) FROM events GROUP BY region
          COSTLY | SELECT max(n) FROM (SELECT count(*) AS n FROM events GROUP BY session_id) AS sessions
          COSTLY | SELECT count(previous) FROM (SELECT lag(page) OVER (PARTITION BY user_id ORDER BY event_time) AS previous FROM events) AS steps
          """)
  void classifiesAQueryByItsPlan(CostClass expectedClass, String sql) {
    Set<CostClass> classes = ConcurrentHashMap.newKeySet();
    CLUSTER.requestObserver =
        (method, request) -> {
          if (method.equals(Protocol.RUN_TASK)) {
            classes.add(
                Protocol.readValue(ByteBuffer.wrap(request), Protocol.TaskRequest.class)
                    .costClass());
          }
        };

    var _ = TestCluster.runStatement(CLUSTER.openSession(), sql);

    assertThat(classes).containsExactly(expectedClass);
  }
}
