package io.loglake.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.Json;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.Settings;
import io.loglake.core.security.ScramVerifier;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.server.FakeSession;
import io.loglake.server.auth.Credential;
import io.loglake.server.config.ServerSettings;
import io.loglake.sql.UserIdentity;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryEndpointTest {
  private static final String ADMIN =
      "Basic "
          + Base64.getEncoder().encodeToString("admin:pass:word".getBytes(StandardCharsets.UTF_8));

  private final FakeSession.Probe probe = new FakeSession.Probe();
  private final Set<Thread> sessionThreads = ConcurrentHashMap.newKeySet();
  private final Settings settings =
      new Settings(
          Map.of(
              "http.port",
              "0",
              "http.max_result_size",
              "1MiB",
              "server.max_request_size",
              "64KiB"));
  private final HttpListener listener = new HttpListener(settings, ServerSettings.HTTP_PORT);
  private final HttpClient client = HttpClient.newHttpClient();

  @BeforeEach
  void registerEndpoint() {
    HttpAuthenticator authenticator =
        TestAuthenticators.create(
            "pass:word",
            name ->
                Optional.of(
                        new Credential(new UserIdentity(name, 1), ScramVerifier.create("secret")))
                    .filter(_ -> name.equals("analyst")));
    new QueryEndpoint(
            new NodeContext(
                "test",
                Path.of("."),
                settings,
                1,
                1 << 20,
                0,
                Clock.systemUTC(),
                new SimpleMeterRegistry()),
            authenticator,
            (_, _) -> {
              sessionThreads.add(Thread.currentThread());
              return new FakeSession(probe);
            },
            new MemoryPool(512 << 20, 512 << 20),
            new LocalCatalog(),
            new RunningRequests())
        .register(listener);
  }

  @AfterEach
  void stopListener() {
    client.shutdownNow();
    listener.close();
  }

  private CompletableFuture<HttpResponse<String>> post(
      String path, String body, String... headers) {
    return client.sendAsync(
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + listener.getAddress().getPort() + path))
            .headers(headers)
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private HttpResponse<String> postQuery(String body) {
    return post("/v1/query", body, "Authorization", ADMIN).join();
  }

  @Test
  void returnsColumnsAndRows() throws IOException {
    JsonNode result =
        Json.MAPPER.readTree(
            postQuery(
                    "{\"sql\": \"echo $1 $2\", \"parameters\": [\"2026-01-02T03:04:05.5\", null]}")
                .body());

    assertThat(result.get("columns").get(0).toString())
        .isEqualTo("{\"name\":\"value\",\"type\":\"TIMESTAMP(3)\"}");
    assertThat(result.get("rows").toString()).isEqualTo("[[\"2026-01-02 03:04:05.5\",null]]");
  }

  @Test
  void refusesAnUnpairedSurrogate() {
    for (String body :
        List.of(
            "{\"sql\": \"echo $1\", \"parameters\": [\"why\\ud83d\"]}",
            "{\"sql\": \"echo $1\", \"parameters\": [[{\"a\": \"\\ud83d\"}]]}",
            "{\"sql\": \"series 1 -- \\ud83d\"}")) {
      assertThat(postQuery(body).body()).contains("22P02", "unpaired surrogate");
    }
  }

  @Test
  void marksAResultThatMaxRowsCutShort() {
    assertThat(
            postQuery("{\"sql\": \"series 1000000000\", \"max_rows\": 2, \"text_values\": true}")
                .body())
        .contains("\"rows\":[[\"0\"],[\"1\"]],\"row_count\":2,\"truncated\":true");
    assertThat(postQuery("{\"sql\": \"series 2\", \"max_rows\": 2}").body())
        .contains("\"rows\":[[0],[1]],\"row_count\":2,\"truncated\":false");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"sql": "overload"}                  | 429 | 53000
      {"sql": "fail 5000"}                 | 503 | 58030
      {"sql": "nonsense"}                  | 400 | 42601
      {"sql": "series 1; series 2"}        | 400 | 42601
      {"sql": "series 1000000000"}         | 400 | 54000
      {"sql": "echo $1"}                   | 400 | 08P01
      {"sql": "series 1", "snapshotid": 4} | 400 | 08P01
      {"sql": "SET", "write_token": "1"}   | 400 | 08P01
      {}                                   | 400 | 42601
      null                                 | 400 | 08P01
      SELECT 1                             | 400 | 08P01
      """)
  void answersFailuresWithAStatusAndNoRows(String body, int expectedStatus, String expectedSqlState)
      throws IOException {
    HttpResponse<String> response = postQuery(body);

    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(Json.MAPPER.readTree(response.body()).at("/error/sqlstate").asText())
        .isEqualTo(expectedSqlState);
    assertThat(probe.openResultCount()).hasValue(0);
    assertThat(postQuery("{\"sql\": \"series 100000\"}").statusCode()).isEqualTo(200);
  }

  @Test
  void asksNoClientToRepeatAWriteOfUnknownOutcome() {
    HttpResponse<String> response = postQuery("{\"sql\": \"unconfirmed\"}");

    assertThat(response.statusCode()).isEqualTo(409);
    assertThat(response.headers().firstValue("Retry-After")).isEmpty();
    assertThat(response.body()).contains("58030");
  }

  @Test
  void refusesAWriteTokenOfAnotherStatement() throws IOException {
    String token =
        Json.MAPPER
            .readTree(postQuery("{\"sql\": \"unconfirmed 1\", \"at_most_once\": true}").body())
            .get("write_token")
            .asText();
    String request = "{\"sql\": \"unconfirmed %d\", \"write_token\": \"%s\"}";

    assertThat(postQuery(request.formatted(2, token)).body()).contains("08P01");
    assertThat(postQuery(request.formatted(1, token)).body()).contains("no backup yet");
    assertThat(postQuery(request.formatted(2, token)).body()).contains("08P01");
  }

  @Test
  void refusesAnOversizedRequest() {
    assertThat(postQuery(" ".repeat(1 << 20)).body()).contains("server.max_request_size");
  }

  @Test
  void requiresCredentialsAndTheSameOrigin() {
    String body = "{\"sql\": \"series 1\"}";

    assertThat(post("/v1/query", body, "Accept", "*/*").join().statusCode()).isEqualTo(401);
    assertThat(post("/v1/query", body, "Authorization", "Basic ===").join().statusCode())
        .isEqualTo(401);
    assertThat(post("/v1/query", body, "Authorization", "Bearer admin:").join().statusCode())
        .isEqualTo(401);
    assertThat(
            post("/v1/query", body, "Authorization", "Bearer analyst:secret").join().statusCode())
        .isEqualTo(200);
    assertThat(
            post("/v1/query", body, "Authorization", ADMIN, "Sec-Fetch-Site", "cross-site")
                .join()
                .statusCode())
        .isEqualTo(403);
  }

  @ParameterizedTest
  @CsvSource({
    "Origin, http://127.0.0.1:PORT, 200",
    "Referer, http://127.0.0.1:PORT/index.html, 200",
    "Origin, null, 403",
    "Origin, http://other.test:PORT, 403",
    "Origin, http://127.0.0.1, 403",
    "Origin, http://127.0.0.1:PORT0, 403",
    "Referer, http://other.test/http://127.0.0.1:PORT, 403"
  })
  void comparesTheOriginWithTheHost(String header, String url, int expectedStatus) {
    String value = url.replace("PORT", Integer.toString(listener.getAddress().getPort()));

    assertThat(
            post("/v1/query", "{\"sql\": \"series 1\"}", "Authorization", ADMIN, header, value)
                .join()
                .statusCode())
        .isEqualTo(expectedStatus);
  }

  /** A statement that computes on a virtual thread would keep its carrier from all others. */
  @Test
  void runsStatementsOnPlatformThreads() {
    assertThat(postQuery("{\"sql\": \"series 1\"}").statusCode()).isEqualTo(200);

    assertThat(sessionThreads).singleElement().matches(thread -> !thread.isVirtual());
  }

  @Test
  void finishesARunningRequestAtShutdown() {
    var running = post("/v1/query", "{\"sql\": \"sleep\"}", "Authorization", ADMIN);
    await().until(() -> probe.sleeperCount().get() == 1);

    var shutdown = CompletableFuture.runAsync(listener::close);
    await().during(Duration.ofSeconds(1)).until(() -> !shutdown.isDone());
    probe.release().complete(null);

    assertThat(running.join().body()).contains("\"rows\":[[0]]");
    shutdown.join();
  }

  @Test
  void cancelsOnlyTheCallersOwnRequest() {
    var running =
        post("/v1/query", "{\"sql\": \"sleep\", \"request_id\": \"r1\"}", "Authorization", ADMIN);
    await().until(() -> probe.sleeperCount().get() == 1);

    assertThat(
            post("/v1/cancel", "{\"request_id\": \"r1\"}", "Authorization", "Bearer analyst:secret")
                .join()
                .body())
        .contains("false");
    assertThat(post("/v1/cancel", "{\"request_id\": \"r1\"}", "Authorization", ADMIN).join().body())
        .contains("true");
    assertThat(running.join().body()).contains("57014");
  }
}
