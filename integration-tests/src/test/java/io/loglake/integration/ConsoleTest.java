package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventJsonEncoder;
import io.loglake.workload.EventSchema;
import io.loglake.workload.EventStream;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WindowType;

/** The web console in headless Chromium. */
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

  @TempDir static Path downloadDirectory;
  private static TestCluster cluster;
  private static ConsoleBrowser browser;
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
    browser = new ConsoleBrowser(downloadDirectory);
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
    browser.waitForText("#current-user", "admin");
    browser.findElement("#sql").clear();
  }

  private static void submitPassword(String password) {
    browser.openSignInPage(cluster.getStatus().httpUrls().getFirst(), "");
    browser.submitCredentials("admin", password);
  }

  @Test
  void refusesAWrongPassword() throws IOException {
    submitPassword("wrong password");

    browser.waitForText("#sign-in-error", "authentication failed");
    assertThat(browser.findElement("#query-page").isDisplayed()).isFalse();
    browser.saveScreenshot("sign-in");
  }

  @Test
  void keepsTheSessionAcrossAReloadUntilThePasswordChanges() throws SQLException {
    cluster.execute("CREATE USER returning_user PASSWORD 'first-password'");
    signOut();
    browser.submitCredentials("returning_user", "first-password");
    browser.waitForText("#current-user", "returning_user");

    browser.navigate().refresh();
    browser.waitForText("#current-user", "returning_user");
    browser.runQuery("SELECT current_user", "table");
    assertThat(browser.readTexts("#result td")).containsExactly("returning_user");
    assertThat(readStorage()).doesNotContain("first-password", "Basic");
    assertThat(
            browser.executeScript(
                "return import('./api.js').then((api) => api.callApi('v1/session', {})).catch((error) => error.sqlstate)"))
        .as("renewal without the password")
        .isEqualTo("28P01");

    cluster.execute("ALTER USER returning_user PASSWORD 'second-password'");
    browser.navigate().refresh();
    browser.waitForText("#sign-in-error", "Your session has ended");
    assertThat(readStorage()).doesNotContain("token");
    browser.submitCredentials("returning_user", "second-password");
    browser.waitForText("#history", "SELECT current_user");
    signOut();
  }

  @Test
  void refreshesTheTableListAfterDdlOfAnyClient() throws SQLException {
    browser.runQuery("CREATE TABLE totals AS SELECT 1 AS total", "table");
    assertThat(browser.readTexts("#schema summary")).contains("totals");

    cluster.execute("DROP TABLE totals");
    browser.findElement("#refresh-schema").click();
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> !browser.readTexts("#schema summary").contains("totals"));
    assertThat(browser.readTexts("#schema [open] summary")).containsExactly("events");
  }

  @Test
  void previewsATableWithOnlyItsOwnAssets() throws IOException {
    browser.findElement("#sql").sendKeys("SELECT unfinished");
    browser.findElement("#schema button").click();

    browser.waitForText("#summary", "100 rows");
    assertThat(browser.findElement("#sql").getDomProperty("value")).isEqualTo("SELECT unfinished");
    assertThat(browser.readTexts("#result th")).startsWith("event_id", "event_time");
    assertThat(
            (List<?>)
                browser.executeScript(
                    "return performance.getEntriesByType('resource').map(entry => entry.name)"))
        .isNotEmpty()
        .allMatch(url -> url.toString().startsWith(cluster.getStatus().httpUrls().getFirst()));
    browser.saveScreenshot("table");
  }

  @Test
  void funnelChartCountsEveryUserWhoReachedAStep() throws IOException, SQLException {
    browser.runQuery(FUNNEL_SQL, "funnel");

    List<String> expectedCounts = new ArrayList<>();
    for (int step = 1; step <= 4; step++) {
      expectedCounts.addAll(
          cluster.queryRows(
              "SELECT sum(user_count) FROM (%s) AS levels WHERE funnel_level >= %d"
                  .formatted(FUNNEL_SQL, step)));
    }
    assertThat(browser.readTexts(".chart .count"))
        .map(text -> text.replace(",", ""))
        .isEqualTo(expectedCounts);
    browser.saveScreenshot("funnel");
  }

  @Test
  void marksTheResultAsOutdatedAfterAnEdit() throws IOException {
    browser.runQuery("SELECT 1", "table");
    assertThat(browser.findElement("#outdated").isDisplayed()).isFalse();

    browser.findElement("#sql").sendKeys("0");
    assertThat(browser.findElement("#outdated").isDisplayed()).isTrue();
    browser.saveScreenshot("outdated");
    browser.findElement("#sql").sendKeys(Keys.BACK_SPACE);
    assertThat(browser.findElement("#outdated").isDisplayed()).isFalse();

    browser.findElement("#sql").sendKeys("2", Keys.chord(Keys.CONTROL, Keys.ENTER));
    browser.waitForText("#result td", "12");
    assertThat(browser.findElement("#outdated").isDisplayed()).isFalse();
  }

  @Test
  void signsOutAllTabs() {
    String firstTab = browser.getWindowHandle();
    browser
        .findElement("#sql")
        .sendKeys("SELECT 'confidential'", Keys.chord(Keys.CONTROL, Keys.ENTER));
    browser.waitForText("#result td", "confidential");
    browser.executeScript("window.isOldDocument = true");
    browser.switchTo().newWindow(WindowType.TAB);
    try {
      openConsole();
      signOut();
    } finally {
      browser.close();
      browser.switchTo().window(firstTab);
    }

    waitForReload();
    assertThat(browser.findElement("body").getText())
        .contains("Sign in")
        .doesNotContain("confidential");
    assertThat(readStorage()).doesNotContain("confidential");
  }

  @Test
  void statusPageShowsWhyAllRecordsAreRejected() throws IOException, SQLException {
    cluster.execute("CREATE TABLE refused (quantity BIGINT) WITH (kafka_partitions = '1')");
    try {
      cluster.produce("refused", List.of("{\"quantity\": \"many\"}"));
      browser.findElement("#status-link").click();

      browser.waitForText("#status-tables tr.down", "all recent records were rejected");
      browser.waitForText(
          "#status-tables tr.down",
          cluster.queryRows("SELECT reason FROM system.rejected_records").getFirst());
      browser.saveScreenshot("rejected");

      cluster.produce("refused", List.of("{\"quantity\": 1}"));
      browser.waitForText("#status-tables td:last-child", "[ok, ok]");
    } finally {
      cluster.execute("DROP TABLE refused");
    }
  }

  @Test
  void lineBreaksAtNullsAndMissingMonths() throws IOException {
    browser.runQuery(
        """
        SELECT x::date, y
        FROM (VALUES ('2027-01-01', 1), ('2027-02-01', 2), ('2027-03-01', 3), ('2027-04-01', NULL),
                     ('2027-05-01', 5), ('2027-07-01', 7), ('2027-08-01', 8)) AS t (x, y)""",
        "line");

    assertThat(browser.findElements(By.cssSelector(".chart polyline")))
        .map(line -> line.getDomAttribute("points").split(" ").length)
        .containsExactly(3, 1, 2);
    browser.saveScreenshot("line-gaps");
  }

  @Test
  void drawsLineAndBarCharts() throws IOException {
    browser.runQuery(
        "SELECT date_trunc('minute', event_time) AS minute, platform, count(*) AS events\nFROM events WHERE event_time >= now() - INTERVAL '18 minutes'\nGROUP BY 1, 2",
        "line");
    assertThat(browser.readTexts(".chart g")).hasSize(EventSchema.PLATFORMS.size());
    browser.saveScreenshot("line");

    browser.runQuery(
        "SELECT channel, count(DISTINCT session_id) AS sessions, count(DISTINCT user_id) AS users\nFROM events GROUP BY channel ORDER BY sessions DESC",
        "bar");
    assertThat(browser.readTexts(".chart .bar")).hasSize(2 * EventSchema.CHANNELS.size());
    browser.saveScreenshot("bar");

    browser.runQuery("SELECT 'text only' AS label", "bar");
    browser.waitForText("#result", "A chart needs");
  }

  @Test
  void keepsValuesAsTextInThePageAndInCsv() throws IOException {
    browser.runQuery(
        "SELECT '<b>bold</b>' AS \"=name\", '=1+1' AS formula, ' @x, \"y\"' AS padded, -5 AS negative, 9007199254740993 AS large, NULL AS missing",
        "table");

    assertThat(browser.readTexts("#result td"))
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
    browser.findElement("#export").click();
    await().atMost(TestCluster.TIMEOUT).until(() -> Files.exists(file) && Files.size(file) > 0);
    return Files.readString(file);
  }

  @Test
  void exportsNoBlankLineForASingleNull() throws IOException {
    browser.runQuery("SELECT * FROM (VALUES (1), (NULL)) AS t (x) ORDER BY x", "table");

    assertThat(exportCsv()).isEqualTo("\uFEFF\"x\"\r\n1\r\n\"\"\r\n");
  }

  @Test
  void exportsASingleNullDifferentlyFromEmptyText() throws IOException {
    browser.runQuery("SELECT * FROM (VALUES (''), (NULL)) AS t (x) ORDER BY x", "table");

    assertThat(exportCsv()).isEqualTo("\uFEFF\"x\",\"row_number\"\r\n\"\",1\r\n,2\r\n");
  }

  @Test
  void signOutDeletesTheHistoryOfAUserWhoseSessionEnded() throws SQLException {
    cluster.execute("CREATE USER successor PASSWORD 'next-password'");
    browser.runQuery("SELECT 'confidential'", "table");
    browser.openSignInPage(cluster.getStatus().httpUrls().getFirst(), "");
    assertThat(readStorage()).contains("confidential");
    browser.submitCredentials("successor", "next-password");
    browser.waitForText("#current-user", "successor");

    signOut();

    assertThat(readStorage()).doesNotContain("confidential");
  }

  @Test
  void listsTablesInANarrowWindow() throws IOException {
    Dimension size = browser.manage().window().getSize();
    browser.manage().window().setSize(new Dimension(800, size.height));
    try {
      assertThat(browser.findElement("#schema summary").isDisplayed()).isTrue();
      browser.saveScreenshot("narrow");
    } finally {
      browser.manage().window().setSize(size);
    }
  }

  @Test
  void scrollsToAnErrorInALongStatement() {
    browser.runQuery(
        "SELECT" + "\n".repeat(200) + "missing" + "\n".repeat(200) + "FROM events", "table");

    assertThat(
            (Number)
                browser.executeScript(
                    "return (sql.scrollTop + sql.clientHeight / 2) / sql.scrollHeight"))
        .matches(position -> Math.abs(position.doubleValue() - 0.5) < 0.02);
  }

  @Test
  void listsAnotherSessionsNewTable() throws SQLException {
    cluster.execute("CREATE TABLE from_elsewhere (id BIGINT) WITH (source = 'none')");
    try {
      browser.runQuery("SELECT 1", "table");

      browser.waitForText("#schema summary", "from_elsewhere");
    } finally {
      cluster.execute("DROP TABLE from_elsewhere");
    }
  }

  @Test
  void tooltipsShowTheValuesOfTheTable() {
    browser.runQuery("SELECT 'a' AS x, 0.000235 AS ratio, 9007199254740993 AS id", "bar");

    assertThat(browser.readTexts(".chart title"))
        .containsExactly("a\nratio: 0.000235", "a\nid: 9007199254740993");
  }

  @Test
  void lineKeepsTheOrderOfXWithANullOrALateSeries() {
    for (String type : List.of("date", "varchar")) {
      browser.runQuery(
          "SELECT x::%s AS x, y FROM (VALUES ('2027-01-02', 1), (NULL, 2), ('2027-01-01', 3)) AS t (x, y) ORDER BY y"
              .formatted(type),
          "line");
      assertThat(browser.readTexts(".chart title"))
          .containsExactly("2027-01-01\ny: 3", "2027-01-02\ny: 1");
      assertThat(browser.readTexts(".chart .omitted")).containsExactly("Not drawn: x = NULL");
    }

    browser.runQuery(
        "SELECT * FROM (VALUES ('Fri', 'a', 1), ('Thu', 'b', 2), ('Fri', 'b', 3)) AS t (x, name, y) ORDER BY y",
        "line");
    assertThat(browser.readTexts(".chart text[text-anchor=middle]")).containsExactly("Thu", "Fri");
  }

  /** Starts a query that runs until it is canceled, and returns its text. */
  private static String startLongQuery(String alias) {
    String sql =
        "SELECT count(*) AS %s FROM events c, events d WHERE md5(c.url || d.url) = c.page"
            .formatted(alias);
    browser.setEditorText(sql);
    browser.findElement("#run").click();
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
    browser.setEditorText("SELECT 'second'");
    browser.findElement("#sql").sendKeys(Keys.chord(Keys.CONTROL, Keys.ENTER));
    waitForQueryState(sql, "canceled");
    browser.waitForText("#result td", "second");
    assertThat(browser.findElement("#query-error").isDisplayed()).isFalse();

    sql = startLongQuery("replaced_by_preview");
    browser.findElement("#schema button").click();
    waitForQueryState(sql, "canceled");
    browser.waitForText("#summary", "100 rows");
    assertThat(browser.readTexts("#result-statement"))
        .containsExactly("SELECT * FROM public.events LIMIT 100");
  }

  private static void selectEditorSuffix(String prefix, String selection) {
    browser.setEditorText(prefix + selection);
    browser.executeScript(
        "arguments[0].focus(); arguments[0].setSelectionRange(arguments[1], arguments[0].value.length)",
        browser.findElement("#sql"),
        prefix.length());
  }

  @Test
  void runsASelectionOnlyWhileItIsVisible() {
    selectEditorSuffix("SELECT 'everything' -- ", "SELECT 'selection'");
    browser.findElement("#run").click();
    browser.waitForText("#result td", "selection");

    browser.findElement("h1").click();
    browser.findElement("#run").click();
    browser.waitForText("#result td", "everything");
  }

  @Test
  void runsAFailedSelectionAgainInsteadOfTheWholeText() {
    selectEditorSuffix("SELECT 'everything' -- ", "SELECT missing FROM events");

    for (int attempt = 0; attempt < 2; attempt++) {
      browser.findElement("#run").click();
      browser.waitForText("#query-error", "42703");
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
    browser.setEditorText(
        "SELECT count(*) FROM events e, events f WHERE md5(e.url || f.url) = e.page");
    browser.findElement("#run").click();
    browser.findElement("#cancel").click();

    browser.waitForText("#query-error", "57014");
  }

  private static void signOut() {
    browser.executeScript("window.isOldDocument = true");
    browser.findElement("#sign-out").click();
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
    browser.submitCredentials("analyst", "first-password");
    browser.waitForText("#current-user", "analyst");
    browser
        .findElement("#sql")
        .sendKeys(
            "ALTER USER analyst PASSWORD 'second-password'", Keys.chord(Keys.CONTROL, Keys.ENTER));
    browser.waitForText("#result", "sign in again");
    assertThat(browser.findElement("#query-error").isDisplayed()).isFalse();

    browser.findElement("#status-link").click();
    signOut();
    browser.navigate().back();
    browser.submitCredentials("admin", cluster.getAdminPassword());
    browser.waitForText("#current-user", "admin");
    assertThat(browser.findElement("#sql").getDomProperty("value")).isEmpty();
  }

  @Test
  void refusesAFormOfAnotherOriginOverPlainHttp() throws SQLException {
    int port = URI.create(cluster.getStatus().httpUrls().getFirst()).getPort();
    // The browser caches these credentials, as it does after its password prompt.
    browser.get(
        "http://admin:%s@lake.test:%d/v1/tables".formatted(cluster.getAdminPassword(), port));
    browser.waitForText("body", "campaign_id");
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
    browser.waitForText("body", "another origin");
    assertThat(cluster.queryRows("SELECT column_name FROM information_schema.columns"))
        .contains("campaign_id")
        .doesNotContain("forged");
    browser.get("http://console.test:%d/".formatted(port));
    browser.submitCredentials("admin", cluster.getAdminPassword());
    browser.waitForText("#current-user", "admin");
    browser.runQuery("SELECT 'same origin'", "table");
    browser.waitForText("#result td", "same origin");
  }

  @Test
  void signsOutWithoutAResponseFromTheNode() {
    browser.runQuery("SELECT 'confidential'", "table");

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
    browser.runQuery("SELECT '<i>first</i>'", "table");
    browser.runQuery("ALTER USER missing PASSWORD 'hunter2'", "table");
    browser.findElement("#sql").sendKeys(";");
    assertThat(readStorage()).doesNotContain("hunter2");
    browser.findElement("#sql").clear();
    browser.findElement("#sql").sendKeys("SELECT draft");

    submitPassword(cluster.getAdminPassword());
    browser.waitForText("#history button:first-child", "SELECT '<i>first</i>'");
    browser.findElement("#history button").click();
    browser.findElement("#run").click();

    browser.waitForText("#result td", "<i>first</i>");
    assertThat(browser.findElement("#sql").getDomProperty("value"))
        .isEqualTo("SELECT draft\n\nSELECT '<i>first</i>'");
    browser.saveScreenshot("history");
    signOut();
    assertThat(readStorage()).isEqualTo("[{},{}]");
  }

  private static String readStorage() {
    return (String) browser.executeScript("return JSON.stringify([localStorage, sessionStorage])");
  }

  @Test
  void listsAViewAndExplainsErrors() {
    browser.runQuery(
        "CREATE VIEW ratios AS SELECT 1 / (event_id - event_id) AS ratio FROM events", "table");
    assertThat(browser.readTexts("#schema summary")).containsExactly("events", "ratios view");

    browser.runQuery("TABLE ratios", "table");
    assertThat(browser.findElement("#query-error").getText()).contains("22012", "nullif");
  }

  @Test
  void statusPageHighlightsANodeThatIsDown() throws IOException {
    browser.findElement("#status-link").click();
    Long pid = cluster.getStatus().getNode("blob-1").pid();
    Programs.run(List.of("bash", "-c", "kill -STOP " + pid), "").requireSuccess();
    try {
      browser.waitForText("#down-nodes", "blob-1");
      browser.waitForText("#status-nodes tr.down", "blob-1");
      browser.waitForText("#status-tables tr.down", "1 of 1 blob nodes are down: blob-1");
      browser.saveScreenshot("down-node");
    } finally {
      Programs.run(List.of("bash", "-c", "kill -CONT " + pid), "").requireSuccess();
    }
    browser.waitForText("#tiles", "5 of 5");
    browser.waitForText("#status-tables td:last-child", "[ok]");
  }

  @Test
  void pointsAtAnError() throws IOException {
    browser.runQuery("SELECT count(*)\nFROM events WHERE chanel = 'email'", "table");

    assertThat(browser.findElement("#query-error").getText())
        .contains("chanel", "channel", "42703");
    assertThat(browser.findElement("#sql").getDomProperty("selectionStart")).isEqualTo("34");
    browser.saveScreenshot("error");
  }

  @Test
  void listsAndCancelsARunningQuery() {
    browser
        .findElement("#sql")
        .sendKeys(
            "SELECT count(*) FROM events a, events b WHERE md5(a.url || b.url) = a.page",
            Keys.chord(Keys.CONTROL, Keys.ENTER));
    browser.findElement("#status-link").click();
    browser.waitForText("#status-queries", "events a, events b");

    browser.findElement("#query-link").click();
    await().atMost(TestCluster.TIMEOUT).until(() -> browser.findElement("#cancel").isDisplayed());
    browser.findElement("#cancel").click();

    browser.waitForText("#query-error", "57014");
  }

  @Test
  void cancelsAQueryFromTheStatusPage() {
    startLongQuery("canceled_from_status");
    browser.findElement("#status-link").click();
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

    browser.waitForText("#query-error", "57014");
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
    browser.runQuery(FUNNEL_SQL, "table");
    browser.findElement("#status-link").click();

    browser.waitForText("#status-tables", String.format(Locale.ROOT, "%,d", recordCount));
    assertThat(browser.readTexts("#tiles strong"))
        .satisfiesExactly(
            freshness -> assertThat(freshness).isEqualTo("up to date"),
            lag -> assertThat(lag).isEqualTo("0"),
            files -> assertThat(files).containsOnlyDigits(),
            cacheHits -> assertThat(cacheHits).endsWith("%"),
            runningQueries -> assertThat(runningQueries).isEqualTo("0"),
            nodes -> assertThat(nodes).isEqualTo("5 of 5"));
    assertThat(browser.readTexts("#status-nodes td")).contains("writer-1", "query-1");
    browser.saveScreenshot("status");
  }

  @Test
  void statusPageShowsNoFiguresWhileRequestsHang() {
    browser.findElement("#status-link").click();
    browser.waitForText("#tiles", "5 of 5");

    // The browser holds each intercepted request until interception ends.
    browser.executeCdpCommand(
        "Fetch.enable", Map.of("patterns", List.of(Map.of("urlPattern", "*/v1/status"))));
    try {
      browser.waitForText("#status-error", "No status within");
      assertThat(browser.readTexts("#tiles strong, #status-tables td, #status-nodes td")).isEmpty();
    } finally {
      browser.executeCdpCommand("Fetch.disable", Map.of());
    }
    browser.waitForText("#tiles", "5 of 5");
  }
}
