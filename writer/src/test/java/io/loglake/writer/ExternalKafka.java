package io.loglake.writer;

import io.loglake.kafka.patch.LogLoaderPatch;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import kafka.cluster.Partition;
import kafka.server.BrokerServer;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.metadata.storage.Formatter;
import org.apache.kafka.server.common.Feature;
import org.apache.kafka.server.common.RequestLocal;
import org.apache.kafka.server.common.TransactionVersion;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.apache.kafka.storage.internals.log.VerificationGuard;
import scala.Option;

/** One unmodified Kafka node in this process. */
final class ExternalKafka implements AutoCloseable {
  static final int MAX_BATCH_BYTES = 4 << 20;

  private final String host =
      "127.%d.%d.1"
          .formatted(
              ThreadLocalRandom.current().nextInt(1, 255),
              ThreadLocalRandom.current().nextInt(256));
  private final KafkaRaftServer server;
  private final ReplicaManager replicas;

  ExternalKafka(Path directory) throws Exception {
    // The bundled Kafka of later tests shares this class. It differs only after an I/O error.
    LogLoaderPatch.install();
    new Formatter()
        .setNodeId(1)
        .setClusterId(Uuid.randomUuid().toString())
        .setSupportedFeatures(Feature.PRODUCTION_FEATURES)
        .addDirectory(directory.toString())
        .setMetadataLogDirectory(directory.toString())
        .setControllerListenerName("CONTROLLER")
        .run();
    String controllerAddress = host + ":1095";
    Map<String, String> properties =
        new HashMap<>(
            Map.of(
                "node.id", "1",
                "process.roles", "broker,controller",
                "listeners", "PLAINTEXT://" + getAddress() + ",CONTROLLER://" + controllerAddress,
                "controller.listener.names", "CONTROLLER",
                "controller.quorum.voters", "1@" + controllerAddress,
                "initial.broker.registration.timeout.ms", "600000",
                "num.partitions", "8",
                "message.max.bytes", "" + MAX_BATCH_BYTES,
                "log.dirs", directory.toString()));
    for (String key : List.of("replication.factor", "min.isr", "num.partitions")) {
      properties.put("transaction.state.log." + key, "1");
    }
    server = new KafkaRaftServer(new KafkaConfig(properties), Time.SYSTEM);
    server.startup();
    Field broker = KafkaRaftServer.class.getDeclaredField("broker");
    broker.setAccessible(true);
    replicas = ((BrokerServer) ((Option<?>) broker.get(server)).get()).replicaManager();
  }

  String getAddress() {
    return host + ":1094";
  }

  /** Appends without a transaction coordinator, so the caller writes or omits each marker. */
  void appendBatch(TopicPartition partition, MemoryRecords batch) {
    TestCluster.waitUntil(
        "the leader of " + partition,
        () -> replicas.onlinePartition(partition).exists(Partition::isLeader));
    Partition leader = replicas.onlinePartition(partition).get();
    RecordBatch header = batch.firstBatch();
    leader.appendRecordsToLeader(
        batch,
        AppendOrigin.COORDINATOR,
        1,
        RequestLocal.noCaching(),
        header.isControlBatch()
            ? VerificationGuard.SENTINEL
            : leader.maybeStartTransactionVerification(
                header.producerId(), header.baseSequence(), header.producerEpoch(), false),
        TransactionVersion.TV_1.featureLevel());
  }

  @Override
  public void close() {
    server.shutdown();
    server.awaitShutdown();
  }
}
