package io.loglake.ingest.fetch;

import io.loglake.ingest.fetch.FetchResult.SourceBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Lets a majority of the in-sync replicas decide which batches of a compacted log are read. A
 * replica that was down until log compaction had removed an abort marker serves that transaction as
 * committed, and removes the committed records with its keys. So one replica proves neither that a
 * batch is committed nor that it is superseded.
 */
final class ReplicaVote {
  private static final int MIN_REPLICA_COUNT = 3;

  /** Each replica has been asked this many times before the vote is abandoned. */
  private static final int MAX_REJECTION_COUNT = 2;

  /** The visible records in each replica's response at the position, by base offset. */
  private final Map<Integer, NavigableMap<Long, Integer>> recordCountsByNodeId = new HashMap<>();

  private final Map<Integer, Integer> rejectionCountsByNodeId = new HashMap<>();
  private boolean isAbandoned;

  void recordResponse(int nodeId, List<SourceBatch> batches) {
    if (!batches.isEmpty()) {
      NavigableMap<Long, Integer> recordCounts = new TreeMap<>();
      batches.forEach(batch -> recordCounts.put(batch.header().baseOffset(), countRecords(batch)));
      recordCountsByNodeId.put(nodeId, recordCounts);
    }
  }

  /**
   * Returns the leading {@code batches} that a majority accepts, with those that it has removed or
   * aborted made invisible. Returns none if another replica must be asked.
   *
   * @param mayLackMarker whether a batch may have the outcome of a later transaction
   */
  List<SourceBatch> decideBatches(
      List<SourceBatch> batches, int replicaCount, Predicate<RecordBatch> mayLackMarker) {
    if (isAbandoned || replicaCount < MIN_REPLICA_COUNT) {
      return batches;
    }
    List<SourceBatch> decided = new ArrayList<>();
    long startOffset = Long.MIN_VALUE;
    for (SourceBatch batch : batches) {
      RecordBatch header = batch.header();
      if (!acceptsRemovals(batch, startOffset, replicaCount)) {
        break;
      }
      if (countRecords(batch) == 0
          || !mayLackMarker.test(header)
          || hasMajority(header.baseOffset(), count -> count > 0, replicaCount)) {
        decided.add(batch);
      } else if (hasMajority(header.baseOffset(), count -> count == 0, replicaCount)) {
        decided.add(new SourceBatch(header, batch.bytes(), false, null, true));
      } else {
        break;
      }
      startOffset = header.nextOffset();
    }
    boolean needsResponse =
        decided.size() < batches.size() && recordCountsByNodeId.size() < MIN_REPLICA_COUNT;
    return needsResponse ? List.of() : decided;
  }

  /** Records that no batch of {@code nodeId} was accepted. Returns whether the vote continues. */
  boolean recordRejection(int nodeId) {
    isAbandoned = rejectionCountsByNodeId.merge(nodeId, 1, Integer::sum) > MAX_REJECTION_COUNT;
    return !isAbandoned;
  }

  void clearResponses() {
    recordCountsByNodeId.clear();
    rejectionCountsByNodeId.clear();
    isAbandoned = false;
  }

  /**
   * Returns whether a majority also lacks the records that {@code batch} lacks, and the batches
   * that any replica has from {@code startOffset} to it.
   */
  private boolean acceptsRemovals(SourceBatch batch, long startOffset, int replicaCount) {
    RecordBatch header = batch.header();
    int recordCount = countRecords(batch);
    boolean mayLackRecords = !header.isControlBatch() && HeaderConfirmation.isRewritten(header);
    return (!mayLackRecords
            || hasMajority(header.baseOffset(), count -> count <= recordCount, replicaCount))
        && recordCountsByNodeId.values().stream()
            .flatMap(counts -> counts.subMap(startOffset, header.baseOffset()).entrySet().stream())
            .filter(skipped -> skipped.getValue() > 0)
            .allMatch(skipped -> hasMajority(skipped.getKey(), count -> count == 0, replicaCount));
  }

  /** A replica whose response ends before {@code baseOffset} abstains. */
  private boolean hasMajority(long baseOffset, IntPredicate recordCountFilter, int replicaCount) {
    long voteCount =
        recordCountsByNodeId.values().stream()
            .filter(counts -> counts.lastKey() >= baseOffset)
            .mapToInt(counts -> counts.getOrDefault(baseOffset, 0))
            .filter(recordCountFilter)
            .count();
    return 2 * voteCount > replicaCount;
  }

  /** Message formats 0 and 1 have no record count, and are not voted on. */
  private static int countRecords(SourceBatch batch) {
    return batch.isVisible() ? Objects.requireNonNullElse(batch.header().countOrNull(), 0) : 0;
  }
}
