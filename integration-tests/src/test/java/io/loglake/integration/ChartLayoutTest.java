package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The text of the console's charts is whole and visible, on a computer and on a phone. */
class ChartLayoutTest {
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

  @BeforeEach
  void resetViewport() {
    setViewportWidth(1280);
  }

  private static void setViewportWidth(int width) {
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", 860, "deviceScaleFactor", 1, "mobile", false));
  }

  /** Asserts that no text overlaps another, or needs horizontal scrolling. */
  private static void assertReadable(String screenshotName) throws IOException {
    browser.executeScript("document.getElementById('result').scrollIntoView()");
    browser.saveScreenshot(screenshotName);
    Object unreadableTexts =
        browser.executeScript(
            """
            const frame = document.getElementById("result").getBoundingClientRect();
            const texts = [...document.querySelectorAll(".chart text")].filter((text) => text.textContent);
            const boxes = texts.map((text) => text.getBoundingClientRect());
            const overlaps = (a, b) => a !== b && a.left < b.right && b.left < a.right && a.top < b.bottom - 1 && b.top < a.bottom - 1;
            const isUnreadable = (box) => box.left < frame.left || box.right > frame.right || boxes.some((other) => overlaps(box, other));
            return texts.filter((_, index) => isUnreadable(boxes[index])).map((text) => text.textContent);""");
    assertThat((List<?>) unreadableTexts).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1280, line", "1280, bar", "360, line", "360, bar"})
  void showsEveryNameOfALongLegend(int width, String view) throws IOException {
    setViewportWidth(width);

    browser.runQuery(
        """
        SELECT x, 'Autumn sale, returning buyers ' || series, x * series
        FROM generate_series(1, 5) AS a (x), generate_series(1, 8) AS b (series) ORDER BY 1, 2""",
        view);

    assertReadable("legend-%s-%d".formatted(view, width));
    assertThat(browser.readTexts(".chart text"))
        .contains("Autumn sale, returning buyers 1", "Autumn sale, returning buyers 8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"line", "bar"})
  void explainsAResultWithoutValues(String view) {
    browser.runQuery("SELECT 'a' AS label, 1 AS total WHERE false", view);
    assertThat(browser.findElement("#result").getText()).isEqualTo("The result has no rows.");

    browser.runQuery("SELECT 'a' AS label, NULL::integer AS total", view);
    assertThat(browser.findElement("#result").getText()).contains("no finite value");
  }

  @ParameterizedTest
  @CsvSource({
    "line, 1 day, 2027-01-02",
    "bar, 1 day, 2027-01-02",
    "line, 1 hour, 2027-01-01 01:00",
    "bar, 1 second, 2027-01-01 00:00:01",
    "line, 250 milliseconds, 2027-01-01 00:00:00.25"
  })
  void labelsTimesWithTheirPrecision(String view, String step, String expectedLabel)
      throws IOException {
    browser.runQuery(
        "SELECT TIMESTAMPTZ '2027-01-01 00:00+00' + x * INTERVAL '%s', x FROM generate_series(0, 2) AS a (x) ORDER BY 1"
            .formatted(step),
        view);

    assertReadable("time-labels");
    assertThat(browser.readTexts(".chart text")).contains(expectedLabel);
  }

  @Test
  void showsAFunnelOnAPhone() throws IOException {
    setViewportWidth(360);

    browser.runQuery(
        """
        SELECT level, count(*) AS users FROM (
          SELECT window_funnel(INTERVAL '1 hour', TIMESTAMP '2027-01-01', true, x > 1, x > 2) AS level
          FROM generate_series(1, 3) AS a (x) GROUP BY x) AS levels GROUP BY 1""",
        "funnel");

    assertReadable("phone-funnel-chart");
    assertThat(browser.readTexts(".chart text"))
        .contains("Reached step 2", "2", "66.7% of the previous step");
  }
}
