package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/**
 * Headless Chromium with the actions of the console. Screenshots go to {@code target/screenshots}.
 */
final class ConsoleBrowser extends ChromeDriver {
  ConsoleBrowser(Path downloadDirectory) {
    super(
        new ChromeDriverService.Builder().usingDriverExecutable(findOnPath("chromedriver")).build(),
        createOptions(downloadDirectory));
  }

  private static ChromeOptions createOptions(Path downloadDirectory) {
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
    return options;
  }

  private static File findOnPath(String name) {
    return Arrays.stream(System.getenv("PATH").split(":"))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst()
        .orElseThrow();
  }

  /** Loads the console at {@code nodeUrl} without a stored session. */
  void openSignInPage(String nodeUrl, String fragment) {
    get(nodeUrl + "/health");
    executeScript("localStorage.removeItem('loglake-session')");
    get(nodeUrl + "/" + fragment);
  }

  void submitCredentials(String userName, String password) {
    findElement("#user").clear();
    findElement("#user").sendKeys(userName);
    findElement("#password").sendKeys(password);
    findElement("#sign-in").click();
  }

  WebElement findElement(String selector) {
    return findElement(By.cssSelector(selector));
  }

  List<String> readTexts(String selector) {
    return ((List<?>)
            executeScript(
                "return [...document.querySelectorAll(arguments[0])].map(element => element.textContent)",
                selector))
        .stream().map(String::valueOf).toList();
  }

  void waitForText(String selector, String expectedText) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(() -> assertThat(readTexts(selector).toString()).contains(expectedText));
  }

  void setEditorText(String sql) {
    executeScript("document.getElementById('sql').value = arguments[0]", sql);
  }

  void runQuery(String sql, String view) {
    setEditorText(sql);
    findElement("#run").click();
    await().atMost(TestCluster.TIMEOUT).until(() -> findElement("#run").isEnabled());
    findElement("[data-view=%s]".formatted(view)).click();
  }

  void saveScreenshot(String name) throws IOException {
    Files.write(
        Files.createDirectories(Path.of("target", "screenshots")).resolve(name + ".png"),
        getScreenshotAs(OutputType.BYTES));
  }
}
