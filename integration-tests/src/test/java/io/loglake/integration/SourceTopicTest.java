package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.loglake.core.Futures;
import io.loglake.testing.ExpectedFailure;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What table statements do with topics, and what they refuse. */
class SourceTopicTest {
  private static TestCluster cluster;
  private static Admin kafka;

  @BeforeAll
  static void connect() {
    cluster = TestCluster.getShared();
    kafka = Admin.create(Map.of("bootstrap.servers", cluster.getStatus().kafka()));
  }

  @AfterAll
  static void disconnect() {
    kafka.close();
  }

  @Test
  void createsTheTopicItselfWhenAProducerStartsFirst() throws SQLException {
    try (var producer = cluster.createProducer(Map.of("max.block.ms", 1500))) {
      assertThatThrownBy(() -> producer.send(new ProducerRecord<>("early", "{\"id\":0}")).get())
          .hasMessageContaining("early");
    }
    cluster.execute("CREATE TABLE early (id BIGINT) WITH (kafka_partitions = '2')");

    assertThat(countPartitions("early")).isEqualTo(2);
  }

  @Test
  void givesATableWithoutOptionsNoTopic() throws SQLException {
    createTopic("plain", Map.of());
    cluster.execute("CREATE TABLE plain (id BIGINT); CREATE TABLE plain_other (id BIGINT)");
    cluster.execute("CREATE TABLE plain_reader (id BIGINT) WITH (kafka_topic = 'plain')");
    cluster.execute("INSERT INTO plain VALUES (1)");
    cluster.produce("plain", List.of("{\"id\":2}"));
    cluster.waitForRowCount("plain_reader", 1);

    assertThat(Futures.await(kafka.listTopics().names())).doesNotContain("plain_other");
    assertThat(cluster.queryRows("SELECT * FROM system.source_offsets WHERE table_name = 'plain'"))
        .isEmpty();
    assertThat(cluster.queryRows("TABLE plain")).containsExactly("1");
  }

  @Test
  void doesNotExpireByTheProducersClock() throws SQLException {
    createTopic("skewed", Map.of());
    cluster.execute("CREATE TABLE skewed (id BIGINT) WITH (retention = '3d')");
    try (var producer = cluster.createProducer()) {
      Futures.await(producer.send(new ProducerRecord<>("skewed", 0, 1000L, null, "malformed")));
      Futures.await(producer.send(new ProducerRecord<>("skewed", 0, 1000L, null, "{\"id\":1}")));
    }

    cluster.waitForRowCount("skewed", 1);
    assertThat(
            cluster.queryRows(
                "SELECT id FROM skewed WHERE _arrival_time > now() - INTERVAL '1' DAY"))
        .containsExactly("1");
  }

  @Test
  void keepsDroppedRowsDroppedAndKeepsLaterRecords() throws SQLException {
    String create = "CREATE TABLE recreated (id BIGINT) WITH (kafka_partitions = '2')";
    cluster.execute(create);
    cluster.produce("recreated", List.of("{\"id\":1}", "{\"id\":2}"));
    cluster.waitForRowCount("recreated", 2);
    cluster.produce("recreated", List.of("{\"id\":3}"));
    cluster.execute("DROP TABLE recreated");
    cluster.produce("recreated", List.of("{\"id\":4}"));
    cluster.execute(create);
    cluster.produce("recreated", List.of("{\"id\":5}"));

    cluster.waitForRowCount("recreated", 2);
    assertThat(cluster.queryRows("SELECT id FROM recreated ORDER BY id")).containsExactly("4", "5");
  }

