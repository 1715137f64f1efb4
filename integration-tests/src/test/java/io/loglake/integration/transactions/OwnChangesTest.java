package io.loglake.integration.transactions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.loglake.core.Futures;
import io.loglake.ingest.SourceTopics;
import io.loglake.integration.TestCluster;
import io.loglake.integration.postgres.StatementResult;
import io.loglake.server.ClusterConnection;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A transaction's row changes beside pinned snapshots, rejected records and ingest. */
final class OwnChangesTest {
  private final TestCluster cluster = TestCluster.getShared();
  private final Connection connection = cluster.connect();

  OwnChangesTest() throws SQLException {}

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  @Test
  void restoresATableFromAPinnedSnapshotAtomically() throws SQLException {
    long snapshotId = createNumbers("undone");
    cluster.execute("DELETE FROM undone WHERE id <= 2");

    executeUpdate("BEGIN; TRUNCATE undone; SET LOCAL snapshot_id = " + snapshotId);
    assertThat(executeUpdate("INSERT INTO undone SELECT * FROM undone WHERE id <= 2")).isEqualTo(2);
    assertThat(executeUpdate("INSERT INTO undone SELECT * FROM undone WHERE id > 1")).isEqualTo(3);
    executeUpdate("COMMIT");

    assertThat(listIds("undone")).containsExactly("1", "2", "2", "3", "4");
  }

  @Test
  void countsARowOnceInDeletionsAtAPinnedSnapshot() throws SQLException {
    executeUpdate("BEGIN; SET LOCAL snapshot_id = " + createNumbers("pinned"));
    assertThat(executeUpdate("DELETE FROM pinned WHERE id <= 2")).isEqualTo(2);
    assertThat(executeUpdate("DELETE FROM pinned WHERE id <= 3")).isEqualTo(1);
    executeUpdate("COMMIT");

    assertThat(listIds("pinned")).containsExactly("4");
  }

  @Test
  void refusesASecondDeletionOfARowAtAPinnedSnapshot() throws SQLException {
    executeUpdate(
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL snapshot_id = "
            + createNumbers("contended"));
    assertThat(executeUpdate("DELETE FROM contended WHERE id = 1")).isEqualTo(1);
    cluster.execute("DELETE FROM contended WHERE id = 1");

    assertThat(StatementResult.executeStatement(connection, "COMMIT").sqlState())
        .isEqualTo("40001");
  }

  @ParameterizedTest
  @CsvSource({"session_user, logged_at", "login_name, current_timestamp"})
  void deletesByColumnsThatAreNamedLikeFunctions(String keyName, String timeName)
      throws SQLException {
    String table = "logins_" + keyName;
    cluster.execute(
        """
        CREATE TABLE %1$s (id INTEGER, "%2$s" TEXT, "%3$s" TIMESTAMPTZ(3)) WITH (source = 'none', bucket_by = '%2$s', time_column = '%3$s');
        INSERT INTO %1$s VALUES (1, 'ann', '2027-01-01'), (2, NULL, NULL), (3, 'bob', NULL), (4, NULL, '2027-01-01')"""
            .formatted(table, keyName, timeName));

    executeUpdate("BEGIN");
    assertThat(executeUpdate("DELETE FROM %s WHERE id <= 2".formatted(table))).isEqualTo(2);
    assertThat(executeUpdate("DELETE FROM %s WHERE id <= 3".formatted(table))).isEqualTo(1);
    executeUpdate("COMMIT");

    assertThat(listIds(table)).containsExactly("4");
  }

  @Test
  void bringsNoTruncatedRejectedRecordBack() throws SQLException {
    cluster.execute("CREATE TABLE noisy (id BIGINT) WITH (kafka_partitions = '1')");
    cluster.produce("noisy", List.of("first", "second", "third", "{\"id\": 1}"));
    cluster.waitForRowCount("noisy", 1);
    String selection = " FROM system.rejected_records WHERE table_name = 'noisy'";

    executeUpdate("BEGIN; TRUNCATE noisy");
    int deletedCount = executeUpdate("DELETE" + selection + " AND source_offset = 1");
    executeUpdate("COMMIT");

    assertThat(cluster.queryRows("SELECT count(*)" + selection)).containsExactly("0");
    assertThat(deletedCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "inbox_a, SERIALIZABLE, TRUNCATE",
    "inbox_b, REPEATABLE READ, TRUNCATE",
    "inbox_c, SERIALIZABLE, DROP TABLE"
  })
  void keepsRecordsThatAreIngestedAfterACopy(String table, String level, String removal)
      throws SQLException {
    cluster.execute("CREATE TABLE %s (id BIGINT) WITH (kafka_partitions = '1')".formatted(table));
    cluster.produce(table, List.of("{\"id\": 1}"));
    cluster.waitForRowCount(table, 1);
    String move =
        "BEGIN ISOLATION LEVEL %1$s; CREATE TABLE %2$s_copy AS TABLE %2$s; %3$s %2$s"
            .formatted(level, table, removal);
    executeUpdate(move);
    cluster.produce(table, List.of("{\"id\": 2}"));
    cluster.waitForRowCount(table, 2);

    assertThat(StatementResult.executeStatement(connection, "COMMIT").sqlState())
        .isEqualTo("40001");
    executeUpdate(move + "; COMMIT");
    assertThat(listIds(table + "_copy")).containsExactly("1", "2");
  }

