package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.loglake.core.Futures;
import io.loglake.server.ClusterConnection;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.Test;

/** The bytes of deleted rows leave the disks of an idle cluster. */
class ErasureTest {
  private static final String DELETED_VALUE = "deleted@example.com";

  @Test
  void removesDeletedRowsFromBlobAndKafkaDisks() throws SQLException {
    try (TestCluster cluster =
        TestCluster.start(
            TestCluster.SMALL
                .withSetting("catalog.snapshot_retention", "2s")
                .withSetting("kafka.trim_delay", "1s")
                .withSetting("compaction.enabled", "false"))) {
      cluster.execute("CREATE TABLE accounts (email TEXT) WITH (kafka_partitions = '1')");
      cluster.produce(
          "accounts", List.of("{\"email\": \"kept\"}", "{\"email\": \"" + DELETED_VALUE + "\"}"));
      cluster.waitForRowCount("accounts", 2);
      List<String> filePaths = new ArrayList<>(cluster.queryRows("SELECT path FROM system.files"));
      awaitFiles()
          .untilAsserted(
              () ->
                  assertThat(findFilesWithDeletedValue(cluster))
                      .anyMatch(path -> path.toString().contains("kafka")));

      cluster.execute("DELETE FROM accounts WHERE email <> 'kept'");

      filePaths.removeAll(cluster.queryRows("SELECT path FROM system.files"));
      assertThat(filePaths).hasSize(1);
      try (ClusterConnection connection = cluster.connectAsTool()) {
        awaitFiles()
            .untilAsserted(
                () -> {
                  assertThat(Futures.await(connection.getObjectStore().listObjects("tables/")))
                      .noneMatch(object -> filePaths.contains(object.path()));
                  assertThat(findFilesWithDeletedValue(cluster)).isEmpty();
                });
      }
      cluster.produce("accounts", List.of("{\"email\": \"later\"}"));
      cluster.waitForRowCount("accounts", 2);
      assertThat(cluster.queryRows("SELECT email FROM accounts ORDER BY 1"))
          .containsExactly("kept", "later");
      assertThat(cluster.queryRows("SELECT reason FROM system.rejected_records")).isEmpty();
    }
  }

  /** The services delete files while the test reads their directories. */
  private static ConditionFactory awaitFiles() {
    return await()
        .atMost(TestCluster.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofSeconds(1))
        .ignoreExceptionsMatching(
            failure ->
                failure instanceof NoSuchFileException
                    || failure.getCause() instanceof NoSuchFileException);
  }

  private static List<Path> findFilesWithDeletedValue(TestCluster cluster) throws IOException {
    List<Path> found = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(cluster.getDirectory().resolve("data"))) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        if (Files.readString(path, StandardCharsets.ISO_8859_1).contains(DELETED_VALUE)) {
          found.add(path);
        }
      }
    }
    return found;
  }
}
