package io.loglake.ingest.fetch;

import io.loglake.ingest.fetch.FetchResult.SourceBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Finds the transactional batches that log compaction has removed from some replica, so that they
 * were aborted or superseded. A replica that was down until their marker was removed too keeps them
 * without it, and gives them the outcome of the producer's next transaction.
 */
final class RemovedBatches {
  /** By node id and first offset, which bounds their number while a partition is stalled. */
  private final Map<Map.Entry<Integer, Long>, Response> responses = new HashMap<>();

  /** The fields that the checksum covers and log compaction keeps. */
  private record BatchId(long producerId, short producerEpoch, int baseSequence) {
    BatchId(RecordBatch batch) {
      this(batch.producerId(), batch.producerEpoch(), batch.baseSequence());
    }
  }

  /** Batches that are adjacent in one replica's file. Any one base offset may be corrupt. */
  private static final class Response {
    private final NavigableMap<Long, Long> lastOffsetsByBaseOffset = new TreeMap<>();
    private final Set<BatchId> ids = new HashSet<>();
    private final Map<Long, BatchId> emptiedIdsByBaseOffset = new HashMap<>();

    /**
     * One later batch does not suffice, because it may be an earlier one with a raised base offset.
     * Without an earlier batch, the broker may have passed over {@code batch} at a lowered one.
     */
    boolean showsRemoval(RecordBatch batch) {
      BatchId id = new BatchId(batch);
      if (ids.contains(id)) {
        return id.equals(emptiedIdsByBaseOffset.get(batch.baseOffset()));
      }
      Map.Entry<Long, Long> previous = lastOffsetsByBaseOffset.floorEntry(batch.lastOffset());
      return previous != null
          && previous.getValue() < batch.baseOffset()
          && lastOffsetsByBaseOffset.higherKey(batch.lastOffset()) instanceof Long nextOffset
          && lastOffsetsByBaseOffset.higherKey(nextOffset) != null;
    }
  }

  /** {@code batches} must have been fetched from the position or an earlier offset. */
  void recordResponse(int nodeId, List<RecordBatch> batches) {
    Response response = new Response();
    long nextOffset = Long.MIN_VALUE;
    for (RecordBatch batch : batches) {
      if (batch.magic() < RecordBatch.MAGIC_VALUE_V2
          || batch.baseOffset() < nextOffset
          || !batch.isValid()) {
        break;
      }
      nextOffset = batch.nextOffset();
      response.lastOffsetsByBaseOffset.put(batch.baseOffset(), batch.lastOffset());
      response.ids.add(new BatchId(batch));
      if (Objects.equals(batch.countOrNull(), 0)) {
        response.emptiedIdsByBaseOffset.put(batch.baseOffset(), new BatchId(batch));
      }
    }
    if (!response.ids.isEmpty()) {
      responses.put(Map.entry(nodeId, response.lastOffsetsByBaseOffset.firstKey()), response);
    }
  }

  /** Omits each such batch of {@code batches}, unless its marker follows there without a gap. */
  List<SourceBatch> omitRemovedBatches(List<SourceBatch> batches) {
    if (responses.isEmpty()) {
      return batches;
    }
    List<SourceBatch> result = new ArrayList<>(batches);
    Set<Long> markedProducerIds = new HashSet<>();
    for (int index = batches.size() - 1; index >= 0; index--) {
      SourceBatch batch = batches.get(index);
      RecordBatch header = batch.header();
      if (TransactionMarkers.isPartOfTransaction(header)) {
        if (header.isControlBatch()) {
          markedProducerIds.add(header.producerId());
        } else if (batch.isVisible()
            && !markedProducerIds.contains(header.producerId())
            && responses.values().stream().anyMatch(response -> response.showsRemoval(header))) {
          result.set(index, new SourceBatch(header, batch.bytes(), false, null, true));
        }
      }
      if (index > 0
          && TransactionMarkers.mayFollowRemovedMarker(
              header, batches.get(index - 1).header().nextOffset())) {
        markedProducerIds.clear();
      }
    }
    return result;
  }

  void clearResponses() {
    responses.clear();
  }
}
