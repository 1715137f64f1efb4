package io.loglake.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;

/** The console's funnel builder in headless Chromium. */
class FunnelBuilderTest {
  private static final String MARKUP = "<img src=x> \\'); DROP TABLE clicks; -- é";
  private static final String COUNTS = "#funnel-conversion .count";

  /** The content of a link. Links that users have saved depend on this format. */
  private static final String DEFINITION =
      """
      {"table": "clicks", "userColumn": "visitor", "timeColumn": "clicked_at",
       "range": "All time", "start": "", "end": "", "windowSize": "30", "windowUnit": "minutes",
       "steps": [[{"column": "kind", "key": "", "operator": "is", "value": "view"}],
                 [{"column": "kind", "key": "", "operator": "is", "value": "cart"}]],
       "filters": [], "breakdown": {"column": "", "key": ""}}""";

  @TempDir static Path downloadDirectory;
  private static TestCluster cluster;
  private static ConsoleBrowser browser;
  private static String nodeUrl;

  @BeforeAll
  static void startBrowser() throws SQLException {
    cluster = TestCluster.start(TestCluster.SMALL);
    nodeUrl = cluster.getStatus().httpUrls().getFirst();
    cluster.execute(
        """
        CREATE TABLE clicks (clicked_at TIMESTAMPTZ(3) NOT NULL, visitor BIGINT, platform VARCHAR,
                             kind VARCHAR, tags MAP<VARCHAR, VARCHAR>)
        WITH (time_column = 'clicked_at', bucket_by = 'visitor', partition_by = 'kind',
              kafka_partitions = '1')""");
    List<String> records =
        List.of(
            formatClick(1L, "10:00", "view", "ios"),
            formatClick(1L, "10:01", "cart", "ios"),
            formatClick(1L, "10:05", "buy", "ios"),
            formatClick(2L, "10:00", "view", "ios"),
            formatClick(2L, "10:03", "cart", "web"),
            formatClick(3L, "10:00", "view", "web"),
            formatClick(3L, "10:02", "view", "web"),
            formatClick(3L, "11:00", "cart", "web"),
            formatClick(4L, "09:59", "cart", null),
            formatClick(4L, "10:00", "view", null),
            formatClick(9007199254740993L, "10:00", "view", "web"),
            formatClick(9007199254740993L, "10:04", "search", "web"),
            formatClick(9007199254740993L, "10:08", "cart", "web"),
            formatClick(null, "10:00", "view", "web"));
    cluster.produce("clicks", records);
    cluster.waitForRowCount("clicks", records.size());
    cluster.execute(
        """
        CREATE VIEW labels AS
        SELECT now() - INTERVAL '2 hours' AS "Seen at", '<b>' || platform AS "who""s",
               CASE kind WHEN 'buy' THEN '%s' ELSE kind END AS "<i>label</i>"
        FROM clicks"""
            .formatted(MARKUP.replace("'", "''")));
    browser = new ConsoleBrowser(downloadDirectory);
  }

  private static String formatClick(Long visitor, String time, String kind, String platform) {
    String platformJson = platform == null ? "null" : '"' + platform + '"';
    return """
        {"visitor": %d, "clicked_at": "2026-01-01T%s:00Z", "kind": "%s", "platform": %s,
         "tags": {"device": %s}}"""
        .formatted(visitor, time, kind, platformJson, platformJson);
  }

