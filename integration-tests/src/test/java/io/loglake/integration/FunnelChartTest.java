package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The console's funnel chart, for results of many shapes. */
class FunnelChartTest {
  private static final String LEVELS_SQL =
      """
      WITH levels AS (
        SELECT id, site, window_funnel(INTERVAL '1' HOUR, TIMESTAMP '2027-01-01 00:00:00', -- view, cart, buy
                                   kind IN ('view', 'x'), kind = 'cart', kind = 'buy,)') AS level
        FROM (VALUES (1, 'a', 'view'), (2, 'a', 'view'), (2, 'a', 'cart'), (3, 'b', 'view'), (3, 'b', 'cart'))
          AS t (id, site, kind)
        GROUP BY id, site)
      """;

  private static ConsoleBrowser browser;

  @BeforeAll
  static void openConsole(@TempDir Path downloadDirectory) {
    TestCluster cluster = TestCluster.getShared();
    browser = new ConsoleBrowser(downloadDirectory);
    browser.get(cluster.getStatus().httpUrls().getFirst());
    browser.submitCredentials("admin", cluster.getAdminPassword());
    browser.waitForText("#current-user", "admin");
  }

  @AfterAll
  static void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @Test
  void funnelChartDrawsEveryGroupAndUnreachedSteps() throws IOException {
    browser.runQuery(
        LEVELS_SQL + "SELECT site, level, count(*) AS users FROM levels GROUP BY 1, 2", "funnel");
    assertThat(browser.readTexts(".funnel-title"))
        .containsExactly("users, site = a", "users, site = b");
    assertThat(browser.readTexts(".chart .count")).containsExactly("2", "1", "0", "1", "1", "0");
    browser.saveScreenshot("grouped-funnel");

    assertFunnelCounts(
        LEVELS_SQL + "SELECT level AS depth, site, count(*) FROM levels GROUP BY 1, 2",
        "2 1 0 1 1 0");
    assertFunnelCounts(
        LEVELS_SQL + "SELECT level, count(*) FROM levels WHERE site = 'b' GROUP BY 1", "1 1 0");
  }

  @Test
  void funnelChartDrawsOtherResultsOnlyWithChosenRoles() throws IOException {
    assertChosenFunnel(
        "SELECT 9 AS first_step, 4 AS second_step, 1 AS third_step", "count count count", "9 4 1");
    assertChosenFunnel(
        "SELECT * FROM (VALUES ('a', 9, 4), ('b', 5, 1)) AS t (site, views, carts)",
        "group count count",
        "9 4 5 1");
    assertChosenFunnel(
        "SELECT * FROM (VALUES ('view', 9), ('cart', 4)) AS t (name, users)", "step count", "9 4");
    assertChosenFunnel(
        "SELECT * FROM (VALUES (2, 'cart', 4), (1, 'view', 9)) AS t (step, name, users)",
        "step step count",
        "9 4");
    assertThat(browser.findElement(".chart").getText())
        .contains("2 cart")
        .doesNotContain("Reached");
    assertChosenFunnel(
        "SELECT * FROM (VALUES (1, 9), (2, 4)) AS t (step, users)", "level count", "13 4");
    assertThat(browser.findElement(".chart").getText()).contains("Reached step 2");

    for (String sql :
        List.of(
            "level, id FROM levels",
            "CASE level WHEN 1 THEN 'view' ELSE 'cart' END AS step, count(*) FROM levels GROUP BY 1")) {
      browser.runQuery(LEVELS_SQL + "SELECT " + sql, "funnel");
      assertThat(browser.findElement("#result").getText()).contains("Choose what the columns hold");
    }
    browser.saveScreenshot("funnel-roles");
  }

