package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventJsonEncoder;
import io.loglake.workload.EventSchema;
import io.loglake.workload.EventStream;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** The web console in headless Chromium. Screenshots go to {@code target/screenshots}. */
class ConsoleTest {
  private static final String FUNNEL_SQL =
      """
      SELECT funnel_level, count(*) AS user_count
      FROM (SELECT user_id, window_funnel(INTERVAL '30' MINUTE, event_time, event_type = 'item_view',
                                          event_type = 'add_to_cart', event_type = 'checkout',
                                          event_type = 'purchase') AS funnel_level
            FROM events
            WHERE event_time >= now() - INTERVAL '1' HOUR AND user_id IS NOT NULL
            GROUP BY user_id) AS per_user
      GROUP BY funnel_level ORDER BY funnel_level""";
  private static final String LEVELS_SQL =
      """
      WITH levels AS (
        SELECT site, window_funnel(INTERVAL '1' HOUR, TIMESTAMP '2027-01-01 00:00:00', -- view, cart, buy
                                   kind IN ('view', 'x'), kind = 'cart', kind = 'buy,)') AS level
        FROM (VALUES (1, 'a', 'view'), (2, 'a', 'view'), (2, 'a', 'cart'), (3, 'b', 'view'), (3, 'b', 'cart'))
          AS t (id, site, kind)
        GROUP BY id, site)
      """;

  @TempDir static Path downloadDirectory;
  private static TestCluster cluster;
  private static ChromeDriver browser;
  private static int recordCount;

