package io.loglake.kafka.patch;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import kafka.server.BrokerServer;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.RaftLog;

/**
 * Checks what the compiler cannot: that Kafka has the fields and methods that the patches name, and
 * that it has called the overridden setters. Both methods throw {@link UnsupportedKafkaError}.
 */
public final class KafkaPatches {
  private KafkaPatches() {}

  /** Must be called before this process opens a Kafka log. */
  public static void installPatches() {
    var _ = KafkaField.values();
    RecordingRaftLog.checkMethods(RaftLog.class);
    LogLoaderPatch.install();
  }

  /** Checks that {@code broker}, which has started, uses every patched component. */
  public static void checkBroker(BrokerServer broker) {
    KafkaRaftClient<?> client = broker.raftManager().client();
    List<String> missingPatches = new ArrayList<>();
    if (!RecordingRaftLog.isWrapped(client)) {
      missingPatches.add("RecordingRaftLog");
    }
    record Component(Object instance, Class<?> patch) {}
    Object quorum = KafkaField.RAFT_QUORUM.readValue(client);
    for (Component component :
        List.of(
            new Component(KafkaField.QUORUM_STORE.readValue(quorum), ChecksummedStateStore.class),
            new Component(KafkaField.RAFT_MESSAGE_QUEUE.readValue(client), RaftPeerFilter.class),
            new Component(
                Objects.requireNonNull(broker.dataPlaneRequestProcessor()).replicaManager(),
                ValidatingReplicaManager.class),
            new Component(broker.clientToControllerChannelManager(), ProducerIdChannel.class),
            new Component(broker.metadataCache(), NonEmptyMetadataCache.class),
            new Component(
                KafkaField.TRANSACTION_SCHEDULER.readValue(broker.transactionCoordinator()),
                CoordinatorScheduler.class))) {
      if (!component.patch.isInstance(component.instance)
          && component.instance.getClass().getNestHost() != component.patch) {
        missingPatches.add(component.patch.getSimpleName());
      }
    }
    if (!missingPatches.isEmpty()) {
      throw new UnsupportedKafkaError("the broker does not use " + missingPatches);
    }
  }
}