  @Test
  void funnelChartAccumulatesPlainCounts() {
    for (String sql :
        List.of(
            "level step, count(*) FROM levels GROUP BY 1",
            "levels.level::int AS step, count(*) FROM levels GROUP BY 1",
            "CAST(levels.level AS bigint) AS level, count(level) AS users FROM levels GROUP BY 1",
            "level, CASE level WHEN 1 THEN 'view' ELSE 'cart' END AS step_name, count(*) FROM levels GROUP BY 1, 2",
            "count(*) AS users_at_step, level AS last_step FROM levels GROUP BY ROLLUP (level)",
            "level, count(*) AS users, sum(count(*)) OVER (ORDER BY level DESC) AS reached FROM levels GROUP BY 1",
            "level, count(*), count(*) / sum(count(*)) OVER w AS share FROM levels GROUP BY 1 WINDOW w AS ()",
            "level, sum(count(*)) OVER (ORDER BY level DESC) AS reached, count(*) AS users FROM levels GROUP BY 1",
            "level, n, sum(n) OVER (ORDER BY level DESC) FROM (SELECT level, count(*) n FROM levels GROUP BY 1) c WHERE n > 0",
            "level, n, sum(n) OVER (ORDER BY level DESC) / greatest(1, n) FROM (SELECT level, count(*) n FROM levels GROUP BY 1) c",
            "level, count(*) FROM (SELECT max(level) AS level FROM (SELECT level, row_number() OVER () AS id FROM levels) s GROUP BY id) b GROUP BY 1")) {
      assertFunnelCounts(LEVELS_SQL + "SELECT " + sql, "3 2 0");
    }
    assertFunnelCounts(
        LEVELS_SQL
                .replace("window_funnel", "coalesce(window_funnel")
                .replace(" AS level", ", 0) AS level")
            + "SELECT level, count(*) FROM levels GROUP BY 1",
        "3 2 0");
    assertFunnelCounts(
        LEVELS_SQL
            + "SELECT site, level, count(*) FROM levels GROUP BY ROLLUP (site, level) ORDER BY 1",
        "2 1 0 1 1 0");
  }

  @Test
  void funnelChartNeverAccumulatesCumulativeCounts() {
    for (String sql :
        List.of(
            "s.level, count(*) FROM levels f JOIN generate_series(1, 3) s(level) ON f.level >= s.level GROUP BY 1",
            "n level, count(*) users FROM levels f JOIN generate_series(1, 3) n ON f.level >= n GROUP BY 1",
            "1 level, count(*) users FROM levels WHERE level >= 1 UNION ALL SELECT 2, count(*) FROM levels WHERE level >= 2",
            "s.level, count(*) FILTER (WHERE coalesce(f.level, 0) >= s.level) users FROM generate_series(1, 2) s(level), levels f GROUP BY 1",
            "s.level, count(*) FROM levels f JOIN generate_series(1, 3) s(level) ON s.level BETWEEN 1 AND f.level GROUP BY 1",
            "level, sum(count(*)) OVER (ORDER BY level DESC) FROM levels GROUP BY 1",
            "level, count(*) OVER (ORDER BY level DESC) FROM levels WHERE (SELECT count(*) FROM levels) > 0 UNION SELECT 1, 3",
            "level, sum(n) OVER (ORDER BY level DESC) * 1 n FROM (SELECT level, count(*) n FROM levels GROUP BY 1) c",
            "level, n FROM (SELECT level, sum(n) OVER (ORDER BY level DESC) FROM (SELECT level, count(*) n FROM levels GROUP BY 1) c) r (level, n)",
            "level, sum(users) OVER w users FROM (SELECT level, count(*) users FROM levels GROUP BY 1) c WINDOW w AS (ORDER BY level DESC)")) {
      assertChosenFunnel(LEVELS_SQL + "SELECT " + sql, "step count", "3 2");
    }
  }

  @Test
  void funnelChartAccumulatesARenamedCountBesideARunningTotal() {
    assertFunnelCounts(
        LEVELS_SQL
            + "SELECT level, n AS users, sum(n) OVER (ORDER BY level DESC) FROM (SELECT level, count(*) n FROM levels GROUP BY 1) c",
        "3 2 0");
  }

  @Test
  void funnelChartDrawsNoRollupTotalAsAStep() {
    assertChosenFunnel(
        "SELECT step, sum(users) FROM (VALUES (1, 9), (2, 4)) AS t (step, users) GROUP BY ROLLUP (step)",
        "step count",
        "9 4");
  }

  private static void assertFunnelCounts(String sql, String expectedCounts) {
    browser.runQuery(sql, "funnel");
    assertThat(browser.readTexts(".chart .count"))
        .as(sql)
        .containsExactly(expectedCounts.split(" "));
  }

  /** Asserts that nothing is drawn until the user chooses {@code roles}, one for each column. */
  private static void assertChosenFunnel(String sql, String roles, String expectedCounts) {
    browser.runQuery(sql, "funnel");
    assertThat(browser.readTexts(".chart")).as(sql).isEmpty();
    // One script, because a resize replaces the selectors.
    browser.executeScript(
        """
        document.querySelectorAll("#funnel-roles select").forEach((select, index) => {
          select.value = arguments[0].split(" ")[index];
          select.dispatchEvent(new Event("change"));
        })""",
        roles);
    assertThat(browser.readTexts(".chart .count"))
        .as(sql)
        .containsExactly(expectedCounts.split(" "));
  }
}