  @AfterAll
  static void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
    cluster.close();
  }

  @BeforeEach
  void openBuilder() {
    signIn("admin", cluster.getAdminPassword(), "#funnel");
  }

  private static void signIn(String userName, String password, String fragment) {
    browser.openSignInPage(nodeUrl, fragment);
    browser.submitCredentials(userName, password);
    browser.waitForText("#current-user", userName);
  }

  private static void selectOption(String selector, String value) {
    ((WebElement)
            browser.executeScript(
                "return [...arguments[0].options].find((option) => option.value === arguments[1])",
                browser.findElement(selector),
                value))
        .click();
  }

  private static void waitForResults() {
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> browser.readTexts("#funnel-help:not([hidden]), [aria-busy=true]").isEmpty());
  }

  private static void clickAndWait(String selector) {
    browser.findElement(selector).click();
    waitForResults();
    assertThat(readErrors()).isEmpty();
  }

  private static String readErrors() {
    return String.join("\n", browser.readTexts("#funnel-page .error:not([hidden])"));
  }

  private static String encodeFragment(String definition) {
    return "#funnel?"
        + Base64.getUrlEncoder().withoutPadding().encodeToString(definition.getBytes(UTF_8));
  }

  private static void openLink(String definition) {
    browser.executeAsyncScript(
        "addEventListener('hashchange', () => arguments[1](), {once: true}); location.hash = arguments[0]",
        encodeFragment(definition));
    waitForResults();
  }

  private static String addFilter(String column, String key, String operator, String value) {
    return DEFINITION.replace(
        "[]",
        "[{\"column\": \"%s\", \"key\": \"%s\", \"operator\": \"%s\", \"value\": \"%s\"}]"
            .formatted(column, key, operator, value));
  }

  private static void buildPurchaseFunnel() {
    selectOption("[name=range]", "All time");
    browser.findElement("[title='Add step']").click();
    browser.findElement("#step-1 .value").sendKeys("view");
    browser.findElement("#step-2 .value").sendKeys("buy");
    browser.findElement("#step-3 .value").sendKeys("cart");
    browser.waitForText("#step-3 datalist option[value=search]:last-child", "search");
    browser.findElement("#step-3 [title='Move step up']").click();
    selectOption("#breakdown", "platform");
    clickAndWait("#funnel-run");
  }

  @Test
  void showsConversionDropoutsAndATimeline() throws IOException {
    buildPurchaseFunnel();

    assertThat(browser.readTexts(COUNTS)).containsExactly("5", "3", "1");
    assertThat(browser.findElement("#funnel-conversion").getText())
        .contains(
            "20.0% converted, in a median of 5 min",
            "60.0% of step 1, in a median of 3 min", "33.3% of step 2, in a median of 4 min");
    assertThat(browser.readTexts("#funnel-breakdown :is(h3, .count)"))
        .containsExactly("ios", "2", "1", "1", "web", "2", "1", "0", "(not set)", "1", "0", "0");
    browser.saveScreenshot("builder");

    clickAndWait("#funnel-breakdown .step-list:last-child .funnel-step");
    assertThat(browser.readTexts(".user-list button")).containsExactly("4");
    clickAndWait("#funnel-conversion .funnel-step:nth-of-type(2)");
    assertThat(browser.readTexts(".user-list button")).containsExactly("2", "9007199254740993");
    clickAndWait("#export-users");
    Path file = downloadDirectory.resolve("users.csv");
    await().atMost(TestCluster.TIMEOUT).until(() -> Files.exists(file) && Files.size(file) > 0);
    assertThat(Files.readString(file)).isEqualTo("\uFEFF\"visitor\"\r\n2\r\n9007199254740993\r\n");

    clickAndWait(".user-list button:last-child");
    browser.saveScreenshot("builder-timeline");
    browser.navigate().refresh();
    waitForResults();
    assertThat(browser.readTexts(".timeline :is(.event-name, mark)"))
        .containsExactly("view", "Step 1", "search", "cart", "Step 2");

    assertThat(browser.findElement("#funnel-outdated").isDisplayed()).isFalse();
    selectOption("[name=windowUnit]", "hours");
    assertThat(browser.findElement("#funnel-outdated").isDisplayed()).isTrue();
    clickAndWait("#funnel-run");
    assertThat(browser.readTexts(COUNTS)).containsExactly("5", "4", "1");
  }

  @Test
  void showsSqlThatRunsInTheFunnelKernel() throws SQLException {
    buildPurchaseFunnel();
    clickAndWait(".funnel-step");

    List<String> statements = browser.readTexts(".statements pre");
    assertThat(statements).hasSize(5);
    for (String sql : statements) {
      assertThat(cluster.queryRows("EXPLAIN ANALYZE " + sql))
          .as(sql)
          .anyMatch(line -> line.startsWith("Path: funnel kernel"));
    }
    browser.findElement(".statements summary").click();
    browser.findElement(".statements button").click();
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                statements.getFirst().equals(browser.findElement("#sql").getDomProperty("value")));
    browser.findElement("#run").click();
    browser.waitForText("#result td", "[5, 3, 1]");
  }

  private static void assertCounts(String definition, String... expectedCounts) {
    openLink(definition);
    assertThat(readErrors()).as(definition).isEmpty();
    assertThat(browser.readTexts(COUNTS)).as(definition).containsExactly(expectedCounts);
  }

  @Test
  void appliesEachOperatorAndTheTimeRange() {
    assertCounts(addFilter("tags", "device", "is", "ios"), "2", "1");
    assertCounts(addFilter("platform", "", "is not", "ios"), "3", "1");
    assertCounts(addFilter("visitor", "", "is one of", "1, 2,3"), "3", "2");
    assertCounts(addFilter("platform", "", "contains", "e"), "2", "1");
    assertCounts(addFilter("platform", "", "contains", "%"));
    assertCounts(addFilter("visitor", "", "starts with", "900"), "1", "1");
    assertCounts(addFilter("visitor", "", "<=", "2"), "2", "2");
    assertCounts(addFilter("clicked_at", "", ">", "2026-01-01 10:01+00"), "1", "0");
    assertCounts(addFilter("platform", "", "is set", ""), "4", "3");
    assertCounts(addFilter("tags", "device", "is not set", ""), "1", "0");
    assertCounts(
        DEFINITION.replace(
            "\"All time\", \"start\": \"\", \"end\": \"\"",
            "\"Custom\", \"start\": \"2026-01-01T10:00\", \"end\": \"2026-01-01T10:03\""),
        "5",
        "1");
  }

  @Test
  void usesAnEventForOnlyOneStep() {
    assertCounts(DEFINITION.replace("cart", "view"), "5", "1");
  }

  @Test
  void keepsNamesAndValuesAsTextOnAView() {
    selectOption("[name=table]", "labels");
    selectOption("[name=userColumn]", "who\"s");
    selectOption("#step-1 [name=column]", "<i>label</i>");
    selectOption("#step-2 [name=column]", "<i>label</i>");
    browser.findElement("#step-1 .value").sendKeys("view");
    browser.findElement("#step-2 .value").sendKeys(MARKUP);
    selectOption("#breakdown", "who\"s");
    clickAndWait("#funnel-run");
    clickAndWait("#funnel-breakdown .funnel-step:last-child");
    clickAndWait(".user-list button");
    browser.navigate().refresh();
    waitForResults();

    assertThat(browser.readTexts(COUNTS)).containsExactly("2", "1");
    assertThat(browser.readTexts(".step-name")).contains("2. <i>label</i> is " + MARKUP);
    assertThat(browser.readTexts(".user-list button")).containsExactly("<b>ios");
    assertThat(browser.readTexts(".event-name")).contains(MARKUP);
    assertThat(browser.findElements(By.cssSelector("main :is(img, b, i)"))).isEmpty();

    selectOption("[name=range]", "Last hour");
    clickAndWait("#funnel-run");
    browser.waitForText("#funnel-conversion", "No user reached step 1");
  }

  @Test
  void runsALinkWithThePrivilegesOfItsReader() throws SQLException {
    cluster.execute("CREATE USER partner PASSWORD 'partner-password' ROLE restricted");
    buildPurchaseFunnel();
    browser.findElement("#funnel-copy").click();
    browser.waitForText("#funnel-copy", "Copied");
    String link = browser.findElement("#funnel-url").getDomProperty("value");
    assertThat(link).isEqualTo(browser.getCurrentUrl());

    signIn("partner", "partner-password", link.substring(link.indexOf('#')));
    waitForResults();
    assertThat(readErrors()).contains("\"clicks\" does not exist, or you may not read it");
    assertThat(browser.readTexts(COUNTS)).isEmpty();

    cluster.execute("GRANT SELECT ON clicks TO partner");
    clickAndWait("#funnel-run");
    assertThat(browser.readTexts(COUNTS)).containsExactly("5", "3", "1");
  }

  @Test
  void buildsAFunnelOnTheGrantedColumnsOfATableInASchema() throws SQLException {
    cluster.execute(
        """
        CREATE SCHEMA "Growth team";
        CREATE TABLE "Growth team"."q1.clicks" (
          clicked_at TIMESTAMPTZ(3) NOT NULL, visitor BIGINT, platform VARCHAR, kind VARCHAR)
        WITH (source = 'none', time_column = 'clicked_at', bucket_by = 'visitor', partition_by = 'platform');
        INSERT INTO "Growth team"."q1.clicks" SELECT clicked_at, visitor, platform, kind FROM clicks;
        CREATE USER intern PASSWORD 'intern-password' ROLE restricted;
        GRANT USAGE ON SCHEMA "Growth team" TO intern;
        GRANT SELECT (clicked_at, visitor, kind) ON "Growth team"."q1.clicks" TO intern""");
    try {
      signIn("intern", "intern-password", "#funnel");
      assertThat(browser.findElement("#funnel-fields").getDomProperty("textContent"))
          .contains("q1.clicks", "kind")
          .doesNotContain("platform");
      selectOption("[name=range]", "All time");
      browser.findElement("#step-1 .value").sendKeys("view");
      browser.findElement("#step-2 .value").sendKeys("cart");
      browser.waitForText("#step-2 datalist option", "search");
      clickAndWait("#funnel-run");
      assertThat(browser.readTexts(COUNTS)).containsExactly("5", "3");

      clickAndWait(".funnel-step:last-child");
      clickAndWait(".user-list button");
      browser.navigate().refresh();
      waitForResults();
      browser.findElement(".timeline summary").click();
      browser.waitForText(".timeline dt", "kind");
      assertThat(browser.readTexts(".timeline .event-name")).containsExactly("view", "cart", "buy");
      assertThat(browser.readTexts(".timeline dt")).doesNotContain("platform");

      browser.findElement("#query-link").click();
      browser.findElement("#schema button").click();
      browser.waitForText("#summary", "14 rows");
    } finally {
      cluster.execute("DROP TABLE \"Growth team\".\"q1.clicks\"");
    }
  }

  @Test
  void readsThePublicTableWhoseNameTheUsersSchemaAlsoHas() throws SQLException {
    cluster.execute(
        """
        CREATE USER sampler PASSWORD 'sampler-password' ROLE read_only;
        CREATE SCHEMA sampler AUTHORIZATION sampler;
        CREATE TABLE sampler.clicks AS SELECT * FROM clicks WHERE visitor = 1""");
    try {
      signIn("sampler", "sampler-password", "#funnel");
      openLink(DEFINITION);

      assertThat(browser.readTexts(COUNTS)).containsExactly("5", "3");
    } finally {
      cluster.execute("DROP SCHEMA sampler CASCADE");
    }
  }

  @Test
  void cancelsARunningFunnel() throws SQLException {
    cluster.execute(
        """
        CREATE VIEW slow_clicks AS
        SELECT clicks.* FROM clicks, generate_series(1, 100000) AS a (x), generate_series(1, 100000) AS b (y)
        WHERE md5(kind || x || y) = platform""");
    browser.executeScript(
        "location.hash = arguments[0]",
        encodeFragment(DEFINITION.replace("clicks", "slow_clicks")));
    String runningQuery = "SELECT sql_text FROM system.queries WHERE state = 'running'";
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> cluster.queryRows(runningQuery).toString().contains("slow_clicks"));

    browser.findElement("#funnel-cancel").click();

    waitForResults();
    assertThat(readErrors()).contains("57014");
  }

  private static void assertRefused(String definition, String expectedMessage) {
    openLink(definition);
    assertThat(readErrors()).as(definition).contains(expectedMessage);
    assertThat(browser.readTexts(".statements pre")).as(definition).isEmpty();
  }

  @Test
  void takesNoSqlFromALink() {
    assertRefused(DEFINITION.substring(0, 50), "cannot be decoded");
    assertRefused("{\"sql\": \"DROP TABLE clicks\"}", "the field \"sql\"");
    assertRefused(DEFINITION.replace("clicks", "(SELECT 1) AS t"), "does not exist");
    assertRefused(DEFINITION.replace("visitor", "version()"), "has no column");
    assertRefused(DEFINITION.replace("clicked_at", "kind"), "not TIMESTAMP");
    assertRefused(DEFINITION.replace("30", "1' --"), "Conversion window");
    assertRefused(DEFINITION.replace("minutes", "days' --"), "the field \"windowUnit\"");
    assertRefused(DEFINITION.replace("All time", "Custom"), "Time range");
    assertRefused(DEFINITION.replace("[]", "[], \"level\": \"1 OR true\""), "the field \"level\"");
    assertRefused(addFilter("visitor", "", "= 1 OR 1 =", "1"), "the field \"filters\"");
    assertRefused(addFilter("visitor", "", "is", "1 OR true"), "needs a number");
    assertCounts(addFilter("platform", "", "is", "x' OR 'a' = 'a"));
    assertCounts(addFilter("tags", "x'] IS NULL OR tags['x", "is set", ""));
  }

  private static void assertFitsViewport(String screenshotName) throws IOException {
    browser.saveScreenshot(screenshotName);
    assertThat(browser.executeScript("return document.documentElement.scrollWidth"))
        .as(screenshotName)
        .isEqualTo(360L);
  }

  @Test
  void fitsEveryPageOnAPhone() throws IOException {
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 360, "height", 740, "deviceScaleFactor", 1, "mobile", true));
    try {
      assertFitsViewport("phone-form");
      buildPurchaseFunnel();
      assertFitsViewport("phone-funnel");
      clickAndWait(".funnel-step");
      clickAndWait(".user-list button");
      browser.findElement(".timeline summary").click();
      browser.waitForText(".timeline dd", "web");
      assertFitsViewport("phone-timeline");

      browser.findElement("#query-link").click();
      await().atMost(TestCluster.TIMEOUT).until(() -> browser.findElement("#schema").isDisplayed());
      browser.findElement("#schema button").click();
      browser.waitForText("#summary", "14 rows");
      assertFitsViewport("phone-query");
      browser.findElement("#status-link").click();
      browser.waitForText("#status-nodes", "query-1");
      assertFitsViewport("phone-status");
    } finally {
      browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    }
  }
}
