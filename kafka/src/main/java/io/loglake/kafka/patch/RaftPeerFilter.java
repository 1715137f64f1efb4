package io.loglake.kafka.patch;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.VoteRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.RaftMessage;
import org.apache.kafka.raft.RaftMessageQueue;
import org.apache.kafka.raft.RaftResponse;
import org.apache.kafka.raft.RaftUtil;

/**
 * Keeps a blocked peer's fetches, votes and responses from this node's Raft client, so that the two
 * commit no metadata and elect no leader together. {@link ValidatingReplicaManager} and {@link
 * RecordingFetcherManager} replicate no partition with such a peer either.
 */
public final class RaftPeerFilter {
  private final Set<Integer> senderIds = new HashSet<>();
  private final Set<Integer> blockedIds = new HashSet<>();
  private boolean isBlockInEffect;

  /** Must be called before the thread of {@code client} starts. */
  public void wrapQueue(KafkaRaftClient<?> client) {
    RaftMessageQueue queue = (RaftMessageQueue) KafkaField.RAFT_MESSAGE_QUEUE.readValue(client);
    KafkaField.RAFT_MESSAGE_QUEUE.writeValue(
        client,
        new RaftMessageQueue() {
          @Override
          public Optional<QueueEntry> poll(long timeoutMillis) {
            confirmBlock();
            return queue.poll(timeoutMillis).filter(RaftPeerFilter.this::admitMessage);
          }

          @Override
          public CompletionStage<RaftMessage> add(RaftMessage message) {
            return queue.add(message);
          }

          @Override
          public boolean isEmpty() {
            return queue.isEmpty();
          }

          @Override
          public void wakeup() {
            queue.wakeup();
          }
        });
  }

  public synchronized void blockPeer(int brokerId) {
    blockedIds.add(brokerId);
    isBlockInEffect = false;
  }

  public synchronized void unblockPeer(int brokerId) {
    blockedIds.remove(brokerId);
  }

  synchronized boolean isBlocked(int brokerId) {
    return blockedIds.contains(brokerId);
  }

  /** Returns whether Raft has processed every message that it took before {@link #blockPeer}. */
  public synchronized boolean isBlockInEffect() {
    return isBlockInEffect;
  }

  /** Returns the peers that sent a message since the previous call, blocked or not. */
  public synchronized Set<Integer> takeSenderIds() {
    Set<Integer> result = Set.copyOf(senderIds);
    senderIds.clear();
    return result;
  }

  /** Returns whether the broker {@code replicaId} may fetch a partition as a follower. */
  boolean admitFollower(int replicaId) {
    return recordSenders(List.of(replicaId));
  }

  private synchronized void confirmBlock() {
    isBlockInEffect = true;
  }

  private boolean admitMessage(RaftMessageQueue.QueueEntry entry) {
    if (recordSenders(listSenderIds(entry.message()))) {
      return true;
    }
    // A request's sender retries this error. A request whose response is dropped times out.
    entry.future().completeExceptionally(Errors.BROKER_NOT_AVAILABLE.exception());
    return false;
  }

  /** Returns whether none of {@code ids} is blocked. */
  private synchronized boolean recordSenders(List<Integer> ids) {
    senderIds.addAll(ids);
    return ids.stream().noneMatch(blockedIds::contains);
  }

  /** Other requests only announce a leader, whose records arrive in responses. */
  private static List<Integer> listSenderIds(RaftMessage message) {
    if (message instanceof RaftResponse.Inbound response) {
      // Kafka creates this response locally when a connection fails.
      var connectionFailure =
          RaftUtil.errorResponse(
              ApiKeys.forId(response.data().apiKey()), Errors.BROKER_NOT_AVAILABLE);
      return response.data().equals(connectionFailure)
          ? List.of()
          : List.of(response.source().id());
    }
    return switch (message.data()) {
      case FetchRequestData fetch -> List.of(FetchRequest.replicaId(fetch));
      case VoteRequestData vote ->
          vote.topics().stream()
              .flatMap(topic -> topic.partitions().stream())
              .map(VoteRequestData.PartitionData::replicaId)
              .toList();
      default -> List.of();
    };
  }
}
