package io.loglake.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.loglake.core.Futures;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the librdkafka that {@code scripts/install-test-clients} provides. */
class LibrdkafkaTransactionTest {
  private static final String GROUP_ID = "application";

  /** Answers each command on its standard input with one line. */
  private static final String CLIENT_SCRIPT =
      """
      import os, sys, threading
      from confluent_kafka import Consumer, Producer, TopicPartition

      servers, topic, group_id = sys.argv[1:]
      group = Consumer({'group.id': group_id}).consumer_group_metadata()
      producer = Producer({'bootstrap.servers': servers, 'transactional.id': group_id})
      producer.init_transactions(60)

      def report_hang():
          print('send_offsets_to_transaction ignored its timeout', flush=True)
          os._exit(1)

      for command in sys.stdin:
          action, argument = command.split()
          if action == 'commit':
              timer = threading.Timer(int(argument) + 2, report_hang)
              producer.begin_transaction()
              timer.start()
              producer.send_offsets_to_transaction([TopicPartition(topic, 0, 0)], group, int(argument))
              timer.cancel()
              producer.commit_transaction(60)
          else:
              while len(producer.list_topics(timeout=60).brokers) != int(argument):
                  producer.poll(0.1)
          print('done', flush=True)
      """;

  @Test
  @ExpectedFailure(value = "N98", message = "ignored its timeout")
  void sendsOffsetsAfterTheGroupCoordinatorStops(@TempDir Path directory) throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(1, 2, 3)));
      Process client = startClient(cluster);
      try {
        runCommand(client, "commit 60");
        int coordinatorId = findCoordinatorId(cluster);

        cluster.stopNodes(coordinatorId);
        runCommand(client, "wait_for_brokers 2");

        runCommand(client, "commit 4");
      } finally {
        client.destroyForcibly();
      }
    }
  }

  private static Process startClient(KafkaTestCluster cluster) throws IOException {
    return new ProcessBuilder(
            "../.tools/drivers/bin/python",
            "-c",
            CLIENT_SCRIPT,
            cluster.getRegistry().brokers().stream()
                .map(broker -> broker.clientAddress())
                .collect(Collectors.joining(",")),
            KafkaTestCluster.TOPIC,
            GROUP_ID)
        .redirectError(Path.of("target", "librdkafka.log").toFile())
        .start();
  }

  private static int findCoordinatorId(KafkaTestCluster cluster) {
    try (Admin admin = cluster.createAdmin()) {
      return Futures.await(admin.describeConsumerGroups(List.of(GROUP_ID)).all())
          .get(GROUP_ID)
          .coordinator()
          .id();
    }
  }

  private static void runCommand(Process client, String command) throws IOException {
    client.outputWriter().append(command).append('\n').flush();
    assertEquals("done", client.inputReader().readLine(), command);
  }
}
