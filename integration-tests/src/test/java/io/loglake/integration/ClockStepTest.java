package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.loglake.bench.faults.AgentTransformer;
import io.loglake.bench.faults.ClockAgent;
import io.loglake.server.local.LaunchCustomizer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kafka's timers follow the wall clock, which must not stall ingest when it steps back. */
class ClockStepTest {
  @Test
  void abortsAnAbandonedTransactionAndSavesLaterRecords(@TempDir Path directory) throws Exception {
    Path agentJar = directory.resolve("agent.jar");
    AgentTransformer.writeJar(agentJar, ClockAgent.class);
    Path offsetFile = Files.writeString(directory.resolve("offset"), "0");
    LaunchCustomizer shiftedClocks =
        new LaunchCustomizer() {
          @Override
          public List<String> getJvmOptions(String nodeId) {
            return List.of("-javaagent:%s=%s".formatted(agentJar, offsetFile));
          }
        };
    try (TestCluster cluster = TestCluster.start(TestCluster.SMALL, shiftedClocks)) {
      cluster.execute("CREATE TABLE clicks (id BIGINT) WITH (kafka_partitions = '1')");
      cluster.produce("clicks", List.of("{\"id\":1}"));
      cluster.waitForRowCount("clicks", 1);
      KafkaProducer<String, String> abandoned =
          cluster.createProducer(
              Map.of("transactional.id", "abandoned", "transaction.timeout.ms", 15_000));
      try {
        abandoned.initTransactions();
        abandoned.beginTransaction();
        abandoned.send(new ProducerRecord<>("clicks", "{\"id\":2}")).get();
      } finally {
        abandoned.close(Duration.ZERO);
      }

      stepClockBack(offsetFile);
      Path kafkaLog = cluster.getDirectory().resolve("logs/kafka-1.log");
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> Files.readString(kafkaLog).contains("Restarting Kafka on this node"));
      cluster.produce("clicks", List.of("{\"id\":3}"));

      cluster.waitForRowCount("clicks", 2);
      assertThat(cluster.queryRows("SELECT id FROM clicks ORDER BY id")).containsExactly("1", "3");
      cluster.execute("DROP TABLE clicks");
    }
  }

  @Test
  void finishesAnImportAfterABlobNodeFailure(@TempDir Path directory) throws Exception {
    Path agentJar = directory.resolve("agent.jar");
    AgentTransformer.writeJar(agentJar, ClockAgent.class);
    Path offsetFile = Files.writeString(directory.resolve("offset"), "0");
    Path log = directory.resolve("import.log");
    Path file =
        Files.write(
            directory.resolve("ids.jsonl"),
            IntStream.range(0, 1_000_000).mapToObj(id -> "{\"id\":" + id + "}").toList());
    try (TestCluster cluster = TestCluster.start(TestCluster.SMALL)) {
      cluster.execute("CREATE TABLE clicks (id BIGINT) WITH (kafka_partitions = '1')");
      List<String> command =
          Programs.createLogLakeCommand(
              "import", "--dir=" + cluster.getDirectory(), "--table=clicks", file.toString());
      command.add(1, "-javaagent:%s=%s".formatted(agentJar, offsetFile));
      cluster.getLocalCluster().killNodes(List.of("blob-1"));
      Process process =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start();
      try {
        await("the import's retry")
            .atMost(TestCluster.TIMEOUT)
            .until(() -> Files.readString(log).contains("Retrying"));

        stepClockBack(offsetFile);
        cluster.getLocalCluster().startNodes(List.of("blob-1"));

        assertThat(process.waitFor(Duration.ofMinutes(3))).as(Files.readString(log)).isTrue();
        assertThat(process.exitValue()).as(Files.readString(log)).isZero();
      } finally {
        process.destroyForcibly().waitFor();
      }
      assertThat(cluster.queryRows("SELECT count(*), count(DISTINCT id) FROM clicks"))
          .containsExactly("1000000|1000000");
    }
  }

  private static void stepClockBack(Path offsetFile) throws IOException {
    Files.move(
        Files.writeString(offsetFile.resolveSibling("next-offset"), "-3600000"),
        offsetFile,
        StandardCopyOption.ATOMIC_MOVE);
  }
}
