package io.loglake.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import io.loglake.catalog.TableOptions;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.Settings;
import io.loglake.core.security.ScramVerifier;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.table.TableDefinition;
import io.loglake.engine.memory.MemoryPool;
import io.loglake.ingest.produce.JsonRecords;
import io.loglake.server.auth.Credential;
import io.loglake.server.config.ServerSettings;
import io.loglake.sql.SqlService;
import io.loglake.sql.SqlSession;
import io.loglake.sql.UserAccount;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Clock;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecordsEndpointTest {
  private static final byte[] BODY = "{\"id\":1}\n{\"id\":2}\n".getBytes(UTF_8);

  private final Settings settings = new Settings(Map.of("http.port", "0"));
  private final LocalCatalog catalog = new LocalCatalog(Clock.systemUTC());
  private final MemoryPool memory = new MemoryPool(192 << 20, Long.MAX_VALUE);
  private final HttpListener listener = new HttpListener(settings, ServerSettings.HTTP_PORT);
  private final HttpClient client = HttpClient.newHttpClient();
  private final List<String> sentRecords = new CopyOnWriteArrayList<>();
  private volatile CompletableFuture<?> acknowledgement = CompletableFuture.completedFuture(null);

  @BeforeEach
  void registerEndpoint() {
    SqlService sql = new SqlService(catalog, null, new MemoryObjectStore(), settings);
    try (SqlSession session = sql.openSession("admin", Map.of())) {
      session
          .splitStatements(
              """
              CREATE TABLE events (id BIGINT) WITH (format = 'json');
              CREATE TABLE binary_events (id BIGINT) WITH (format = 'avro');
              CREATE TABLE plain (id BIGINT);
              CREATE TABLE copy_a (id BIGINT) WITH (kafka_topic = 'shared');
              CREATE TABLE copy_b (id BIGINT) WITH (kafka_topic = 'shared');
              CREATE SCHEMA team; CREATE TABLE team.events (id BIGINT) WITH (kafka_topic = 'team');
              CREATE USER sender PASSWORD 'secret'; CREATE USER outsider PASSWORD 'secret';
              CREATE USER reader PASSWORD 'secret'; GRANT pg_read_all_data TO reader;
              GRANT INSERT ON events, copy_a, team.events TO sender""")
          .forEach(text -> session.prepareStatement(text, List.of()).execute(List.of()));
    }
    new RecordsEndpoint(
            new NodeContext(
                "node",
                Path.of("."),
                settings,
                1,
                384 << 20,
                0,
                Clock.systemUTC(),
                new SimpleMeterRegistry()),
            TestAuthenticators.create(
                "secret",
                name ->
                    UserAccount.findLatestUser(catalog, name)
                        .map(
                            account ->
                                new Credential(
                                    account.getIdentity(),
                                    ScramVerifier.parse(account.scramVerifier()).orElseThrow()))),
            catalog,
            this::sendRecords,
            memory)
        .register(listener);
  }

  @AfterEach
  void closeListener() {
    acknowledgement.complete(null);
    client.close();
    listener.close();
  }

  private void sendRecords(TableDefinition table, JsonRecords records) {
    String topic = TableOptions.parse(table).kafkaTopic();
    records.forEach(record -> sentRecords.add(topic + ":" + new String(record, UTF_8)));
    acknowledgement.join();
  }

  private HttpRequest.Builder createRequest(String userName, String tableName, byte[] body) {
    return HttpRequest.newBuilder(
            URI.create(
                "http://127.0.0.1:%d/v1/tables/%s/records"
                    .formatted(listener.getAddress().getPort(), tableName)))
        .header("Authorization", "Bearer " + userName + ":secret")
        .POST(BodyPublishers.ofByteArray(body));
  }

  private HttpRequest.Builder createGzipRequest(byte[] body) {
    return createRequest("sender", "events", body).header("Content-Encoding", "gzip");
  }

  private CompletableFuture<String> startRequest(HttpRequest.Builder request) {
    return client
        .sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
        .thenApply(response -> response.statusCode() + " " + response.body());
  }

  private String sendRequest(HttpRequest.Builder request) {
    return startRequest(request).join();
  }

  private String postBody(String userName, String tableName) {
    return sendRequest(createRequest(userName, tableName, BODY));
  }

  private static byte[] compressBytes(byte[] text) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(output)) {
      gzip.write(text);
    }
    return output.toByteArray();
  }

  private static byte[] createPaddedBody(int sizeBytes) {
    byte[] body = Arrays.copyOf(BODY, sizeBytes);
    Arrays.fill(body, BODY.length, sizeBytes, (byte) '\n');
    return body;
  }

  @Test
  void acceptsPlainChunkedAndCompressedBodiesUpToTheLimit() throws IOException {
    byte[] largest = createPaddedBody(RecordsBody.MAX_BYTES);
    for (HttpRequest.Builder request :
        List.of(
            createRequest("sender", "events", largest).expectContinue(true),
            createRequest("sender", "public.events", BODY)
                .POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(largest))),
            createGzipRequest(compressBytes(largest)),
            createGzipRequest(
                Bytes.concat(
                    compressBytes(Arrays.copyOf(BODY, 5)),
                    compressBytes(Arrays.copyOfRange(BODY, 5, BODY.length)))))) {
      sentRecords.clear();
      assertThat(sendRequest(request)).isEqualTo("200 {\"accepted\":2}");
      assertThat(sentRecords).containsExactly("events:{\"id\":1}", "events:{\"id\":2}");
    }
  }

  @Test
  void sendsNothingOfARefusedBody() throws IOException {
    byte[] gzip = compressBytes(BODY);
    byte[] wrongChecksum = gzip.clone();
    wrongChecksum[gzip.length - 6] ^= 1;
    byte[] tooLarge = createPaddedBody(RecordsBody.MAX_BYTES + 1);
    for (byte[] damaged :
        List.of(
            BODY,
            wrongChecksum,
            Arrays.copyOf(gzip, gzip.length - 1),
            Bytes.concat(gzip, Arrays.copyOf(gzip, 5)))) {
      assertThat(sendRequest(createGzipRequest(damaged))).startsWith("400").contains("gzip body");
    }
    assertThat(sendRequest(createGzipRequest(compressBytes(tooLarge)))).startsWith("413");
    assertThat(sendRequest(createRequest("sender", "events", tooLarge))).startsWith("413");
    assertThat(sendRequest(createRequest("sender", "events", gzip)))
        .contains("send Content-Encoding: gzip");
    assertThat(
            sendRequest(createRequest("sender", "events", BODY).header("Content-Encoding", "br")))
        .contains("is not supported");
    assertThat(sendRequest(createRequest("sender", "events", "[{},{".getBytes(UTF_8))))
        .startsWith("400");
    assertThat(sentRecords).isEmpty();
    assertThat(memory.getReservedBytes()).isZero();
  }

  @Test
  void needsInsertAndRevealsNoTableName() {
    assertThat(postBody("nobody", "events")).startsWith("401");
    assertThat(postBody("reader", "events")).startsWith("403").contains("GRANT INSERT");
    assertThat(postBody("reader", "missing")).startsWith("404");
    assertThat(postBody("outsider", "missing")).startsWith("403");
    for (String hiddenName : List.of("events", "plain", "team.events")) {
      assertThat(postBody("outsider", hiddenName).replace(hiddenName, "missing"))
          .isEqualTo(postBody("outsider", "missing"));
    }
    assertThat(postBody("sender", "team.events")).startsWith("403");
    assertThat(postBody("sender", "copy_a")).contains("shares its topic").doesNotContain("copy_b");
    assertThat(
            sendRequest(
                createRequest("admin", "events", BODY).header("Origin", "http://example.com")))
        .startsWith("403");
    assertThat(sendRequest(createRequest("admin", "events", BODY).GET())).startsWith("405");
    assertThat(postBody("admin", "plain")).startsWith("400").contains("has no topic");
    assertThat(postBody("admin", "binary_events")).startsWith("400").contains("'avro'");
    assertThat(sentRecords).isEmpty();

    assertThat(postBody("admin", "team.events")).startsWith("200");
    assertThat(sentRecords).first().isEqualTo("team:{\"id\":1}");
  }

  @Test
  void refusesRequestsWhileOthersHoldTheMemory() {
    acknowledgement = new CompletableFuture<>();
    HttpRequest.Builder request =
        createRequest("sender", "events", createPaddedBody(RecordsBody.MAX_BYTES));
    CompletableFuture<String> waiting = startRequest(request);
    await().until(() -> sentRecords.size() == 2);

    assertThat(sendRequest(request)).startsWith("429");
    assertThat(sentRecords).hasSize(2);
    assertThat(waiting).isNotDone();

    acknowledgement.complete(null);
    assertThat(waiting.join()).startsWith("200");
    assertThat(sendRequest(request)).startsWith("200");
  }
}
