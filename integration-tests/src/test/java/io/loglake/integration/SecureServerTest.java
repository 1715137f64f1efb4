package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.loglake.core.Json;
import io.loglake.core.config.Settings;
import io.loglake.ingest.IngestSettings;
import io.loglake.rpc.Tls;
import io.loglake.server.config.Configuration;
import io.loglake.server.config.ServerSettings;
import io.loglake.server.local.PortRange;
import io.loglake.testing.TestCertificates;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * {@code loglake server} with all roles in one process and TLS, set up as
 * docs/operations/security.md describes.
 */
class SecureServerTest {
  @TempDir static Path directory;
  private static PortRange ports;
  private static Process server;
  private static Settings settings;
  private static HttpClient client;
  private static String certificate;
  private static String configurationFile;

  @BeforeAll
  static void startServer() throws IOException {
    ports = PortRange.reserve();
    certificate = directory.resolve("node.pem").toString();
    configurationFile = directory.resolve("loglake.properties").toString();
    String key = directory.resolve("node.key").toString();
    TestCertificates.createCertificate("loglake", certificate, key);
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "config",
                "generate",
                "--output",
                configurationFile,
                "--catalog",
                "127.0.0.1",
                "--set=tls.certificate_file=" + certificate,
                "--set=tls.key_file=" + key,
                "--set=tls.ca_file=" + certificate,
                "--set=kafka.controller_count=1",
                "--set=blob.min_replicas=1",
                "--set=writer.checkpoint_interval=500ms"));
    List<String> portKeys =
        List.of("rpc.port", "http.port", "sql.port", "kafka.port", "kafka.controller_port");
    portKeys.forEach(
        portKey ->
            arguments.add(
                "--set=%s=%d".formatted(portKey, ports.getBasePort() + portKeys.indexOf(portKey))));
    Programs.runLogLake(arguments.toArray(String[]::new)).requireSuccess();
    settings = Configuration.load(Path.of(configurationFile), Map.of(), Map.of());
    ProcessBuilder builder =
        new ProcessBuilder(
            Programs.createLogLakeCommand(
                "server",
                "--role",
                "catalog,blob,writer,query,kafka",
                "--config",
                configurationFile,
                "--node.memory=4GiB",
                "--server.warm_up_timeout=3s",
                "--node.cores",
                "2"));
    builder.environment().put("LOGLAKE_NODE_DATA_DIR", directory.resolve("data").toString());
    server =
        builder
            .redirectErrorStream(true)
            .redirectOutput(Path.of("target", "secure-server.log").toFile())
            .start();
    client =
        HttpClient.newBuilder()
            .sslContext(Tls.create(settings).getJdkClientContext().orElseThrow())
            .build();
    await()
        .atMost(TestCluster.TIMEOUT)
        .failFast(() -> !server.isAlive())
        .ignoreExceptions()
        .until(() -> sendRequest(createRequest("/ready")).statusCode() == 200);
  }

  @AfterAll
  static void stopServer() throws InterruptedException {
    server.destroy();
    boolean hasExited = server.waitFor(Duration.ofSeconds(55));
    server.destroyForcibly();
    ports.close();
    assertThat(hasExited).as("exit after SIGTERM").isTrue();
  }

  private static HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(
        URI.create("https://127.0.0.1:" + settings.get(ServerSettings.HTTP_PORT) + path));
  }

  private static HttpResponse<String> sendRequest(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private static HttpResponse<String> postQuery(String credentials, String sql)
      throws IOException, InterruptedException {
    return sendRequest(
        createRequest("/v1/query")
            .header(
                "Authorization",
                "Basic "
                    + Base64.getEncoder()
                        .encodeToString(credentials.getBytes(StandardCharsets.UTF_8)))
            .POST(HttpRequest.BodyPublishers.ofByteArray(Json.encode(Map.of("sql", sql)))));
  }

  private static String getAdminCredentials() {
    return "admin:" + settings.get(ServerSettings.ADMIN_PASSWORD);
  }

  private static String getSqlUrl(String credentials) {
    return "postgresql://%s@127.0.0.1:%d/loglake?sslmode=verify-full&sslrootcert=%s"
        .formatted(credentials, settings.get(ServerSettings.SQL_PORT), certificate);
  }

  @Test
  void ingestsAndAnswersOverTls() {
    String url = getSqlUrl(getAdminCredentials());
    Programs.runPsql(
            url,
            "CREATE TABLE notes (written_at TIMESTAMP(3), body VARCHAR) WITH (time_column = 'written_at', kafka_topic = 'notes', kafka_partitions = '1')")
        .requireSuccess();

    Programs.run(
            List.of(
                "kcat",
                "-P",
                "-b",
                "127.0.0.1:" + settings.get(IngestSettings.PORT),
                "-t",
                "notes",
                "-X",
                "security.protocol=SASL_SSL",
                "-X",
                "ssl.ca.location=" + certificate,
                "-X",
                "sasl.mechanism=PLAIN",
                "-X",
                "sasl.username=producer",
                "-X",
                "sasl.password=" + settings.get(IngestSettings.PRODUCER_PASSWORD)),
            "{\"written_at\": \"2026-01-01 00:00:00\", \"body\": \"hello\"}\n")
        .requireSuccess();

    await()
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                Programs.runPsql(url, "SELECT body FROM notes").requireSuccess().equals("hello\n"));
    assertThat(
            Programs.runLogLake(
                    "sql", "--url", url, "--format", "csv", "-c", "SELECT body FROM notes")
                .requireSuccess())
        .isEqualTo("body\nhello\n");
    assertThat(Programs.runLogLake("node", "list", "--config", configurationFile).requireSuccess())
        .contains("catalog,blob,writer,query,kafka");
  }

  @Test
  void refusesClientsWithoutTlsOrPassword() throws IOException, InterruptedException {
    assertThat(
            Programs.runPsql(
                    getSqlUrl(getAdminCredentials()).replace("verify-full", "disable"), "SELECT 1")
                .errorOutput())
        .contains("requires TLS");
    assertThat(Programs.runPsql(getSqlUrl("admin:wrong"), "SELECT 1").errorOutput())
        .contains("password authentication failed");
    assertThat(
            Programs.run(
                    List.of(
                        "kcat",
                        "-L",
                        "-m",
                        "2",
                        "-b",
                        "127.0.0.1:" + settings.get(IngestSettings.PORT)),
                    "")
                .exitCode())
        .isNotZero();
    for (String path : List.of("/v1/query", "/v1/cancel")) {
      var request = createRequest(path).POST(HttpRequest.BodyPublishers.ofString("{}"));
      assertThat(sendRequest(request).statusCode()).as(path).isEqualTo(401);
    }
    for (String path : List.of("/v1/status", "/v1/tables")) {
      assertThat(sendRequest(createRequest(path)).statusCode()).as(path).isEqualTo(401);
    }
  }

  @Test
  void createdUserSignsInOnBothListenersUntilDropped() throws IOException, InterruptedException {
    Programs.runPsql(
            getSqlUrl(getAdminCredentials()), "CREATE USER analyst PASSWORD 'first-password'")
        .requireSuccess();

    assertThat(Programs.runPsql(getSqlUrl("analyst:first-password"), "SELECT 1").requireSuccess())
        .isEqualTo("1\n");
    assertThat(postQuery("analyst:first-password", "SELECT 1").statusCode()).isEqualTo(200);
    assertThat(postQuery("analyst:first-password", "DROP USER analyst").statusCode())
        .isEqualTo(403);

    assertThat(
            postQuery(getAdminCredentials(), "ALTER USER analyst PASSWORD 'second-password'")
                .statusCode())
        .isEqualTo(200);
    assertThat(postQuery("analyst:first-password", "SELECT 1").statusCode()).isEqualTo(401);
    assertThat(postQuery(getAdminCredentials(), "DROP USER analyst").statusCode()).isEqualTo(200);
    assertThat(postQuery("analyst:second-password", "SELECT 1").statusCode()).isEqualTo(401);
  }

  @Test
  void secondNodeOnTheSameDirectoryFailsWithOneLine() {
    Programs.Outcome outcome =
        Programs.runLogLake(
            "server",
            "--role",
            "blob",
            "--config",
            configurationFile,
            "--node.data_dir=" + directory.resolve("data"));

    assertThat(outcome.exitCode()).isEqualTo(1);
    assertThat(outcome.errorOutput().lines())
        .last()
        .asString()
        .startsWith("loglake: Another node uses node.data_dir=");
  }
}
