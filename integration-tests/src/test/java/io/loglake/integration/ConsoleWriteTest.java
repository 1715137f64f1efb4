package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;

/**
 * The console runs each write once and reports its outcome, and cancels every copy of a resent
 * query, also behind a load balancer.
 */
class ConsoleWriteTest {
  private static final String INSERT_SQL = "INSERT INTO console_rows VALUES (1)";

  private static TestCluster cluster;
  private static List<String> nodeUrls;
  private static ConsoleBrowser browser;
  private ResponseDroppingProxy proxy;

  @BeforeAll
  static void startBrowser(@TempDir Path downloadDirectory) {
    cluster = TestCluster.getShared();
    nodeUrls = cluster.getStatus().httpUrls();
    browser = new ConsoleBrowser(downloadDirectory);
  }

  @AfterAll
  static void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @BeforeEach
  void openConsole() throws IOException, SQLException {
    cluster.execute("CREATE TABLE console_rows (id BIGINT) WITH (source = 'none')");
    proxy = new ResponseDroppingProxy(nodeUrls.getFirst());
    browser.openSignInPage(proxy.getUrl(), "");
    browser.submitCredentials("admin", cluster.getAdminPassword());
    browser.waitForText("#current-user", "admin");
    // The browser resends only on a connection that it has used before.
    browser.runQuery("SELECT 1", "table");
  }

  @AfterEach
  void closeConsole() throws IOException, SQLException {
    browser.get("about:blank");
    proxy.close();
    cluster.execute("DROP TABLE console_rows");
  }

  private static void assertRowCount(int expectedCount) throws SQLException {
    assertThat(cluster.queryRows("SELECT count(*) FROM console_rows"))
        .containsExactly(String.valueOf(expectedCount));
  }