  @Test
  void keepsDroppedRowsDroppedIfOneTransactionRenamesAndDrops() throws SQLException {
    cluster.execute("CREATE TABLE first_name (id BIGINT) WITH (kafka_partitions = '1')");
    cluster.produce("first_name", List.of("{\"id\":1}"));
    cluster.execute("ALTER TABLE first_name RENAME TO last_name; DROP TABLE last_name");
    cluster.produce("first_name", List.of("{\"id\":2}"));

    cluster.execute("CREATE TABLE last_name (id BIGINT) WITH (kafka_topic = 'first_name')");

    assertFinalIds("last_name", "2");
    cluster.execute("CREATE TABLE other_name (id BIGINT) WITH (kafka_topic = 'first_name')");
    cluster.execute(
        "DROP TABLE last_name; ALTER TABLE other_name RENAME TO last_name; DROP TABLE last_name");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheStartOfANewTableThatTakesANameOfADroppedTable(boolean dropsFirst)
      throws SQLException {
    String name = "swapped_" + dropsFirst;
    cluster.execute("CREATE TABLE " + name + " (id BIGINT) WITH (kafka_partitions = '1')");
    cluster.produce(name, List.of("{\"id\":1}"));
    String swap =
        "CREATE TABLE %1$s_new (id BIGINT) WITH (kafka_topic = '%1$s');"
            + "ALTER TABLE %1$s RENAME TO %1$s_old;"
            + (dropsFirst
                ? "DROP TABLE %1$s_old; ALTER TABLE %1$s_new RENAME TO %1$s_old"
                : "ALTER TABLE %1$s_new RENAME TO %1$s; DROP TABLE %1$s_old");

    cluster.execute(swap.formatted(name));

    cluster.produce(name, List.of("{\"id\":2}"));
    assertFinalIds(dropsFirst ? name + "_old" : name, "1", "2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readsAllRecordsUnderTheOldNameOfATableWithADrop(boolean hasDropFailed) throws SQLException {
    String name = "rebuilt_" + hasDropFailed;
    cluster.execute("CREATE TABLE " + name + " (id BIGINT) WITH (kafka_partitions = '1')");
    cluster.produce(name, List.of("{\"id\":1}"));
    if (hasDropFailed) {
      assertRefused(
          "DROP TABLE %s; CREATE TABLE no_topic (id BIGINT) WITH (kafka_start = '0:1')"
              .formatted(name),
          "does not exist");
    }

    cluster.execute(
        "ALTER TABLE %1$s RENAME TO %1$s_old; CREATE TABLE %1$s (id BIGINT) WITH (kafka_topic = '%1$s'); DROP TABLE %1$s_old"
            .formatted(name));

    cluster.produce(name, List.of("{\"id\":2}"));
    assertFinalIds(name, "1", "2");
  }

  @Test
  void refusesTheRecordsOfATableThatItsTransactionRenamedAndDropped() throws SQLException {
    cluster.execute("CREATE TABLE revived (id BIGINT) WITH (kafka_partitions = '1')");
    cluster.produce("revived", List.of("{\"id\":1}"));

    assertRefused(
        "ALTER TABLE revived RENAME TO revived_old; DROP TABLE revived_old;"
            + " CREATE TABLE revived (id BIGINT) WITH (kafka_topic = 'revived')",
        "may belong to a dropped table");
  }

  @Test
  @ExpectedFailure(value = "OP6", message = "not to contain")
  void leavesNoTopicOfAFailedTransaction() {
    assertRefused(
        "CREATE TABLE abandoned (id BIGINT) WITH (kafka_partitions = '1');"
            + " CREATE TABLE no_topic (id BIGINT) WITH (kafka_start = '0:1')",
        "does not exist");

    assertThat(Futures.await(kafka.listTopics().names())).doesNotContain("abandoned");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void startsAtTheEndThatTheStatementSawBeforeItsCommit(boolean hasTopic) throws SQLException {
    String name = "uncommitted_" + hasTopic;
    if (hasTopic) {
      createTopic(name, Map.of());
      cluster.produce(name, List.of("{\"id\":1}"));
    }
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("CREATE TABLE " + name + " (id BIGINT) WITH (kafka_start = 'latest')");
      if (!hasTopic) {
        createTopic(name, Map.of());
      }
      cluster.produce(name, List.of("{\"id\":2}"));
      connection.commit();
    }
    cluster.produce(name, List.of("{\"id\":3}"));

    assertFinalIds(name, "2", "3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesTheCommitIfRecordsAfterTheStatementWereDeleted(boolean hasTopic) throws SQLException {
    String name = "overtaken_" + hasTopic;
    if (hasTopic) {
      createTopic(name, Map.of());
    }
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("CREATE TABLE " + name + " (id BIGINT) WITH (kafka_start = 'latest')");
      if (!hasTopic) {
        createTopic(name, Map.of());
      }
      cluster.produce(name, List.of("{\"id\":1}"));
      deleteRecords(name, 1);

      assertThatThrownBy(connection::commit).hasMessageContaining("offset=0, earliestOffset=1");
    }
  }

  @Test
  void startsAfterATableThatItsTransactionRenamedAndDroppedOnATrimmedTopic() throws SQLException {
    cluster.execute("CREATE TABLE moved (id BIGINT) WITH (kafka_partitions = '1')");
    cluster.produce("moved", List.of("{\"id\":1}", "{\"id\":2}"));
    cluster.waitForRowCount("moved", 2);
    deleteRecords("moved", 1);

    cluster.execute(
        "ALTER TABLE moved RENAME TO successor; DROP TABLE successor;"
            + " CREATE TABLE successor (id BIGINT) WITH (kafka_topic = 'moved')");
    cluster.produce("moved", List.of("{\"id\":3}"));

    assertFinalIds("successor", "3");
  }

  @Test
  void replacesATableThatAnEarlierSwapRenamed() throws SQLException {
    cluster.execute("CREATE TABLE reused (id BIGINT) WITH (kafka_partitions = '1')");
    cluster.execute("CREATE TABLE reused_new (id BIGINT) WITH (kafka_topic = 'reused')");
    cluster.produce("reused", List.of("{\"id\":1}"));
    cluster.waitForRowCount("reused_new", 1);
    cluster.execute("ALTER TABLE reused RENAME TO reused_old");
    cluster.execute("ALTER TABLE reused_new RENAME TO reused");
    cluster.execute("DROP TABLE reused_old");

    cluster.execute(
        "DROP TABLE reused; CREATE TABLE reused (id BIGINT) WITH (kafka_topic = 'reused')");
    cluster.produce("reused", List.of("{\"id\":2}"));

    assertFinalIds("reused", "2");
  }

  @Test
  void refusesASecondTableOnATrimmedTopic() throws SQLException {
    cluster.execute("CREATE TABLE first_reader (id BIGINT) WITH (kafka_partitions = '1')");
    cluster.produce("first_reader", List.of("{\"id\":1}", "{\"id\":2}", "{\"id\":3}"));
    cluster.waitForRowCount("first_reader", 3);
    deleteRecords("first_reader", 2);
    String create = "CREATE TABLE second_reader (id BIGINT) WITH (kafka_topic = 'first_reader'";

    assertRefused(create + ")", "2 offsets were already deleted");
    cluster.execute(create + ", kafka_start = 'earliest')");
    cluster.waitForRowCount("second_reader", 1);
  }

  @Test
  void refusesACompactedTopicByDefault() throws SQLException {
    createTopic("compacted", Map.of("cleanup.policy", "compact,delete"));

    assertRefused("CREATE TABLE compacted (id BIGINT) WITH (source = 'kafka')", "cleanup.policy");
    cluster.execute("CREATE TABLE compacted (id BIGINT) WITH (kafka_allow_compacted = 'true')");
  }

  @Test
  void leavesNoTableWhenItsTopicCannotBeCreated() {
    createTopic("colliding.name", Map.of());

    assertRefused("CREATE TABLE colliding_name (id BIGINT) WITH (source = 'kafka')", "collides");
    assertRefused("SELECT * FROM colliding_name", "colliding_name");
  }

  @Test
  void addsPartitionsAndRefusesToRemoveThem() throws SQLException {
    cluster.execute("CREATE TABLE resized (id BIGINT) WITH (kafka_partitions = '1')");
    cluster.execute("ALTER TABLE resized SET (kafka_partitions = '3')");

    assertThat(countPartitions("resized")).isEqualTo(3);
    assertRefused("ALTER TABLE resized SET (kafka_partitions = '2')", "has 3 partitions");
  }

  @Test
  void countsRecordsBehindAnOpenTransactionAsLag() throws SQLException {
    cluster.execute("CREATE TABLE held (id BIGINT) WITH (kafka_partitions = '1')");
    try (var producer = cluster.createProducer(Map.of("transactional.id", "held"))) {
      producer.initTransactions();
      producer.beginTransaction();
      Futures.await(producer.send(new ProducerRecord<>("held", "{\"id\":1}")));
      cluster.produce("held", List.of("{\"id\":2}"));

      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(
                          cluster.queryRows(
                              "SELECT lag_records, state, error FROM system.ingest_partitions WHERE table_name = 'held'"))
                      .containsExactly(
                          "2|waiting|An open transaction holds back the records from offset 0"));
      producer.commitTransaction();
    }
    cluster.waitForRowCount("held", 2);
  }

  @Test
  void refusesToChangeTheTopic() throws SQLException {
    cluster.execute("CREATE TABLE fixed_topic (id BIGINT) WITH (kafka_partitions = '1')");

    assertRefused("ALTER TABLE fixed_topic SET (kafka_topic = 'other')", "cannot change");
  }

  @Test
  void refusesAnAmbiguousRetentionUnit() throws SQLException {
    assertRefused("CREATE TABLE monthly (id BIGINT) WITH (retention = '13m')", "ambiguous");
    cluster.execute(
        "CREATE TABLE monthly (id BIGINT) WITH (retention = '13 months', kafka_partitions = '1')");
    assertRefused("ALTER TABLE monthly SET (retention = '13M')", "ambiguous");
  }

  @Test
  void sendsANoticeWhenTheUsersTopicDoesNotStartAtOffsetZero() throws SQLException {
    createTopic("shortened", Map.of());
    cluster.produce("shortened", List.of("{\"id\":1}", "{\"id\":2}", "{\"id\":3}"));
    deleteRecords("shortened", 2);
    String create = "CREATE TABLE shortened_%s (id BIGINT) WITH (kafka_topic = 'shortened')";
    String expected = "cannot start at offset 0: 2 offsets";

    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(create.formatted("jdbc"));
      assertThat(statement.getWarnings().getMessage()).contains(expected);
    }
    assertThat(
            Programs.runLogLake("sql", "--url", cluster.getSqlUrl(), "-c", create.formatted("cli"))
                .toString())
        .contains(expected);
    assertThat(
            Programs.run(
                    List.of(
                        "curl",
                        "-s",
                        "-u",
                        "admin:" + cluster.getAdminPassword(),
                        "-H",
                        "Content-Type: application/json",
                        "-d",
                        "@-",
                        URI.create(cluster.getStatus().httpUrls().getFirst())
                            .resolve("/v1/query")
                            .toString()),
                    "{\"sql\": \"" + create.formatted("http") + "\"}")
                .requireSuccess())
        .contains(expected);
    cluster.waitForRowCount("shortened_jdbc", 1);
  }