  @ParameterizedTest
  @CsvSource({"rejects_a, SERIALIZABLE", "rejects_b, REPEATABLE READ"})
  void keepsRejectedRecordsThatArriveAfterACopyThatFollowsTheTruncation(String table, String level)
      throws SQLException {
    cluster.execute("CREATE TABLE %s (id BIGINT) WITH (kafka_partitions = '1')".formatted(table));
    cluster.execute("CREATE TABLE %s_copy (id BIGINT) WITH (source = 'none')".formatted(table));
    cluster.produce(table, List.of("first", "{\"id\": 1}"));
    cluster.waitForRowCount(table, 1);
    String move =
        "BEGIN ISOLATION LEVEL %1$s; TRUNCATE %2$s; INSERT INTO %2$s_copy SELECT source_offset FROM system.rejected_records WHERE table_name = '%2$s'"
            .formatted(level, table);
    executeUpdate(move);
    cluster.produce(table, List.of("second", "{\"id\": 2}"));
    cluster.waitForRowCount(table, 2);

    assertThat(StatementResult.executeStatement(connection, "COMMIT").sqlState())
        .isEqualTo("40001");
    assertThat(
            cluster.queryRows(
                "SELECT source_offset FROM system.rejected_records WHERE table_name = '%s' ORDER BY 1"
                    .formatted(table)))
        .containsExactly("0", "2");
  }

  @Test
  void hidesOnlyTheDeletedOneOfTwoRowsWithTheSameOffset() throws Exception {
    long timestampMillis = System.currentTimeMillis();
    try (ClusterConnection tool = cluster.connectAsTool();
        Admin admin =
            Admin.create(
                new SourceTopics(tool.getSettings(), tool.getCatalog()).createClientProperties())) {
      createTopic(admin);
      cluster.execute(
          "CREATE TABLE visits (id BIGINT, visited_at TIMESTAMPTZ) WITH (bucket_by = 'id', time_column = 'visited_at')");
      produceVisit(1, timestampMillis);
      cluster.waitForRowCount("visits", 1);
      admin.deleteTopics(List.of("visits")).all().get();
      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(() -> createTopic(admin));
    }
    produceVisit(2, timestampMillis);
    await()
        .atMost(TestCluster.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              cluster.execute("ALTER TABLE visits RESUME INGEST");
              assertThat(listIds("visits")).containsExactly("1", "2");
            });
    assertThat(
            cluster.queryRows(
                "SELECT DISTINCT _source_partition, _source_offset, _arrival_time FROM visits"))
        .hasSize(1);

    executeUpdate("BEGIN; DELETE FROM visits WHERE id = 1");

    assertThat(StatementResult.executeStatement(connection, "SELECT id FROM visits").rows())
        .containsExactly(List.of("2"));
  }

  private static void createTopic(Admin admin) throws InterruptedException, ExecutionException {
    admin
        .createTopics(
            List.of(
                new NewTopic("visits", 1, (short) 1)
                    .configs(Map.of("message.timestamp.type", "CreateTime"))))
        .all()
        .get();
  }

  private void produceVisit(int id, long timestampMillis) {
    try (KafkaProducer<String, String> producer = cluster.createProducer()) {
      Futures.await(
          producer.send(
              new ProducerRecord<>("visits", 0, timestampMillis, null, "{\"id\": " + id + "}")));
    }
  }

  /** Returns the id of a snapshot in which the table has the ids 1 to 4. */
  private long createNumbers(String table) throws SQLException {
    cluster.execute(
        "CREATE TABLE %s AS SELECT id FROM generate_series(1, 4) AS id".formatted(table));
    return Long.parseLong(cluster.queryRows("SELECT current_snapshot_id()").getFirst());
  }

  private List<String> listIds(String table) throws SQLException {
    return cluster.queryRows("SELECT id FROM %s ORDER BY id".formatted(table));
  }

  private int executeUpdate(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.executeUpdate(sql);
    }
  }
}
