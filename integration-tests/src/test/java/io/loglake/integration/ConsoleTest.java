package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.loglake.testing.ExpectedFailure;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventJsonEncoder;
import io.loglake.workload.EventSchema;
import io.loglake.workload.EventStream;
import java.io.File;
import java.io.IOException;
import java.net.URI;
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
                "--host-resolver-rules=MAP *.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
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
    findElement("#sql").clear();
  }

  private static void submitPassword(String password) {
    browser.get("about:blank");
    browser.get(cluster.getStatus().httpUrls().getFirst());
    submitCredentials("admin", password);
  }

  private static void submitCredentials(String userName, String password) {
    findElement("#user").clear();
    findElement("#user").sendKeys(userName);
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

  private static void setEditorText(String sql) {
    browser.executeScript("document.getElementById('sql').value = arguments[0]", sql);
  }

  private static void runQuery(String sql, String view) {
    setEditorText(sql);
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

  @Test
  void funnelChartAccumulatesLevelsExactlyOnce() {
    for (String sql :
        List.of(
            "level step, count(*) FROM levels",
            "levels.level::int AS step, count(*) FROM levels",
            "CAST(levels.level AS bigint) AS level, count(level) AS users FROM levels",
            "s.level, count(*) FROM levels f JOIN generate_series(1, 3) s(level) ON f.level >= s.level",
            "n level, count(*) users FROM levels f JOIN generate_series(1, 3) n ON f.level >= n",
            "1 level, count(*) users FROM levels WHERE level >= 1 UNION ALL SELECT 2, count(*) FROM levels WHERE level >= 2",
            "s.level, count(*) FILTER (WHERE coalesce(f.level, 0) >= s.level) users FROM generate_series(1, 3) s(level), levels f",
            "s.level, count(*) FROM levels f JOIN generate_series(1, 3) s(level) ON s.level BETWEEN 1 AND f.level",
            "s.level, count(*) FROM levels f JOIN generate_series(1, 3) s(level) ON f.level = s.level")) {
      assertFunnelCounts(LEVELS_SQL + "SELECT " + sql + " GROUP BY 1", "3 2 0");
    }
    assertFunnelCounts(
        LEVELS_SQL
                .replace("window_funnel", "coalesce(window_funnel")
                .replace(" AS level", ", 0) AS level")
            + "SELECT level, count(*) FROM levels GROUP BY 1",
        "3 2 0");
  }

  @Test
  void funnelChartIgnoresWindowsThatDoNotComputeTheCount() {
    for (String sql :
        List.of(
            "count(*) AS users, sum(count(*)) OVER (ORDER BY level DESC) AS reached FROM levels GROUP BY 1",
            "count(*), count(*) / sum(count(*)) OVER w AS share FROM levels GROUP BY 1 WINDOW w AS ()",
            "sum(count(*)) OVER (ORDER BY level DESC) AS reached, count(*) AS users FROM levels GROUP BY 1",
            "count(*) OVER (ORDER BY level DESC) FROM levels WHERE (SELECT count(*) FROM levels) > 0 UNION SELECT 1, 3",
            "sum(n) OVER (ORDER BY level DESC) * 1 n FROM (SELECT level, count(*) n FROM levels GROUP BY 1) c",
            "n, sum(n) OVER (ORDER BY level DESC) FROM (SELECT level, count(*) n FROM levels GROUP BY 1) c WHERE n > 0",
            "n FROM (SELECT level, sum(n) OVER (ORDER BY level DESC) FROM (SELECT level, count(*) n FROM levels GROUP BY 1) c) r (level, n)",
            "n FROM (SELECT sum(n) OVER (ORDER BY level DESC), level, 1, 2 FROM (SELECT level, count(*) n FROM levels GROUP BY 1) c) r (n, level, \"share of all\", \"2027\")",
            "n, sum(n) OVER (ORDER BY level DESC) / greatest(1, n) FROM (SELECT level, count(*) n FROM levels GROUP BY 1) c",
            "sum(users) OVER w users FROM (SELECT level, count(*) users FROM levels GROUP BY 1) c WINDOW w AS (ORDER BY level DESC)",
            "count(*) FROM (SELECT max(level) AS level FROM (SELECT level, row_number() OVER () AS id FROM levels) s GROUP BY id) b GROUP BY 1")) {
      assertFunnelCounts(LEVELS_SQL + "SELECT level, " + sql, "3 2 0");
    }
  }

  @Test
  void funnelChartCallsOnlyItsOwnSumsReached() {
    runQuery(
        LEVELS_SQL
            + "SELECT level, sum(1), lag(level) OVER (ORDER BY level) FROM levels WHERE level = 2 GROUP BY 1",
        "funnel");

    assertThat(findElement(".chart").getText()).contains("Step 2").doesNotContain("Reached");
    findElement("#accumulate").click();
    waitForText(".chart", "Reached step 2");
  }

  @Test
  @ExpectedFailure("N110")
  void funnelChartAccumulatesARenamedCountBesideARunningTotal() {
    assertFunnelCounts(
        LEVELS_SQL
            + "SELECT level, n AS users, sum(n) OVER (ORDER BY level DESC) FROM (SELECT level, count(*) n FROM levels GROUP BY 1) c",
        "3 2 0");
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

    assertThat(readTexts("#result td"))
        .containsExactly("<b>bold</b>", "=1+1", " @x, \"y\"", "-5", "9007199254740993", "NULL");
    assertThat(exportCsv())
        .isEqualTo(
            """
        \uFEFF"'=name","formula","padded","negative","large","missing"\r
        "<b>bold</b>","'=1+1","' @x, ""y""\",-5,9007199254740993,\r
        """);
  }

  private static String exportCsv() throws IOException {
    Path file = downloadDirectory.resolve("result.csv");
    Files.deleteIfExists(file);
    findElement("#export").click();
    await().atMost(TestCluster.TIMEOUT).until(() -> Files.exists(file) && Files.size(file) > 0);
    return Files.readString(file);
  }

  @Test
  void exportsNoBlankLineForASingleNull() throws IOException {
    runQuery("SELECT * FROM (VALUES (1), (NULL)) AS t (x) ORDER BY x", "table");

    assertThat(exportCsv()).isEqualTo("\uFEFF\"x\"\r\n1\r\n\"\"\r\n");
  }

  @Test
  void tooltipsShowTheValuesOfTheTable() {
    runQuery("SELECT 'a' AS x, 0.000235 AS ratio, 9007199254740993 AS id", "bar");

    assertThat(readTexts(".chart title"))
        .containsExactly("a\nratio: 0.000235", "a\nid: 9007199254740993");
  }

  @Test
  void lineKeepsTheOrderOfXWithANullOrALateSeries() {
    for (String type : List.of("date", "varchar")) {
      runQuery(
          "SELECT x::%s AS x, y FROM (VALUES ('2027-01-02', 1), (NULL, 2), ('2027-01-01', 3)) AS t (x, y) ORDER BY y"
              .formatted(type),
          "line");
      assertThat(readTexts(".chart title")).containsExactly("2027-01-01\ny: 3", "2027-01-02\ny: 1");
      assertThat(readTexts(".chart .omitted")).containsExactly("Not drawn: x = NULL");
    }

    runQuery(
        "SELECT * FROM (VALUES ('Fri', 'a', 1), ('Thu', 'b', 2), ('Fri', 'b', 3)) AS t (x, name, y) ORDER BY y",
        "line");
    assertThat(readTexts(".chart text[text-anchor=middle]")).containsExactly("Thu", "Fri");
  }

  /** Starts a query that runs until it is canceled, and returns its text. */
  private static String startLongQuery(String alias) {
    String sql =
        "SELECT count(*) AS %s FROM events c, events d WHERE md5(c.url || d.url) = c.page"
            .formatted(alias);
    setEditorText(sql);
    findElement("#run").click();
    waitForQueryState(sql, "running");
    return sql;
  }

  private static void waitForQueryState(String sql, String expectedState) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                cluster.queryRows(
                    "SELECT state FROM system.queries WHERE sql_text = '" + sql + "'"),
            List.of(expectedState)::equals);
  }

  @Test
  void aNewStatementReplacesTheRunningOne() {
    String sql = startLongQuery("replaced_by_editor");
    setEditorText("SELECT 'second'");
    findElement("#sql").sendKeys(Keys.chord(Keys.CONTROL, Keys.ENTER));
    waitForQueryState(sql, "canceled");
    waitForText("#result td", "second");
    assertThat(findElement("#query-error").isDisplayed()).isFalse();

    sql = startLongQuery("replaced_by_preview");
    findElement("#schema button").click();
    waitForQueryState(sql, "canceled");
    waitForText("#summary", "100 rows");
    assertThat(readTexts("#result-statement"))
        .containsExactly("SELECT * FROM \"events\" LIMIT 100");
  }

  private static void selectEditorSuffix(String prefix, String selection) {
    setEditorText(prefix + selection);
    browser.executeScript(
        "arguments[0].focus(); arguments[0].setSelectionRange(arguments[1], arguments[0].value.length)",
        findElement("#sql"),
        prefix.length());
  }

  @Test
  void runsASelectionOnlyWhileItIsVisible() {
    selectEditorSuffix("SELECT 'everything' -- ", "SELECT 'selection'");
    findElement("#run").click();
    waitForText("#result td", "selection");

    findElement("h1").click();
    findElement("#run").click();
    waitForText("#result td", "everything");
  }

  @Test
  void runsAFailedSelectionAgainInsteadOfTheWholeText() {
    selectEditorSuffix("SELECT 'everything' -- ", "SELECT missing FROM events");

    for (int attempt = 0; attempt < 2; attempt++) {
      findElement("#run").click();
      waitForText("#query-error", "42703");
    }
  }

  @Test
  void cancelsAStatementThatArrivesAfterItsCancellation() {
    browser.executeScript(
        """
        const sendRequest = window.fetch;
        const firstCancellation = Promise.withResolvers();
        window.fetch = (path, options) =>
          path === "v1/cancel"
            ? sendRequest(path, options).finally(firstCancellation.resolve)
            : firstCancellation.promise.then(() => sendRequest(path, options));""");
    setEditorText("SELECT count(*) FROM events e, events f WHERE md5(e.url || f.url) = e.page");
    findElement("#run").click();
    findElement("#cancel").click();

    waitForText("#query-error", "57014");
  }

  private static void signOut() {
    browser.executeScript("window.isOldDocument = true");
    findElement("#sign-out").click();
    waitForReload();
  }

  private static void waitForReload() {
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(WebDriverException.class)
        .until(
            () ->
                browser.executeScript(
                    "return !window.isOldDocument && document.readyState === 'complete'"),
            Boolean.TRUE::equals);
  }

  @Test
  void reportsAPasswordChangeAndHidesItFromTheNextUser() throws SQLException {
    cluster.execute("CREATE USER analyst PASSWORD 'first-password'");
    signOut();
    submitCredentials("analyst", "first-password");
    waitForText("#current-user", "analyst");
    findElement("#sql")
        .sendKeys(
            "ALTER USER analyst PASSWORD 'second-password'", Keys.chord(Keys.CONTROL, Keys.ENTER));
    waitForText("#result", "sign in again");
    assertThat(findElement("#query-error").isDisplayed()).isFalse();

    findElement("#status-link").click();
    signOut();
    browser.navigate().back();
    submitCredentials("admin", cluster.getAdminPassword());
    waitForText("#current-user", "admin");
    assertThat(findElement("#sql").getDomProperty("value")).isEmpty();
  }

  @Test
  void refusesAFormOfAnotherOriginOverPlainHttp() throws SQLException {
    int port = URI.create(cluster.getStatus().httpUrls().getFirst()).getPort();
    // The browser caches these credentials, as it does after its password prompt.
    browser.get(
        "http://admin:%s@lake.test:%d/v1/tables".formatted(cluster.getAdminPassword(), port));
    waitForText("body", "campaign_id");
    browser.get("http://other.test:%d/health".formatted(port));

    browser.executeScript(
        """
        document.body.innerHTML = `<form method="post" enctype="text/plain" action="${arguments[0]}">
          <input name='{"sql": "ALTER TABLE events ADD COLUMN forged BIGINT", "request_id": "' value='"}'>
          </form>`;
        window.isOldDocument = true;
        document.forms[0].submit();""",
        "http://lake.test:%d/v1/query".formatted(port));

    waitForReload();
    waitForText("body", "another origin");
    assertThat(cluster.queryRows("SELECT column_name FROM information_schema.columns"))
        .contains("campaign_id")
        .doesNotContain("forged");
    browser.get("http://console.test:%d/".formatted(port));
    submitCredentials("admin", cluster.getAdminPassword());
    waitForText("#current-user", "admin");
    runQuery("SELECT 'same origin'", "table");
    waitForText("#result td", "same origin");
  }

  @Test
  void signsOutWithoutAResponseFromTheNode() {
    runQuery("SELECT 'confidential'", "table");

    // As with a hung node, the reload never replaces the document.
    Object visibleText =
        browser.executeScript(
            """
            navigation.onnavigate = (event) => event.preventDefault();
            document.getElementById("sign-out").click();
            return document.body.innerText + document.getElementById("sql").value;""");

    assertThat(String.valueOf(visibleText)).contains("Sign in").doesNotContain("confidential");
    assertThat(
            browser.executeScript(
                "return import('./api.js').then((api) => api.runQuery('SELECT 1')).catch((error) => error.sqlstate)"))
        .isEqualTo("28P01");
  }

  @Test
  void keepsTheTextAndHistoryWithoutPasswordsUntilSignOut() throws IOException {
    runQuery("SELECT '<i>first</i>'", "table");
    runQuery("ALTER USER missing PASSWORD 'hunter2'", "table");
    findElement("#sql").sendKeys(";");
    assertThat(readStorage()).doesNotContain("hunter2");
    findElement("#sql").clear();
    findElement("#sql").sendKeys("SELECT draft");

    submitPassword(cluster.getAdminPassword());
    waitForText("#history button:first-child", "SELECT '<i>first</i>'");
    findElement("#history button").click();
    findElement("#run").click();

    waitForText("#result td", "<i>first</i>");
    assertThat(findElement("#sql").getDomProperty("value"))
        .isEqualTo("SELECT draft\n\nSELECT '<i>first</i>'");
    saveScreenshot("history");
    signOut();
    assertThat(readStorage()).isEqualTo("[{},{}]");
  }

  private static String readStorage() {
    return (String) browser.executeScript("return JSON.stringify([localStorage, sessionStorage])");
  }

  @Test
  void listsAViewAndExplainsErrors() {
    runQuery(
        "CREATE VIEW ratios AS SELECT 1 / (event_id - event_id) AS ratio FROM events", "table");
    assertThat(readTexts("#schema summary")).containsExactly("events", "ratios view");

    runQuery("TABLE ratios", "table");
    assertThat(findElement("#query-error").getText()).contains("22012", "nullif");
  }

  @Test
  void statusPageHighlightsANodeThatIsDown() throws IOException {
    findElement("#status-link").click();
    Long pid = cluster.getStatus().getNode("writer-1").pid();
    Programs.run(List.of("bash", "-c", "kill -STOP " + pid), "").requireSuccess();
    try {
      waitForText("#down-nodes", "writer-1");
      waitForText("#status-nodes tr.down", "writer-1");
      saveScreenshot("down-node");
    } finally {
      Programs.run(List.of("bash", "-c", "kill -CONT " + pid), "").requireSuccess();
    }
    waitForText("#tiles", "5 of 5");
    waitForText("#status-tables td:last-child", "[ok]");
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
  void cancelsAQueryFromTheStatusPage() {
    startLongQuery("canceled_from_status");
    findElement("#status-link").click();
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(WebDriverException.class)
        .untilAsserted(
            () ->
                browser.executeScript(
                    """
                    [...document.querySelectorAll("#status-queries tr")]
                      .find((row) => row.textContent.includes("canceled_from_status"))
                      .querySelector("button").click()"""));

    waitForText("#query-error", "57014");
  }

  @Test
  void cancelsAQueryOnReloadAndOnSignOut() {
    String sql = startLongQuery("canceled_by_reload");
    browser.navigate().refresh();
    waitForQueryState(sql, "canceled");

    openConsole();
    sql = startLongQuery("canceled_by_sign_out");
    signOut();
    waitForQueryState(sql, "canceled");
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
  void statusPageShowsNoFiguresWhileRequestsHang() {
    findElement("#status-link").click();
    waitForText("#tiles", "5 of 5");

    // The browser holds each intercepted request until interception ends.
    browser.executeCdpCommand(
        "Fetch.enable", Map.of("patterns", List.of(Map.of("urlPattern", "*/v1/status"))));
    try {
      waitForText("#status-error", "No status within");
      assertThat(readTexts("#tiles strong, #status-tables td, #status-nodes td")).isEmpty();
    } finally {
      browser.executeCdpCommand("Fetch.disable", Map.of());
    }
    waitForText("#tiles", "5 of 5");
  }
}
