package io.loglake.kafka.patch;

import java.util.List;
import java.util.function.Supplier;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.metadata.KRaftMetadataCache;
import org.apache.kafka.server.common.KRaftVersion;

/**
 * Lists the registered brokers while all are fenced, as during the shutdown of the last one. After
 * a metadata response without brokers, librdkafka may discard all addresses and never reconnect.
 */
class NonEmptyMetadataCache extends KRaftMetadataCache {
  NonEmptyMetadataCache(int brokerId, Supplier<KRaftVersion> kraftVersion) {
    super(brokerId, kraftVersion);
  }

  @Override
  public List<Node> getAliveBrokerNodes(ListenerName listener) {
    List<Node> unfencedBrokers = super.getAliveBrokerNodes(listener);
    return unfencedBrokers.isEmpty() ? getBrokerNodes(listener) : unfencedBrokers;
  }
}
