package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.sun.net.httpserver.HttpServer;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.cluster.Role;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.ObjectStore.ObjectInfo;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.s3.S3ObjectStore;
import io.loglake.server.ClusterConnection;
import io.loglake.server.local.ClusterOptions;
import io.loglake.server.local.PortRange;
import java.io.IOException;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stores objects and a whole cluster's tables in MinIO on loopback. */
class S3StorageTest {
  private static final PortRange PORTS = PortRange.reserve();
  private static final Map<String, String> SETTINGS =
      Map.of(
          "s3.bucket",
          "logs",
          "s3.endpoint",
          "http://127.0.0.1:" + PORTS.getBasePort(),
          "s3.access_key_id",
          "test-user",
          "s3.secret_access_key",
          "test-password");
  private static Process minio;

  @BeforeAll
  static void startMinio(@TempDir Path directory) throws IOException {
    Files.createDirectories(directory.resolve("data/logs"));
    Files.createDirectories(directory.resolve("data/restore"));
    Files.createDirectories(directory.resolve("data/checked"));
    ProcessBuilder builder =
        new ProcessBuilder(
                Programs.findProgram("minio"),
                "server",
                "--address",
                "127.0.0.1:" + PORTS.getBasePort(),
                "--certs-dir",
                directory.resolve("certificates").toString(),
                directory.resolve("data").toString())
            .redirectErrorStream(true)
            .redirectOutput(Path.of("target", "minio.log").toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                "test-user",
                "MINIO_ROOT_PASSWORD",
                "test-password",
                "MINIO_BROWSER",
                "off",
                "MINIO_UPDATE",
                "off"));
    minio = builder.start();
    try (S3ObjectStore store = new S3ObjectStore(new Settings(SETTINGS))) {
      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .until(() -> store.listObjects("").get().isEmpty());
    }
  }

  @AfterAll
  static void stopMinio() throws InterruptedException {
    try (PORTS) {
      minio.destroyForcibly().waitFor();
    }
  }

  @Test
  void writesReadsListsAndDeletesObjects() {
    byte[] content = new byte[3 << 20];
    new Random(1).nextBytes(content);
    try (S3ObjectStore store = new S3ObjectStore(new Settings(SETTINGS))) {
      Futures.await(store.writeObject("objects/a", content));
      List<ByteRange> ranges =
          List.of(
              new ByteRange(2 << 20, 1 << 20),
              new ByteRange(10, 100),
              new ByteRange(50, 10),
              new ByteRange(7, 0),
              new ByteRange(5000, 1));
      assertThat(Futures.await(store.readRanges("objects/a", ranges, ReadPriority.LOOKUP)))
          .containsExactlyElementsOf(
              ranges.stream()
                  .map(
                      range ->
                          Arrays.copyOfRange(
                              content, (int) range.offset(), (int) range.offset() + range.length()))
                  .toList());
      assertThat(Futures.await(store.readObject("objects/a"))).isEqualTo(content);
      assertThat(Futures.await(store.listObjects("objects/")))
          .containsExactly(new ObjectInfo("objects/a", content.length));
      Futures.await(store.deleteObject("objects/a"));
      Futures.await(store.deleteObject("objects/a"));
      assertThatThrownBy(() -> Futures.await(store.readObject("objects/a")))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.UNAVAILABLE);
    }
  }

  @Test
  void ingestsCompactsAndQueriesWithoutBlobNodes() throws SQLException {
    ClusterOptions options = createOptions().withSetting("compaction.level0_delay", "1s");
    try (TestCluster cluster = TestCluster.start(options)) {
      cluster.execute(
          "CREATE TABLE events (id BIGINT) WITH (bucket_by = 'id', kafka_partitions = '2')");
      for (int round = 0; round < 2; round++) {
        cluster.produce(
            "events", IntStream.range(0, 5000).mapToObj("{\"id\": %d}"::formatted).toList());
        cluster.waitForRowCount("events", 5000L * (round + 1));
      }
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  cluster
                      .queryRows("SELECT compaction_level > 0, row_count FROM system.files")
                      .equals(List.of("t|10000")));
      assertThat(cluster.queryRows("SELECT count(DISTINCT id), sum(id) FROM events"))
          .containsExactly("5000|24995000");
      Programs.runLogLake("verify", "--dir", cluster.getDirectory().toString(), "--table", "events")
          .requireSuccess();
    }
  }

  @Test
  void restoresCatalog() throws IOException, SQLException {
    RestoreScenario.assertRestoresDefinitionsAndRows(
        createOptions().withSetting("s3.bucket", "restore"));
  }

  @Test
  void refusesAProcessWithAnotherStore(@TempDir Path directory) throws IOException, SQLException {
    // Any other server is a store without the cluster's latest claim.
    HttpServer emptyStore = startListingServer(List::of);
    var bucket =
        new S3ObjectStore(
            new Settings(
                ImmutableMap.<String, String>builder()
                    .putAll(SETTINGS)
                    .put("s3.bucket", "checked")
                    .buildKeepingLast()));
    HttpServer mirror =
        startListingServer(() -> Futures.await(bucket.listObjects("catalog-claims/")));
    try (bucket;
        TestCluster cluster =
            TestCluster.start(createOptions().withSetting("s3.bucket", "checked"));
        PortRange ports = PortRange.reserve()) {
      cluster.execute("CREATE TABLE imported AS SELECT 1 AS id");
      String file = Files.writeString(directory.resolve("ids.csv"), "id\n2\n").toString();
      Path configuration = directory.resolve("loglake.properties");
      String settings = Files.readString(cluster.getDirectory().resolve("loglake.properties"));
      String[] importCommand = {"import", "--config=" + configuration, "--table=imported", file};
      for (String setting :
          List.of(
              "s3.bucket=logs",
              "s3.bucket=",
              "s3.endpoint=http://127.0.0.1:" + emptyStore.getAddress().getPort(),
              "s3.endpoint=http://127.0.0.1:" + mirror.getAddress().getPort())) {
        Files.writeString(configuration, settings + "\n" + setting);
        assertRefusesStore(importCommand);
      }
      Files.writeString(configuration, settings + "\ns3.bucket=logs");
      for (String role : List.of("writer", "query", "catalog")) {
        assertRefusesStore(
            "server",
            "--role=" + role,
            "--config=" + configuration,
            "--set=node.id=other-" + role,
            "--set=node.data_dir=" + directory.resolve(role),
            "--set=rpc.port=" + ports.getBasePort(),
            "--set=http.port=" + (ports.getBasePort() + 1),
            "--set=sql.port=" + (ports.getBasePort() + 2));
      }

      Files.writeString(
          configuration, settings + "\ns3.endpoint=http://localhost:" + PORTS.getBasePort());
      Programs.runLogLake(importCommand).requireSuccess();
      assertThat(cluster.queryRows("SELECT sum(id) FROM imported")).containsExactly("3");

      assertDefersConfirmationOfAFullStore(settings, bucket);

      cluster.getLocalCluster().stop();
      assertThatThrownBy(
              () ->
                  cluster
                      .getLocalCluster()
                      .start(ClusterOptions.DEFAULTS.withSetting("s3.bucket", "logs")))
          .hasMessageContaining("nor a copy of it");
    } finally {
      emptyStore.stop(0);
      mirror.stop(0);
    }
  }

  /**
   * The endpoint is first full, then a mirror, then a bucket that replicates to {@code bucket}
   * within each request, and then one whose replication has stopped.
   */
  private static void assertDefersConfirmationOfAFullStore(String settings, S3ObjectStore bucket)
      throws IOException {
    var writeHandler = new AtomicReference<ToIntFunction<String>>(_ -> 507);
    HttpServer endpoint =
        startListingServer(
            () -> Futures.await(bucket.listObjects("catalog-claims/")),
            path -> writeHandler.get().applyAsInt(path));
    var properties = new Properties();
    properties.load(
        new StringReader(
            settings + "\ns3.endpoint=http://127.0.0.1:" + endpoint.getAddress().getPort()));
    try (var connection = ClusterConnection.open(new Settings(Maps.fromProperties(properties)))) {
      Runnable write =
          () -> Futures.await(connection.getObjectStore().writeObject("deferred", new byte[1]));
      assertThatThrownBy(write::run).hasFieldOrPropertyWithValue("errorCode", ErrorCode.DISK_FULL);

      writeHandler.set(_ -> 200);
      assertThatThrownBy(write::run).hasMessageContaining("is not that of the catalog member");

      writeHandler.set(
          path -> {
            Futures.await(bucket.writeObject(path.substring("/checked/".length()), new byte[1]));
            return 200;
          });
      write.run();
      assertThat(Futures.await(bucket.listObjects("deferred"))).hasSize(1);

      writeHandler.set(_ -> 200);
      assertThatThrownBy(
              () -> Futures.await(connection.getObjectStore().writeObject("lagging", new byte[1])))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.UNAVAILABLE)
          .hasMessageContaining("path=lagging");
    } finally {
      endpoint.stop(0);
    }
  }

  /** Starts an S3 server that lists {@code objects} for every prefix, and discards writes. */
  private static HttpServer startListingServer(Supplier<List<ObjectInfo>> objects)
      throws IOException {
    return startListingServer(objects, _ -> 200);
  }

  /** {@code writeHandler} maps the URL path of a PUT request to its HTTP status. */
  private static HttpServer startListingServer(
      Supplier<List<ObjectInfo>> objects, ToIntFunction<String> writeHandler) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            if (!exchange.getRequestMethod().equals("GET")) {
              exchange.getResponseHeaders().add("ETag", "\"discarded\"");
              exchange.sendResponseHeaders(
                  exchange.getRequestMethod().equals("PUT")
                      ? writeHandler.applyAsInt(exchange.getRequestURI().getPath())
                      : 200,
                  -1);
              return;
            }
            byte[] listing =
                objects.get().stream()
                    .map(
                        object ->
                            "<Contents><Key>%s</Key><Size>1</Size></Contents>"
                                .formatted(object.path()))
                    .collect(
                        Collectors.joining(
                            "",
                            "<ListBucketResult><IsTruncated>false</IsTruncated>",
                            "</ListBucketResult>"))
                    .getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, listing.length);
            exchange.getResponseBody().write(listing);
          }
        });
    server.start();
    return server;
  }

  private static void assertRefusesStore(String... arguments) {
    Programs.Outcome outcome = Programs.runLogLake(arguments);
    assertThat(outcome.output() + outcome.errorOutput())
        .contains("is not that of the catalog member");
    assertThat(outcome.exitCode()).isNotZero();
  }

  private static ClusterOptions createOptions() {
    ClusterOptions options = TestCluster.SMALL.withNodeCount(Role.BLOB, 0);
    for (Map.Entry<String, String> setting : SETTINGS.entrySet()) {
      options = options.withSetting(setting.getKey(), setting.getValue());
    }
    return options;
  }
}
