package io.loglake.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SilentControllerTest {
  /** Just below the 30 s for which a broker waits for the controller by default. */
  private static final int TIMEOUT_MILLIS = 29_000;

  @Test
  void forwardsARequestToTheNextController(@TempDir Path directory) throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      try (Admin admin = Admin.create(cluster.createClientProperties())) {
        cluster.silentControllerNumber =
            Futures.await(admin.describeMetadataQuorum().quorumInfo()).leaderId();

        // Unlike a creation, a validation has the same result if the broker sends it twice.
        var result =
            admin.createTopics(
                List.of(new NewTopic(KafkaTestCluster.TOPIC, 1, (short) 3)),
                new CreateTopicsOptions().validateOnly(true).timeoutMs(TIMEOUT_MILLIS));

        assertThat(Futures.await(result.replicationFactor(KafkaTestCluster.TOPIC))).isEqualTo(3);
      } finally {
        cluster.silentControllerNumber = 0;
      }
    }
  }
}
