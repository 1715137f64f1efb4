package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.loglake.core.Futures;
import io.loglake.integration.postgres.StatementResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Fills tables with a primary key through Kafka, HTTP and imports, beside statements. */
final class KeyedIngestTest {
  private final TestCluster cluster = TestCluster.getShared();

  @Test
  void appliesChangeEvents() throws SQLException {
    cluster.execute(
        "CREATE TABLE captured (id BIGINT PRIMARY KEY, name TEXT NOT NULL, born DATE) WITH (format = 'debezium-json', kafka_partitions = '1')");
    sendRecords(
        "captured",
        "{'op': 'r', 'after': {'id': 1, 'name': 'a', 'born': 365}}",
        "{'schema': null, 'payload': {'op': 'c', 'after': {'id': 2, 'name': 'b'}}}",
        "{'op': 'c', 'after': {'name': 'no key'}}");
    waitForRows("TABLE captured", "1|a|1971-01-01", "2|b|null");

    sendRecords(
        "captured",
        "{'op': 'u', 'after': {'id': 1, 'name': 'c'}}",
        "{'op': 'd', 'before': {'id': 2}}");
    waitForRows("TABLE captured", "1|c|null");
    sendRecords("captured", new String[] {null});

    waitForRows(
        "SELECT 1 FROM system.source_offsets WHERE table_name = 'captured' AND next_offset >= 6",
        "1");
    assertThat(
            cluster.queryRows(
                "SELECT reason FROM system.rejected_records WHERE table_name = 'captured'"))
        .containsExactly("Column id is in the primary key, but its field is missing or null");
  }

  @Test
  void keepsTheOrderOfHttpRequests() throws SQLException {
    cluster.execute(
        "CREATE TABLE posted (id BIGINT PRIMARY KEY, round INTEGER, padding TEXT) WITH (kafka_partitions = '3')");
    // Each request is large enough to end the turn of a partition.
    for (int round = 1; round <= 6; round++) {
      String record =
          "{\"id\": %%d, \"round\": %d, \"padding\": \"%s\"}\n".formatted(round, "x".repeat(1000));
      Programs.run(
              List.of(
                  "curl",
                  "--silent",
                  "--noproxy",
                  "*",
                  "--fail",
                  "--data-binary",
                  "@-",
                  "-u",
                  "admin:" + cluster.getAdminPassword(),
                  cluster.getStatus().httpUrls().getFirst() + "/v1/tables/posted/records"),
              IntStream.range(0, 600).mapToObj(record::formatted).collect(Collectors.joining()))
          .requireSuccess();
    }

    waitForRows("SELECT round, _source_partition, count(*) FROM posted GROUP BY 1, 2", "6|0|600");
  }

  @Test
  void importsFilesInTheOrderOfTheArguments(@TempDir Path directory)
      throws IOException, SQLException {
    Path full = Files.writeString(directory.resolve("full.csv"), "id,n\n1,5\n2,1\n2,3\n2,2\n,9\n");
    Path delta = Files.writeString(directory.resolve("delta.jsonl"), "{\"id\": 1, \"n\": 4}\n");
    List<String> options =
        List.of(
            "merge_engine = 'deduplicate'", "sequence_column = 'n'", "merge_engine = 'first_row'");
    List<List<String>> expectedRows =
        List.of(List.of("1|4", "2|2"), List.of("1|5", "2|3"), List.of("1|0", "2|1"));
    for (int index = 0; index < options.size(); index++) {
      String table = "keyed_import_" + index;
      cluster.execute(
          "CREATE TABLE %1$s (id BIGINT PRIMARY KEY, n INTEGER) WITH (source = 'none', %2$s); INSERT INTO %1$s VALUES (1, 0)"
              .formatted(table, options.get(index)));

      Programs.Outcome outcome =
          Programs.runLogLake(
              "import",
              "--dir=" + cluster.getDirectory(),
              "--table=" + table,
              full.toString(),
              delta.toString());

      assertThat(outcome.output() + outcome.errorOutput())
          .contains("Column id is in the primary key");
      assertThat(cluster.queryRows("TABLE " + table + " ORDER BY id"))
          .isEqualTo(expectedRows.get(index));
    }
  }

  @Test
  void conflictsOnlyWithRecordsOfItsOwnKeys() throws SQLException {
    cluster.execute(
        "CREATE TABLE contested (id BIGINT PRIMARY KEY, n INTEGER) WITH (kafka_partitions = '1'); INSERT INTO contested VALUES (1, 0), (2, 0)");
    try (Connection replaced = cluster.connect();
        Connection preceded = cluster.connect();
        Connection repeated = cluster.connect();
        Connection unaffected = cluster.connect()) {
      executeSql(replaced, "BEGIN; UPDATE contested SET n = 1 WHERE id = 1");
      executeSql(preceded, "BEGIN; INSERT INTO contested VALUES (3, 1)");
      executeSql(repeated, "BEGIN; INSERT INTO contested VALUES (3, 1)");
      executeSql(
          unaffected,
          "BEGIN; INSERT INTO contested VALUES (2, 1), (4, 1) ON CONFLICT (id) DO UPDATE SET n = 1");
      sendRecords("contested", "{'id': 1, 'n': 2}", "{'id': 3, 'n': 2}");
      waitForRows("TABLE contested", "1|2", "2|0", "3|2");

      assertThat(executeSql(replaced, "COMMIT")).isEqualTo("40001");
      assertThat(executeSql(preceded, "COMMIT")).isEqualTo("40001");
      assertThat(executeSql(repeated, "UPDATE contested SET n = 5 WHERE id = 3"))
          .isEqualTo("40001");
      assertThat(executeSql(unaffected, "COMMIT")).isEmpty();
    }
    assertThat(cluster.queryRows("TABLE contested"))
        .containsExactlyInAnyOrder("1|2", "2|1", "3|2", "4|1");
  }

  private static String executeSql(Connection connection, String sql) {
    return StatementResult.executeStatement(connection, sql).sqlState();
  }

  private void sendRecords(String topic, @Nullable String... records) {
    try (KafkaProducer<String, String> producer = cluster.createProducer()) {
      for (String record : records) {
        String value = record == null ? null : record.replace('\'', '"');
        Futures.await(producer.send(new ProducerRecord<>(topic, value)));
      }
    }
  }

  private void waitForRows(String query, String... expectedRows) {
    await()
        .atMost(TestCluster.TIMEOUT)
        .untilAsserted(
            () -> assertThat(cluster.queryRows(query)).containsExactlyInAnyOrder(expectedRows));
  }
}