  @Test
  void startsAtAnOffsetATimeOrTheEnd() throws SQLException {
    createTopic("history", Map.of("retention.ms", "-1"));
    try (var producer = cluster.createProducer()) {
      for (long id = 0; id < 4; id++) {
        Futures.await(
            producer.send(
                new ProducerRecord<>("history", 0, id * 1000, null, "{\"id\":" + id + "}")));
      }
    }
    String create =
        "CREATE TABLE from_%d (id BIGINT) WITH (kafka_topic = 'history', kafka_start = '%s')";
    assertRefused(create.formatted(0, "0:5"), "endOffset=4");
    assertRefused(create.formatted(0, "1:0"), "partitionCount=1");
    assertRefused(create.formatted(0, "yesterday"), "offsets by partition");
    Map<Integer, String> startsByFirstId =
        Map.of(1, "0:1", 2, "1970-01-01T00:00:01.5Z", 4, "latest");
    for (var start : startsByFirstId.entrySet()) {
      cluster.execute(create.formatted(start.getKey(), start.getValue()));
    }
    cluster.produce("history", List.of("{\"id\":4}"));
    for (int firstId : startsByFirstId.keySet()) {
      cluster.waitForRowCount("from_" + firstId, 5 - firstId);
      assertThat(cluster.queryRows("SELECT min(id) FROM from_" + firstId))
          .containsExactly(Integer.toString(firstId));
    }
  }

  /** Waits for the last of {@code expectedIds}. */
  private static void assertFinalIds(String table, String... expectedIds) throws SQLException {
    String sql = "SELECT id FROM " + table + " ORDER BY id";
    await()
        .atMost(TestCluster.TIMEOUT)
        .until(() -> cluster.queryRows(sql).contains(expectedIds[expectedIds.length - 1]));
    assertThat(cluster.queryRows(sql)).containsExactly(expectedIds);
  }

  private static void assertRefused(String sql, String expectedMessage) {
    assertThatThrownBy(() -> cluster.execute(sql)).hasMessageContaining(expectedMessage);
  }

  private static void createTopic(String name, Map<String, String> options) {
    Futures.await(
        kafka.createTopics(List.of(new NewTopic(name, 1, (short) 1).configs(options))).all());
    assertThat(countPartitions(name)).isEqualTo(1);
  }

  private static void deleteRecords(String topic, long endOffset) {
    Futures.await(
        kafka
            .deleteRecords(
                Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(endOffset)))
            .all());
  }

  private static int countPartitions(String topic) {
    try (var producer = cluster.createProducer()) {
      return producer.partitionsFor(topic).size();
    }
  }
}
