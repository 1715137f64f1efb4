package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.loglake.core.Futures;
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
