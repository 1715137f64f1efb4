package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FunnelAnalyzerTest {
  private static final String LEVELS_SQL =
      """
      WITH levels AS (
        SELECT user_id, campaign_id, min(event_type) AS kind,
               window_funnel(INTERVAL '1' HOUR, event_time, event_type = 'a', event_type = 'b', event_type = 'c') AS level
        FROM events GROUP BY user_id, campaign_id),
      counts AS (SELECT campaign_id, level, count(*) AS n FROM levels GROUP BY 1, 2)
      SELECT
      """;

  private final SqlFixture fixture = new SqlFixture();

  private FunnelLayout findLayout(String sql) {
    return fixture.session.prepareStatement(sql, List.of()).getFunnelLayout();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      0 | [1]    | []  | level, count(*) FROM levels GROUP BY 1 ORDER BY 1
      1 | [0, 2] | []  | count(user_id) AS step, level::bigint AS users, count(*) FILTER (WHERE kind = 'a') FROM levels GROUP BY 2
      0 | [1]    | []  | coalesce(level, 0), count(*)::int FROM levels WHERE level >= 1 AND kind = 'a' GROUP BY 1
      0 | [2]    | []  | level, CASE level WHEN 1 THEN 'view' ELSE 'cart' END, count(*) FROM levels GROUP BY 1, 2
      0 | [2]    | []  | level, sum(count(*)) OVER (ORDER BY level DESC), count(*) FROM levels GROUP BY 1
      0 | [1]    | []  | level, count(*), count(*) / (SELECT count(*) FROM levels) FROM levels GROUP BY 1
      0 | [1]    | []  | level, count(*) FROM levels GROUP BY ROLLUP (level)
      1 | [2]    | [0] | upper(kind), level, count(*) FROM levels GROUP BY ROLLUP (kind, level)
      0 | [1]    | [2] | level, n AS users, campaign_id, sum(n) OVER (ORDER BY level) FROM counts WHERE n > 0 AND campaign_id < 9
      0 | [2]    | []  | level, concat(kind, level), count(*) FROM levels GROUP BY 1, 2
      0 | [2]    | []  | level, r, count(*) FROM (SELECT level, dense_rank() OVER (ORDER BY level) AS r FROM levels) AS ranked GROUP BY 1, 2
      0 | [1]    | []  | level, sum(n) FROM counts GROUP BY 1
      0 | [2]    | [1] | level, campaign_id, count(DISTINCT user_id) FROM levels GROUP BY 1, 2
      0 | [1]    | []  | best, count(*) FROM (SELECT max(level) AS best FROM levels GROUP BY user_id) AS b GROUP BY 1
      0 | [2]    | [1] | level, name, count(*) FROM levels JOIN (VALUES (1, 'a')) AS c (id, name) ON id = campaign_id GROUP BY 1, 2
      0 | [1]    | []  | level, count(*) FROM levels WHERE user_id IN (SELECT user_id FROM events) GROUP BY 1
      """)
  void identifiesLevelAndPlainCounts(
      int levelColumn, String countColumns, String groupColumns, String sql) {
    FunnelLayout layout = findLayout(LEVELS_SQL + sql);

    assertThat(layout.levelColumn()).isEqualTo(levelColumn);
    assertThat(layout.stepCount()).isEqualTo(3);
    assertThat(layout.countColumns()).hasToString(countColumns);
    assertThat(layout.groupColumns()).hasToString(groupColumns);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1 AS funnel_step, count(*) FROM events",
        "level, user_id FROM levels",
        "max(level), count(*) FROM levels GROUP BY user_id",
        "level, sum(user_id) FROM levels GROUP BY 1",
        "level + 1, count(*) FROM levels GROUP BY 1",
        "CASE level WHEN 1 THEN 'view' ELSE 'cart' END AS step, count(*) FROM levels GROUP BY 1",
        "level, sum(count(*)) OVER (ORDER BY level DESC) AS count FROM levels GROUP BY 1",
        "level, count(DISTINCT user_id) FROM levels GROUP BY 1",
        "level, count(*) FILTER (WHERE level = 2), count(nullif(level, 2)) FROM levels GROUP BY 1",
        "level, count(CASE WHEN level >= 2 THEN user_id END) FROM levels GROUP BY 1",
        "level, count(*) FROM (SELECT level, level > 1 AND user_id > 0 AS is_kept FROM levels) AS marked WHERE is_kept GROUP BY 1",
        "level, count(*) FROM counts GROUP BY 1",
        "level, count(*) FROM levels WHERE level < 3 GROUP BY 1",
        "level, count(*) FROM levels GROUP BY 1 HAVING count(*) > 5",
        "level, count(*) FROM levels GROUP BY 1 ORDER BY 1 LIMIT 2",
        "kind, level, count(*) FROM levels GROUP BY CUBE (kind, level)",
        "level, n FROM counts UNION ALL SELECT 3, 7",
        "s.level, count(*) FROM levels f JOIN generate_series(1, 3) s (level) ON f.level >= s.level GROUP BY 1",
        "f.level, count(*) FROM levels f JOIN generate_series(1, 3) s (level) ON f.level >= s.level GROUP BY 1",
        "a.level, sum(b.n) FROM counts a JOIN counts b ON b.level >= a.level GROUP BY 1"
      })
  void declinesCountsThatCannotBeAccumulated(String sql) {
    assertThat(findLayout(LEVELS_SQL + sql)).isNull();
  }

  @Test
  void followsColumnsThroughAViewButNotIntoExplain() {
    fixture.queryRows("CREATE VIEW report AS " + LEVELS_SQL + "* FROM counts");

    assertThat(findLayout("TABLE report"))
        .isEqualTo(new FunnelLayout(1, 3, List.of(2), List.of(0)));
    assertThat(findLayout("EXPLAIN TABLE report")).isNull();
  }
}