  /** Holds the request that runs a write until {@code window.writeRelease} is resolved. */
  private static void holdRequests(String bodyText) {
    browser.executeScript(
        """
        const sendRequest = window.fetch;
        const bodyText = arguments[0];
        window.writeRelease = Promise.withResolvers();
        window.fetch = (path, options) => {
          const isHeld = options.body?.includes(bodyText);
          window.isHolding ||= isHeld;
          return isHeld ? writeRelease.promise.then(() => sendRequest(path, options)) : sendRequest(path, options);
        };""",
        bodyText);
    browser.setEditorText(INSERT_SQL);
    browser.findElement("#run").click();
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> browser.executeScript("return window.isHolding"), Boolean.TRUE::equals);
  }

  @Test
  void insertsOnceIfTheBrowserResendsToTheSameNode() throws SQLException {
    proxy.dropResponse("write_token", nodeUrls.getFirst());

    browser.runQuery(INSERT_SQL, "table");

    assertThat(proxy.hasPendingDrop()).isFalse();
    assertRowCount(1);
    assertThat(browser.findElement("#result").getText()).isEqualTo("INSERT 0 1");
  }

  @Test
  void insertsOnceIfTheBrowserResendsToAnotherNode() throws SQLException {
    proxy.dropResponse("write_token", nodeUrls.getLast());

    browser.runQuery(INSERT_SQL, "table");

    assertThat(proxy.hasPendingDrop()).isFalse();
    assertRowCount(1);
    assertThat(browser.findElement("#query-error").getText())
        .contains("58030", "may have taken effect")
        .doesNotContain("again");
  }

  @Test
  void insertsOnceIfTheFirstResponseIsDropped() throws SQLException {
    proxy.dropResponse(INSERT_SQL, nodeUrls.getLast());

    browser.runQuery(INSERT_SQL, "table");

    assertThat(proxy.hasPendingDrop()).isFalse();
    assertRowCount(1);
    assertThat(browser.findElement("#result").getText()).isEqualTo("INSERT 0 1");
  }

  @Test
  void insertsOnceWhileTheKeyIsHeld() throws SQLException {
    browser.setEditorText(INSERT_SQL);
    browser.findElement("#sql").click();

    for (boolean isRepeat : List.of(false, true, true)) {
      browser.executeCdpCommand(
          "Input.dispatchKeyEvent",
          Map.of("type", "keyDown", "key", "Enter", "modifiers", 2, "autoRepeat", isRepeat));
      await().atMost(TestCluster.TIMEOUT).until(() -> browser.findElement("#run").isEnabled());
    }

    assertRowCount(1);
  }

  /** Presses Ctrl+Enter with the event time {@code epochMillis}, and waits for the statement. */
  private static void pressRunKey(long epochMillis) {
    browser.executeCdpCommand(
        "Input.dispatchKeyEvent",
        Map.of("type", "keyDown", "key", "Enter", "modifiers", 2, "timestamp", epochMillis / 1e3));
    await().atMost(TestCluster.TIMEOUT).until(() -> browser.findElement("#run").isEnabled());
  }

  @Test
  void insertsOnceForADoubleKeyPressAndCountsALaterRun() throws SQLException {
    browser.setEditorText(INSERT_SQL);
    browser.findElement("#sql").click();
    long startMillis = System.currentTimeMillis();

    pressRunKey(startMillis);
    pressRunKey(startMillis + 400);

    assertRowCount(1);
    assertThat(browser.findElement("#summary").getText()).matches("Committed in [\\d,]+ ms");

    pressRunKey(startMillis + 2_000);

    assertRowCount(2);
    assertThat(browser.findElement("#summary").getText()).endsWith("(run 2 of this statement)");
  }

  @Test
  void reportsOnlyTheCommitIfTheKeyIsPressedAgainDuringTheWrite() throws SQLException {
    holdRequests("write_token");

    browser.findElement("#sql").sendKeys(Keys.chord(Keys.CONTROL, Keys.ENTER));
    browser.executeScript("writeRelease.resolve()");

    browser.waitForText("#result", "INSERT 0 1");
    assertThat(browser.findElement("#notice").isDisplayed()).isFalse();
    assertRowCount(1);
  }

  private static String startLongQuery(String alias) {
    String sql =
        "SELECT count(*) AS %s FROM generate_series(1, 1000000) AS a (x), generate_series(1, 1000000) AS b (y) WHERE length(md5((x + y)::text)) = x"
            .formatted(alias);
    browser.setEditorText(sql);
    browser.findElement("#run").click();
    waitForQueryStates(sql, "running");
    return sql;
  }

  private static void waitForQueryStates(String sql, String... expectedStates) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        cluster.queryRows(
                            "SELECT state FROM system.queries WHERE sql_text = '" + sql + "'"))
                    .containsExactly(expectedStates));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void cancelsEveryCopyOfAResentQuery(int nextNodeIndex) throws IOException {
    String sql = startLongQuery("resent_to_node_" + nextNodeIndex);
    proxy.dropConnections(nodeUrls.get(nextNodeIndex));
    waitForQueryStates(sql, "running", "running");

    browser.findElement("#cancel").click();

    waitForQueryStates(sql, "canceled", "canceled");
  }

  @Test
  void cancelsAQueryWhoseResponseIsLost() {
    browser.executeScript(
        """
        const sendRequest = window.fetch;
        window.connection = new AbortController();
        window.fetch = (path, options) => sendRequest(path, path === "v1/query" ? { ...options, signal: connection.signal } : options);""");
    String sql = startLongQuery("without_response");

    browser.executeScript("connection.abort()");

    browser.waitForText("#query-error", "No answer");
    waitForQueryStates(sql, "canceled");
  }

  @Test
  void reportsACommitAndNeverSuggestsRepeatingIt() {
    browser.runQuery(INSERT_SQL, "table");
    browser.findElement("#sql").sendKeys(";");

    assertThat(browser.findElement("#summary").getText()).startsWith("Committed in");
    assertThat(browser.findElement("#outdated").isDisplayed()).isFalse();
  }

  @Test
  void explainsThatATransactionCannotRunInParts() {
    browser.runQuery("BEGIN; DELETE FROM console_rows; ROLLBACK", "table");

    assertThat(browser.findElement("#query-error").getText())
        .contains("ROLLBACK cannot undo")
        .doesNotContain("select it");
  }

  @Test
  void keepsARunningWriteInsteadOfReplacingIt() throws SQLException {
    holdRequests("write_token");

    browser.setEditorText("SELECT 2");
    browser.findElement("#sql").sendKeys(Keys.chord(Keys.CONTROL, Keys.ENTER));
    browser.executeScript("writeRelease.resolve()");

    browser.waitForText("#result", "INSERT 0 1");
    assertThat(browser.findElement("#notice").getText()).contains("Not run", "SELECT 2");
    assertRowCount(1);
  }

  @Test
  void reportsAWriteThatWasReplacedBeforeItRan() throws SQLException {
    holdRequests(INSERT_SQL);

    browser.setEditorText("SELECT 2");
    browser.findElement("#sql").sendKeys(Keys.chord(Keys.CONTROL, Keys.ENTER));
    browser.executeScript("writeRelease.resolve()");

    browser.waitForText("#result td", "2");
    assertThat(browser.findElement("#notice").getText())
        .isEqualTo("Canceled without a change: " + INSERT_SQL);
    browser.runQuery("INSERT INTO console_rows VALUES (2)", "table");
    assertThat(cluster.queryRows("SELECT id FROM console_rows")).containsExactly("2");
  }
}
