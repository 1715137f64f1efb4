package io.loglake.ingest.fetch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Compares the replicas' responses for one offset, because a batch's checksum covers neither its
 * base offset nor its leader epoch.
 */
final class HeaderConfirmation {
  private static final int MAX_LAGGING_RESPONSE_COUNT = 30;

  private final Map<Integer, List<Header>> headersByNodeId = new HashMap<>();
  private int laggingResponseCount;
  private boolean awaitsLaggingReplica;

  private record Header(long baseOffset, int leaderEpoch, long checksum) {}

  /**
   * Records a response, and returns its leading batches that another replica returned too. Returns
   * all if {@code nodeId} responds again and no other replica can.
   */
  List<FetchResult.SourceBatch> confirmBatches(int nodeId, List<FetchResult.SourceBatch> batches) {
    List<Header> headers = batches.stream().map(batch -> createHeader(batch.header())).toList();
    boolean isRepeated = headersByNodeId.remove(nodeId) != null;
    int confirmedCount =
        isRepeated && headersByNodeId.isEmpty() && !awaitsLaggingReplica ? headers.size() : 0;
    awaitsLaggingReplica = false;
    for (List<Header> others : headersByNodeId.values()) {
      int index = 0;
      while (index < Math.min(headers.size(), others.size())
          && headers.get(index).equals(others.get(index))) {
        index++;
      }
      confirmedCount = Math.max(confirmedCount, index);
    }
    headersByNodeId.put(nodeId, headers);
    return batches.subList(0, confirmedCount);
  }

  /** Records that a follower does not serve the offset yet. */
  void recordLaggingReplica() {
    awaitsLaggingReplica = ++laggingResponseCount <= MAX_LAGGING_RESPONSE_COUNT;
  }

  int getResponseCount() {
    return headersByNodeId.size();
  }

  void clearResponses() {
    headersByNodeId.clear();
    laggingResponseCount = 0;
  }

  private static Header createHeader(RecordBatch batch) {
    return new Header(batch.baseOffset(), batch.partitionLeaderEpoch(), batch.checksum());
  }
}
