package io.loglake.ingest.fetch;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Compares the replicas' responses for one offset, because a batch's checksum covers neither its
 * base offset nor its leader epoch. Each replica compacts its log independently, so an intact one
 * may lack batches of another, or hold them with fewer records or another delete horizon.
 */
final class HeaderConfirmation {
  private static final int MAX_LAGGING_RESPONSE_COUNT = 30;

  private final Map<Integer, List<Header>> headersByNodeId = new HashMap<>();

  /** The checksums of the batch before the offset; log compaction makes them differ by replica. */
  private final Set<Long> predecessorChecksums = new HashSet<>();

  /** The checksum of each replica's last batch before the offset, which may not have been read. */
  private final Map<Integer, Long> earlierChecksumsByNodeId = new HashMap<>();

  private int laggingResponseCount;
  private boolean awaitsLaggingReplica;

  private record Header(
      long baseOffset, long lastOffset, int leaderEpoch, long checksum, boolean isRewritten) {
    boolean isSameBatch(@Nullable Header other) {
      return other != null
          && baseOffset == other.baseOffset
          && lastOffset == other.lastOffset
          && leaderEpoch == other.leaderEpoch
          && (checksum == other.checksum || isRewritten || other.isRewritten);
    }
  }

  /**
   * Records a response, and returns its leading batches that another replica confirms. Returns all
   * if {@code nodeId} responds again and no other replica can.
   */
  List<FetchResult.SourceBatch> confirmBatches(int nodeId, List<FetchResult.SourceBatch> batches) {
    List<Header> headers = batches.stream().map(batch -> createHeader(batch.header())).toList();
    boolean isRepeated = headersByNodeId.remove(nodeId) != null;
    int confirmedCount =
        isRepeated && headersByNodeId.isEmpty() && !awaitsLaggingReplica ? headers.size() : 0;
    awaitsLaggingReplica = false;
    headersByNodeId.put(nodeId, headers);
    for (List<Header> others : listComparableResponses(nodeId)) {
      // A broker also passes over a batch with a lowered base offset, so the replica that has the
      // earlier batch is asked again first.
      if (isRepeated || others.getFirst().lastOffset() >= headers.getFirst().baseOffset()) {
        confirmedCount = Math.max(confirmedCount, countConfirmedHeaders(headers, others));
      }
    }
    return batches.subList(0, confirmedCount);
  }

  boolean hasSeveralResponses() {
    return headersByNodeId.size() > 1;
  }

  void recordEarlierBatch(int nodeId, RecordBatch batch) {
    earlierChecksumsByNodeId.put(nodeId, batch.checksum());
  }

  /**
   * Returns the responses of the other replicas. If one of two replicas has a batch before the
   * offset and the other after it, either may be corrupt, so neither confirms the other.
   */
  private List<List<Header>> listComparableResponses(int nodeId) {
    return headersByNodeId.entrySet().stream()
        .filter(
            other ->
                other.getKey() != nodeId
                    && !hasFirstBatchBeforeOffset(nodeId, other.getKey())
                    && !hasFirstBatchBeforeOffset(other.getKey(), nodeId))
        .map(Map.Entry::getValue)
        .toList();
  }

  /**
   * Returns whether {@code nodeId} has the first batch of {@code otherId} before the offset
   * instead, and that batch is not known to have been read.
   */
  private boolean hasFirstBatchBeforeOffset(int nodeId, int otherId) {
    Header first = Objects.requireNonNull(headersByNodeId.get(otherId)).getFirst();
    return Objects.equals(earlierChecksumsByNodeId.get(nodeId), first.checksum())
        && !predecessorChecksums.contains(first.checksum())
        && Objects.requireNonNull(headersByNodeId.get(nodeId)).stream()
            .noneMatch(first::isSameBatch);
  }

  void addPredecessor(long checksum) {
    predecessorChecksums.add(checksum);
  }

  void replacePredecessor(RecordBatch batch) {
    predecessorChecksums.clear();
    addPredecessor(batch.checksum());
  }

  /**
   * A header is confirmed if {@code others} has it too, or if log compaction explains the
   * difference and accepting it neither skips one of {@code others} nor repeats the predecessor.
   */
  private int countConfirmedHeaders(List<Header> headers, List<Header> others) {
    Map<Long, Header> headersByOffset = new HashMap<>();
    headers.forEach(header -> headersByOffset.put(header.baseOffset(), header));
    List<Header> missing =
        others.stream()
            .filter(other -> !other.isSameBatch(headersByOffset.get(other.baseOffset())))
            .toList();
    long endOffset =
        missing.isEmpty() ? others.getLast().lastOffset() + 1 : missing.getFirst().baseOffset();
    Set<Long> missingChecksums = missing.stream().map(Header::checksum).collect(Collectors.toSet());
    Map<Long, Header> othersByOffset = new HashMap<>();
    others.forEach(other -> othersByOffset.put(other.baseOffset(), other));
    return (int)
        headers.stream()
            .takeWhile(
                header ->
                    header.equals(othersByOffset.get(header.baseOffset()))
                        || (header.lastOffset() < endOffset
                            && !missingChecksums.contains(header.checksum())
                            && (othersByOffset.containsKey(header.baseOffset())
                                || !predecessorChecksums.contains(header.checksum()))))
            .count();
  }

  /** Records that a follower does not serve the offset yet. */
  void recordLaggingReplica() {
    awaitsLaggingReplica = ++laggingResponseCount <= MAX_LAGGING_RESPONSE_COUNT;
  }

  /**
   * Returns whether several replicas responded, and {@code nodeId} confirms no other's response.
   */
  boolean hasContradiction(int nodeId) {
    List<Header> headers = Objects.requireNonNull(headersByNodeId.get(nodeId));
    return hasSeveralResponses()
        && listComparableResponses(nodeId).stream()
            .noneMatch(response -> countConfirmedHeaders(response, headers) > 0);
  }

  void clearResponses() {
    headersByNodeId.clear();
    earlierChecksumsByNodeId.clear();
    laggingResponseCount = 0;
  }

  /** Returns whether log compaction changed {@code batch}, and so its checksum. */
  static boolean isRewritten(RecordBatch batch) {
    return batch.deleteHorizonMs().isPresent()
        || (batch.countOrNull() instanceof Integer recordCount
            && recordCount < batch.nextOffset() - batch.baseOffset());
  }

  private static Header createHeader(RecordBatch batch) {
    return new Header(
        batch.baseOffset(),
        batch.lastOffset(),
        batch.partitionLeaderEpoch(),
        batch.checksum(),
        isRewritten(batch));
  }
}