  @BeforeAll
  static void startBrowser() throws SQLException {
    cluster = TestCluster.start(TestCluster.SMALL);
    cluster.execute(EventSchema.getCreateTableSql("events", 4));
    List<String> records = new ArrayList<>();
    EventJsonEncoder encoder = new EventJsonEncoder();
    long nowMillis = System.currentTimeMillis();
    new EventStream(EventGenerator.create(1, 100), nowMillis - 1_200_000, _ -> true)
        .advanceTo(
            nowMillis,
            event -> records.add(new String(encoder.encodeEvent(event), StandardCharsets.UTF_8)));
    recordCount = records.size();
    cluster.produce("events", records);
    cluster.waitForRowCount("events", recordCount);
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findOnPath("chromium"))
            .setExperimentalOption(
                "prefs", Map.of("download.default_directory", downloadDirectory.toString()))
            .addArguments(
                "--headless",
                "--window-size=1280,860",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--disable-dev-shm-usage",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findOnPath("chromedriver"))
                .build(),
            options);
  }

  private static File findOnPath(String name) {
    return Arrays.stream(System.getenv("PATH").split(":"))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow();
  }

  @AfterAll
  static void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
    cluster.close();
  }

  @BeforeEach
  void openConsole() {
    submitPassword(cluster.getAdminPassword());
    waitForText("#current-user", "admin");
  }

  private static void submitPassword(String password) {
    browser.get("about:blank");
    browser.get(cluster.getStatus().httpUrls().getFirst());
    findElement("#password").sendKeys(password);
    findElement("#sign-in").click();
  }

  private static WebElement findElement(String selector) {
    return browser.findElement(By.cssSelector(selector));
  }

  private static List<String> readTexts(String selector) {
    return ((List<?>)
            browser.executeScript(
                "return [...document.querySelectorAll(arguments[0])].map(element => element.textContent)",
                selector))
        .stream().map(String::valueOf).toList();
  }

  private static void waitForText(String selector, String expectedText) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() -> assertThat(readTexts(selector).toString()).contains(expectedText));
  }

  private static void runQuery(String sql, String view) {
    browser.executeScript("document.getElementById('sql').value = arguments[0]", sql);
    findElement("#run").click();
    await().atMost(TestCluster.TIMEOUT).until(() -> findElement("#run").isEnabled());
    findElement("[data-view=%s]".formatted(view)).click();
  }

  private static void saveScreenshot(String name) throws IOException {
    Files.write(
        Files.createDirectories(Path.of("target", "screenshots")).resolve(name + ".png"),
        browser.getScreenshotAs(OutputType.BYTES));
  }

  @Test
  void refusesAWrongPassword() throws IOException {
    submitPassword("wrong password");

    waitForText("#sign-in-error", "authentication failed");
    assertThat(findElement("#query-page").isDisplayed()).isFalse();
    saveScreenshot("sign-in");
  }

  @Test
  void previewsATableWithOnlyItsOwnAssets() throws IOException {
    findElement("#sql").sendKeys("SELECT unfinished");
    findElement("#schema button").click();

    waitForText("#summary", "100 rows");
    assertThat(findElement("#sql").getDomProperty("value")).isEqualTo("SELECT unfinished");
    assertThat(readTexts("#result th")).startsWith("event_id", "event_time");
    assertThat(
            (List<?>)
                browser.executeScript(
                    "return performance.getEntriesByType('resource').map(entry => entry.name)"))
        .isNotEmpty()
        .allMatch(url -> url.toString().startsWith(cluster.getStatus().httpUrls().getFirst()));
    saveScreenshot("table");
  }

  @Test
  void funnelChartCountsEveryUserWhoReachedAStep() throws IOException, SQLException {
    runQuery(FUNNEL_SQL, "funnel");

    List<String> expectedCounts = new ArrayList<>();
    for (int step = 1; step <= 4; step++) {
      expectedCounts.addAll(
          cluster.queryRows(
              "SELECT sum(user_count) FROM (%s) AS levels WHERE funnel_level >= %d"
                  .formatted(FUNNEL_SQL, step)));
    }
    assertThat(readTexts(".chart .count"))
        .map(text -> text.replace(",", ""))
        .isEqualTo(expectedCounts);
    saveScreenshot("funnel");
  }

  @Test
  void funnelChartDrawsEveryGroupAndUnreachedSteps() throws IOException {
    runQuery(
        LEVELS_SQL + "SELECT site, level, count(*) AS users FROM levels GROUP BY 1, 2", "funnel");
    assertThat(readTexts(".funnel-title")).containsExactly("users, site = a", "users, site = b");
    assertThat(readTexts(".chart .count")).containsExactly("2", "1", "0", "1", "1", "0");
    saveScreenshot("grouped-funnel");

    assertFunnelCounts(
        LEVELS_SQL + "SELECT level AS depth, site, count(*) FROM levels GROUP BY 1, 2",
        "2 1 0 1 1 0");
    assertFunnelCounts(
        LEVELS_SQL + "SELECT level, count(*) FROM levels WHERE site = 'b' GROUP BY 1", "1 1 0");
  }

  @Test
  void funnelChartKeepsCumulativeCounts() {
    assertFunnelCounts("SELECT 9 AS views, 4 AS carts, 1 AS purchases", "9 4 1");
    assertFunnelCounts("SELECT * FROM (VALUES ('view', 9), ('cart', 4)) AS t (name, users)", "9 4");
    assertFunnelCounts(
        "SELECT * FROM (VALUES (2, 'cart', 4), (1, 'view', 9)) AS t (step, name, users)", "9 4");
    assertFunnelCounts(
        LEVELS_SQL
            + "SELECT level, sum(count(*)) OVER (ORDER BY level DESC) FROM levels GROUP BY 1",
        "3 2 0");
    assertFunnelCounts(
        LEVELS_SQL
            + "SELECT step, count(*) FROM levels JOIN (VALUES (1), (2)) AS steps (step) ON level >= step GROUP BY 1",
        "3 2");
    assertFunnelCounts("SELECT * FROM (VALUES (1, 9), (2, 4)) AS t (step, users)", "9 4");

    findElement("#accumulate").click();
    assertThat(readTexts(".chart .count")).containsExactly("13", "4");
  }

  private static void assertFunnelCounts(String sql, String expectedCounts) {
    runQuery(sql, "funnel");
    assertThat(readTexts(".chart .count")).as(sql).containsExactly(expectedCounts.split(" "));
  }

  @Test
  void lineBreaksAtNullsAndMissingMonths() throws IOException {
    runQuery(
        """
        SELECT x::date, y
        FROM (VALUES ('2027-01-01', 1), ('2027-02-01', 2), ('2027-03-01', 3), ('2027-04-01', NULL),
                     ('2027-05-01', 5), ('2027-07-01', 7), ('2027-08-01', 8)) AS t (x, y)""",
        "line");

    assertThat(browser.findElements(By.cssSelector(".chart polyline")))
        .map(line -> line.getDomAttribute("points").split(" ").length)
        .containsExactly(3, 1, 2);
    saveScreenshot("line-gaps");
  }

  @Test
  void drawsLineAndBarCharts() throws IOException {
    runQuery(
        "SELECT date_trunc('minute', event_time) AS minute, platform, count(*) AS events\nFROM events WHERE event_time >= now() - INTERVAL '18 minutes'\nGROUP BY 1, 2",
        "line");
    assertThat(readTexts(".chart g")).hasSize(EventSchema.PLATFORMS.size());
    saveScreenshot("line");

    runQuery(
        "SELECT channel, count(DISTINCT session_id) AS sessions, count(DISTINCT user_id) AS users\nFROM events GROUP BY channel ORDER BY sessions DESC",
        "bar");
    assertThat(readTexts(".chart .bar")).hasSize(2 * EventSchema.CHANNELS.size());
    saveScreenshot("bar");

    runQuery("SELECT 'text only' AS label", "bar");
    waitForText("#result", "A chart needs");
  }

  @Test
  void keepsValuesAsTextInThePageAndInCsv() throws IOException {
    runQuery(
        "SELECT '<b>bold</b>' AS \"=name\", '=1+1' AS formula, ' @x, \"y\"' AS padded, -5 AS negative, 9007199254740993 AS large, NULL AS missing",
        "table");
    findElement("#export").click();

    assertThat(readTexts("#result td"))
        .containsExactly("<b>bold</b>", "=1+1", " @x, \"y\"", "-5", "9007199254740993", "NULL");
    Path file = downloadDirectory.resolve("result.csv");
    await().atMost(TestCluster.TIMEOUT).until(() -> Files.exists(file) && Files.size(file) > 0);
    assertThat(Files.readString(file))
        .isEqualTo(
            """
        \uFEFF"'=name","formula","padded","negative","large","missing"\r
        "<b>bold</b>","'=1+1","' @x, ""y""\",-5,9007199254740993,\r
        """);
  }

  @Test
  void pointsAtAnError() throws IOException {
    runQuery("SELECT count(*)\nFROM events WHERE chanel = 'email'", "table");

    assertThat(findElement("#query-error").getText()).contains("chanel", "channel", "42703");
    assertThat(findElement("#sql").getDomProperty("selectionStart")).isEqualTo("34");
    saveScreenshot("error");
  }

  @Test
  void listsAndCancelsARunningQuery() {
    findElement("#sql")
        .sendKeys(
            "SELECT count(*) FROM events a, events b WHERE md5(a.url || b.url) = a.page",
            Keys.chord(Keys.CONTROL, Keys.ENTER));
    findElement("#status-link").click();
    waitForText("#status-queries", "events a, events b");

    findElement("#query-link").click();
    await().atMost(TestCluster.TIMEOUT).until(() -> findElement("#cancel").isDisplayed());
    findElement("#cancel").click();

    waitForText("#query-error", "57014");
  }

  @Test
  void statusPageShowsTablesAndNodes() throws IOException {
    runQuery(FUNNEL_SQL, "table");
    findElement("#status-link").click();

    waitForText("#status-tables", String.format(Locale.ROOT, "%,d", recordCount));
    assertThat(readTexts("#tiles strong"))
        .satisfiesExactly(
            freshness -> assertThat(freshness).isEqualTo("up to date"),
            lag -> assertThat(lag).isEqualTo("0"),
            files -> assertThat(files).containsOnlyDigits(),
            cacheHits -> assertThat(cacheHits).endsWith("%"),
            runningQueries -> assertThat(runningQueries).isEqualTo("0"),
            nodes -> assertThat(nodes).isEqualTo("5 of 5"));
    assertThat(readTexts("#status-nodes td")).contains("writer-1", "query-1");
    saveScreenshot("status");
  }

  @Test
    findElement("#status-link").click();
    waitForText("#tiles", "5 of 5");

    try {
      waitForText("#status-error", "No status within");
      assertThat(readTexts("#tiles strong, #status-tables td, #status-nodes td")).isEmpty();
    } finally {
    }
    waitForText("#tiles", "5 of 5");
  }
}
