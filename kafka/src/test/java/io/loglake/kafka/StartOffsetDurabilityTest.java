package io.loglake.kafka;

import static io.loglake.kafka.KafkaTestCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that crashes starts at the lower start offset of its two files. */
class StartOffsetDurabilityTest {
  @TempDir private Path directory;

  @Test
  void storesTheStartOffsetOnEachReplicaBeforeADeletionIsAnswered() throws IOException {
    try (KafkaTestCluster cluster = new KafkaTestCluster(directory, 3)) {
      cluster.startControllers();
      cluster.createTopic(List.of(List.of(1, 2, 3)));
      cluster.produceRecords(0, 10, 100);

      try (Admin admin = cluster.createAdmin()) {
        for (long offset : new long[] {4, 10}) {
          var offsets = Map.of(new TopicPartition(TOPIC, 0), RecordsToDelete.beforeOffset(offset));
          Futures.await(admin.deleteRecords(offsets).all());

          for (int number = 1; number <= 3; number++) {
            for (String name : List.of("log-start-offset-checkpoint", "log-start-offsets.v1")) {
              assertThat(cluster.getDataDirectory(number).resolve("log").resolve(name))
                  .content()
                  .contains("%s 0 %d\n".formatted(TOPIC, offset));
            }
          }
        }
      }
    }
  }
}
