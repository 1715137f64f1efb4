package io.loglake.writer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.core.Futures;
import io.loglake.ingest.SourceTopics;
import io.loglake.testing.TestCertificates;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.common.errors.AuthorizationException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writers that read a Kafka cluster which requires SASL and TLS and is not in their catalog. */
class OutsideKafkaTest {
  private static final String PASSWORD = "pass\"wo\\rd; =1";

  private static TestCluster outside;
  private static String certificateFile;

  @BeforeAll
  static void startKafka(@TempDir Path directory) {
    certificateFile = directory.resolve("kafka.crt").toString();
    String keyFile = directory.resolve("kafka.key").toString();
    TestCertificates.createCertificate("kafka", certificateFile, keyFile);
    outside =
        new TestCluster(
            directory,
            Map.of(
                "kafka.username",
                "reader",
                "kafka.password",
                PASSWORD,
                "kafka.producer_password",
                "producer-secret",
                "tls.certificate_file",
                certificateFile,
                "tls.key_file",
                keyFile,
                "tls.ca_file",
                certificateFile));
  }

  @AfterAll
  static void stopKafka() {
    outside.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SCRAM-SHA-256", "PLAIN"})
  void createsAndReadsATopic(String mechanism) {
    try (TestCluster cluster = connect(Map.of("kafka.sasl_mechanism", mechanism))) {
      cluster.createTable(mechanism, 2);
      cluster.startWriter("a");

      outside.produceIds(mechanism, 2, 0, 100);

      cluster.assertIds(mechanism, LongStream.range(0, 100));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "kafka.password,wrong-secret,Authentication failed",
    "kafka.tls_ca_file,'',SSL handshake failed"
  })
  void reportsAWrongPasswordOrAnUntrustedCertificate(
      String key, String value, String expectedMessage) {
    try (TestCluster cluster = connect(Map.of(key, value))) {
      assertThatThrownBy(() -> cluster.createTable("events", 1))
          .hasMessageContaining(expectedMessage)
          .hasMessageNotContaining("wrong-secret");
      assertThat(cluster.admin.listPartitions())
          .singleElement()
          .satisfies(status -> assertThat(status.error()).contains(expectedMessage));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SCRAM-SHA-256", "PLAIN"})
  void letsTheProducerUserOnlyProduce(String mechanism) {
    String name = "produced-" + mechanism;
    outside.createTable(name, 1);
    try (TestCluster client = connectAsProducer(mechanism);
        var producer = client.createProducer(Map.of("transactional.id", name))) {
      client.produceIds(name, 1, 0, 5);
      producer.initTransactions();
      producer.beginTransaction();
      assertThat(Futures.await(producer.send(TestCluster.createRecord(name, 0, "{}"))).offset())
          .isEqualTo(5);
      producer.commitTransaction();

      SourceTopics.Topic topic = client.topics.findTopic(name).orElseThrow();
      assertThatThrownBy(() -> client.topics.getAdmin().deleteTopics(List.of(name)).all().get())
          .hasCauseInstanceOf(AuthorizationException.class);
      assertThatThrownBy(() -> client.topics.deleteRecords(topic, Map.of(0, 1L)))
          .hasCauseInstanceOf(AuthorizationException.class);
      assertThatThrownBy(() -> client.createTable("other", 1))
          .hasCauseInstanceOf(AuthorizationException.class);
    }
  }

  @Test
  void createsNoTopicForAProducer() {
    try (var producer = outside.createProducer(Map.of("max.block.ms", 3000))) {
      assertThatThrownBy(() -> producer.send(TestCluster.createRecord("early", 0, "{}")).get())
          .hasMessageContaining("early");
    }

    assertThat(outside.topics.findTopic("early")).isEmpty();
  }

  @Test
  void showsAMissingReadPermissionAsAStall() {
    outside.createTable("unreadable", 1);
    outside.produceIds("unreadable", 1, 0, 5);
    try (TestCluster cluster = connectAsProducer("PLAIN")) {
      cluster.createTable("unreadable", 1);
      cluster.startWriter("a");

      TestCluster.waitUntil(
          "a stall",
          () ->
              cluster.admin.listPartitions().stream()
                  .allMatch(
                      status ->
                          status.state().equals("stalled")
                              && status.error().contains("authorization failed")));
    }
  }

  @Test
  void refusesToStartTheBundledBrokerOffLoopbackWithoutAPassword(@TempDir Path directory) {
    assertThatThrownBy(
            () ->
                new TestCluster(
                    directory, Map.of("node.bind_host", "0.0.0.0", "kafka.controller_count", "0")))
        .hasMessageContaining("needs kafka.password");
  }

  private static TestCluster connectAsProducer(String mechanism) {
    return connect(
        Map.of(
            "kafka.username",
            "producer",
            "kafka.password",
            "producer-secret",
            "kafka.sasl_mechanism",
            mechanism));
  }

  private static TestCluster connect(Map<String, String> overrides) {
    Map<String, String> settings =
        new HashMap<>(
            Map.of(
                "kafka.bootstrap_servers",
                outside.topics.getBootstrapServers(),
                "kafka.username",
                "reader",
                "kafka.password",
                PASSWORD,
                "kafka.tls",
                "true",
                "kafka.tls_ca_file",
                certificateFile));
    settings.putAll(overrides);
    return new TestCluster(settings);
  }
}
