package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.loglake.core.Futures;
import io.loglake.ingest.SourceTopics;
import io.loglake.server.ClusterConnection;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code loglake import} and {@code RESUME INGEST} on a running cluster. */
class IngestCommandsTest {
  private final TestCluster cluster = TestCluster.getShared();

  @Test
  void importsFilesAndReportsRejectedLines(@TempDir Path directory)
      throws IOException, SQLException {
    cluster.execute(
        "CREATE TABLE imported (id BIGINT NOT NULL, at TIMESTAMP(3), note VARCHAR) WITH (kafka_partitions = '2')");
    Path csv =
        Files.writeString(
            directory.resolve("export.csv"),
            "\uFEFFWeekly export\r\n\r\nID;At;Note\r\n1;2027-01-02 03:04:05;\"a;b\"\r\nx;;\r\n");
    Path json = directory.resolve("events.jsonl.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(json))) {
      output.write("{\"id\":2,\"note\":\"é\"}\n\n{\"id\":3\n".getBytes(StandardCharsets.UTF_8));
    }

    Programs.Outcome outcome = runImport("imported", csv, json);

    assertThat(outcome.exitCode()).isEqualTo(3);
    assertThat(outcome.output()).startsWith("Saved 2 records, rejected 2");
    assertThat(outcome.errorOutput())
        .contains(
            "export.csv: line 5 is rejected: Column id",
            "events.jsonl.gz: line 3 is rejected: Invalid JSON");
    assertThat(cluster.queryRows("SELECT * FROM imported ORDER BY id"))
        .containsExactly("1|2027-01-02 03:04:05|a;b", "2|null|é");
    assertThat(
            cluster.queryRows(
                "SELECT count(*) FROM system.rejected_records WHERE table_name = 'imported'"))
        .containsExactly("2");
  }

  @Test
  void resumesAnImportThatWasKilled(@TempDir Path directory) throws Exception {
    cluster.execute("CREATE TABLE killed_import (id BIGINT) WITH (kafka_partitions = '2')");
    Path file =
        Files.write(
            directory.resolve("ids.jsonl"),
            IntStream.range(0, 1_000_000).mapToObj(id -> "{\"id\":" + id + "}").toList());
    Process process =
        new ProcessBuilder(
                Programs.createLogLakeCommand(
                    "import",
                    "--dir",
                    cluster.getDirectory().toString(),
                    "--table",
                    "killed_import",
                    file.toString()))
            .start();
    try (ClusterConnection connection = cluster.connectAsTool();
        SourceTopics topics = new SourceTopics(connection.getSettings(), connection.getCatalog())) {
      TopicPartition partition = new TopicPartition("killed_import", 0);
      await("sent records")
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  Futures.await(
                              topics
                                  .getAdmin()
                                  .listOffsets(Map.of(partition, OffsetSpec.latest()))
                                  .partitionResult(partition))
                          .offset()
                      > 0);
    } finally {
      process.destroyForcibly().waitFor();
    }

    runImport("killed_import", file).requireSuccess();

    assertThat(cluster.queryRows("SELECT count(*), count(DISTINCT id) FROM killed_import"))
        .containsExactly("1000000|1000000");
    assertThat(runImport("killed_import", file).requireSuccess())
        .startsWith("Saved 0 records, rejected 0; 1000000 were already loaded");
  }

  @Test
  void importsTheOutputOfTheSqlCommand(@TempDir Path directory) throws Exception {
    cluster.execute(
        "CREATE TABLE exported (id BIGINT, at TIMESTAMPTZ, ok BOOLEAN, amount DECIMAL(9, 3), note VARCHAR, tags MAP<VARCHAR, VARCHAR>) WITH (kafka_partitions = '1')");
    cluster.produce(
        "exported",
        List.of(
            """
        {"id":9007199254740993,"at":1700000000123,"ok":true,"amount":1.25,"note":"a,\\"b\\n","tags":{"k":null}}""",
            "{\"note\":\"\"}"));
    cluster.waitForRowCount("exported", 2);
    List<String> rows = cluster.queryRows("SELECT * FROM exported");
    for (String format : List.of("json", "csv")) {
      Files.writeString(
          directory.resolve(format),
          Programs.runLogLake(
                  "sql",
                  "--url",
                  cluster.getSqlUrl(),
                  "--format",
                  format,
                  "-c",
                  "SELECT * FROM exported")
              .requireSuccess());
    }

    runImport("exported", directory.resolve("json"), directory.resolve("csv")).requireSuccess();

    assertThat(cluster.queryRows("SELECT * FROM exported"))
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(rows, rows, rows).flatMap(List::stream).toList());
  }

  @Test
  void importsNothingIfALaterFileIsUnreadable(@TempDir Path directory)
      throws IOException, SQLException {
    cluster.execute("CREATE TABLE not_imported (id BIGINT) WITH (kafka_partitions = '1')");

    Programs.Outcome outcome =
        runImport(
            "not_imported",
            Files.writeString(directory.resolve("good.csv"), "id\n1\n"),
            Files.writeString(directory.resolve("bad.csv"), "id\n2\n3,4\n"));

    assertThat(outcome.exitCode()).isOne();
    assertThat(outcome.errorOutput()).contains("bad.csv: line 3 has 2 cells").hasLineCount(1);
    assertThat(
            cluster.queryRows(
                "SELECT end_offset FROM system.ingest_partitions WHERE table_name = 'not_imported'"))
        .containsExactly("0");
  }

  @Test
  void showsADeletedTopicAndResumesOnANewOne() throws SQLException {
    cluster.execute("CREATE TABLE resumed (id BIGINT) WITH (kafka_partitions = '1')");
    cluster.produce("resumed", List.of("{\"id\":1}"));
    cluster.waitForRowCount("resumed", 1);
    try (ClusterConnection connection = cluster.connectAsTool();
        SourceTopics topics = new SourceTopics(connection.getSettings(), connection.getCatalog())) {
      Futures.await(topics.getAdmin().deleteTopics(List.of("resumed")).all());
    }
    await("a stopped partition")
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                cluster
                    .queryRows(
                        "SELECT state, error FROM system.ingest_partitions WHERE table_name = 'resumed'")
                    .getFirst()
                    .startsWith("stopped|Topic resumed was deleted"));

    cluster.execute("ALTER TABLE resumed RESUME INGEST");

    cluster.produce("resumed", List.of("{\"id\":2}"));
    cluster.waitForRowCount("resumed", 2);
  }

  private Programs.Outcome runImport(String table, Path... files) {
    return Programs.runLogLake(
        Stream.concat(
                Stream.of("import", "--dir", cluster.getDirectory().toString(), "--table", table),
                Arrays.stream(files).map(Path::toString))
            .toArray(String[]::new));
  }
}
