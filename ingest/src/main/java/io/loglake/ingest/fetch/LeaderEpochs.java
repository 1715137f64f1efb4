package io.loglake.ingest.fetch;

import com.google.common.net.HostAndPort;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Requests a topic's metadata from every broker, because one that is cut off from the controllers
 * still names itself as the leader.
 */
public final class LeaderEpochs {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final long POLL_TIMEOUT_MILLIS = 20;

  private final NetworkClient client;
  private final String topicName;
  private final String topicId;
  private final Set<HostAndPort> knownAddresses = new HashSet<>();
  private final List<Node> connectingNodes = new ArrayList<>();
  private final Map<Integer, Integer> epochsByPartition = new HashMap<>();
  private int pendingResponseCount;

  private LeaderEpochs(NetworkClient client, String topicName, String topicId) {
    this.client = client;
    this.topicName = topicName;
    this.topicId = topicId;
  }

  /** Returns the highest leader epoch of each partition among the brokers that answer in time. */
  public static Map<Integer, Integer> fetchHighestEpochs(
      Map<String, Object> clientProperties, String topicName, String topicId) {
    try (var connections = new BrokerConnections(clientProperties, topicName, () -> {})) {
      var epochs = new LeaderEpochs(connections.client, topicName, topicId);
      connections.metadata.fetch().nodes().forEach(epochs::addBroker);
      epochs.awaitResponses();
      return epochs.epochsByPartition;
    } catch (KafkaException exception) {
      throw BrokerConnections.createRequestError(exception);
    }
  }

  private void awaitResponses() {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while ((pendingResponseCount > 0 || !connectingNodes.isEmpty())
        && System.nanoTime() - deadlineNanos < 0) {
      connectingNodes.removeIf(node -> client.connectionFailed(node) || trySendRequest(node));
      client.poll(POLL_TIMEOUT_MILLIS, MonotonicTime.INSTANCE.milliseconds());
    }
  }

  private void addBroker(Node broker) {
    if (knownAddresses.add(HostAndPort.fromParts(broker.host(), broker.port()))) {
      // The id differs from those of the connections that the client opens for its own metadata.
      int connectionId = Integer.MIN_VALUE + knownAddresses.size();
      connectingNodes.add(new Node(connectionId, broker.host(), broker.port()));
    }
  }

  private boolean trySendRequest(Node node) {
    long nowMillis = MonotonicTime.INSTANCE.milliseconds();
    if (!client.ready(node, nowMillis)) {
      return false;
    }
    pendingResponseCount++;
    client.send(
        client.newClientRequest(
            node.idString(),
            MetadataRequest.Builder.forTopicNames(List.of(topicName), false),
            nowMillis,
            true,
            (int) TIMEOUT.toMillis(),
            this::handleResponse),
        nowMillis);
    return true;
  }

  private void handleResponse(ClientResponse response) {
    pendingResponseCount--;
    if (response.responseBody() instanceof MetadataResponse metadata) {
      metadata.brokers().forEach(this::addBroker);
      metadata.data().topics().stream()
          .filter(topic -> topic.topicId().toString().equals(topicId))
          .flatMap(topic -> topic.partitions().stream())
          .forEach(
              partition ->
                  epochsByPartition.merge(
                      partition.partitionIndex(), partition.leaderEpoch(), Math::max));
    }
  }
}
