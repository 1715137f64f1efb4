package io.loglake.ingest.fetch;

import io.loglake.ingest.fetch.FetchResult.SourceBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Lets a majority of the in-sync replicas decide which batches of a compacted log are read. A
 * replica that was down until log compaction had removed an abort marker serves that transaction as
 * committed, and removes the committed records with its keys. So one replica proves neither that a
 * batch is committed nor that it is superseded.
 */
final class ReplicaVote {
  private static final int MIN_REPLICA_COUNT = 3;

  /** Each replica has been asked this many times before missing votes are no longer awaited. */
  private static final int MAX_REJECTION_COUNT = 2;

  /** The offset deltas of the visible records in each replica's response, by base offset. */
  private final Map<Integer, NavigableMap<Long, BitSet>> recordsByNodeId = new HashMap<>();

  private final Map<Integer, Integer> rejectionCountsByNodeId = new HashMap<>();
  private boolean isAbandoned;

  void recordResponse(int nodeId, List<SourceBatch> batches) {
    if (!batches.isEmpty()) {
      NavigableMap<Long, BitSet> records = new TreeMap<>();
      try (BufferSupplier buffers = BufferSupplier.create()) {
        batches.forEach(
            batch -> records.put(batch.header().baseOffset(), readOffsetDeltas(batch, buffers)));
      }
      recordsByNodeId.put(nodeId, records);
    }
  }

  /**
   * Returns the leading {@code batches} that a majority accepts, with those that it has removed or
   * aborted made invisible. Returns none if another replica must be asked.
   *
   * @param nodeId the replica whose last recorded response has {@code batches}
   * @param mayLackMarker whether a batch may have the outcome of a later transaction
   */
  List<SourceBatch> decideBatches(
      int nodeId,
      List<SourceBatch> batches,
      int replicaCount,
      Predicate<RecordBatch> mayLackMarker) {
    if (replicaCount < MIN_REPLICA_COUNT) {
      return batches;
    }
    int voterCount = isAbandoned ? recordsByNodeId.size() : replicaCount;
    List<SourceBatch> decided = new ArrayList<>();
    long startOffset = Long.MIN_VALUE;
    for (SourceBatch batch : batches) {
      RecordBatch header = batch.header();
      BitSet records =
          getRecords(Objects.requireNonNull(recordsByNodeId.get(nodeId)), header.baseOffset());
      // A voter whose response ends before a later batch can vote on it at its own position.
      boolean needsMajority =
          !isAbandoned
              || (!decided.isEmpty()
                  && voterCount >= MIN_REPLICA_COUNT
                  && countVotes(header.baseOffset(), _ -> true) < voterCount);
      if (!acceptsRemovals(header, records, startOffset, voterCount, needsMajority)) {
        break;
      }
      // Half of the replicas include an intact one, so a tie needs no further vote.
      if (records.isEmpty()
          || !mayLackMarker.test(header)
          || 2 * countVotes(header.baseOffset(), other -> !other.isEmpty()) >= voterCount) {
        decided.add(batch);
      } else if (hasMajority(header.baseOffset(), BitSet::isEmpty, voterCount)) {
        decided.add(new SourceBatch(header, batch.bytes(), false, null, true));
      } else if (needsMajority) {
        break;
      } else {
        decided.add(batch);
      }
      startOffset = header.nextOffset();
    }
    boolean needsResponse =
        decided.size() < batches.size() && recordsByNodeId.size() < MIN_REPLICA_COUNT;
    return needsResponse ? List.of() : decided;
  }

  /** Records that no batch of {@code nodeId} was accepted. */
  void recordRejection(int nodeId) {
    isAbandoned |= rejectionCountsByNodeId.merge(nodeId, 1, Integer::sum) > MAX_REJECTION_COUNT;
  }

  /** Returns whether a response is accepted unless most of those recorded contradict it. */
  boolean isAbandoned() {
    return isAbandoned;
  }

  void clearResponses() {
    recordsByNodeId.clear();
    rejectionCountsByNodeId.clear();
    isAbandoned = false;
  }

  /**
   * Returns whether the votes allow omitting each record of {@code header} that is not in {@code
   * records}, and the batches that any replica has from {@code startOffset} to it.
   */
  private boolean acceptsRemovals(
      RecordBatch header, BitSet records, long startOffset, int voterCount, boolean needsMajority) {
    // Each record has its own vote, because a stale replica removes others than an intact one.
    BiPredicate<Long, Predicate<BitSet>> mayOmit =
        (baseOffset, lacksRecords) ->
            needsMajority
                ? hasMajority(baseOffset, lacksRecords, voterCount)
                : !hasMajority(baseOffset, lacksRecords.negate(), voterCount);
    boolean mayLackRecords = !header.isControlBatch() && HeaderConfirmation.isRewritten(header);
    // A gap is confirmed by a second response, but two of five replicas may both be stale.
    boolean needsQuorum =
        mayLackRecords || (header.baseOffset() > startOffset && recordsByNodeId.size() > 1);
    return (!needsQuorum || mayOmit.test(header.baseOffset(), _ -> true))
        && (!mayLackRecords
            || findOmittedRecords(header.baseOffset(), records).stream()
                .allMatch(delta -> mayOmit.test(header.baseOffset(), other -> !other.get(delta))))
        && recordsByNodeId.values().stream()
            .flatMap(
                response -> response.subMap(startOffset, header.baseOffset()).entrySet().stream())
            .filter(skipped -> !skipped.getValue().isEmpty())
            .allMatch(skipped -> mayOmit.test(skipped.getKey(), BitSet::isEmpty));
  }

  /** Returns the offset deltas that any replica has at {@code baseOffset}, less {@code records}. */
  private BitSet findOmittedRecords(long baseOffset, BitSet records) {
    var omitted = new BitSet();
    recordsByNodeId.values().forEach(response -> omitted.or(getRecords(response, baseOffset)));
    omitted.andNot(records);
    return omitted;
  }

  private boolean hasMajority(long baseOffset, Predicate<BitSet> recordFilter, int replicaCount) {
    return 2 * countVotes(baseOffset, recordFilter) > replicaCount;
  }

  /** A replica whose response ends before {@code baseOffset} abstains. */
  private long countVotes(long baseOffset, Predicate<BitSet> recordFilter) {
    return recordsByNodeId.values().stream()
        .filter(response -> response.lastKey() >= baseOffset)
        .map(response -> getRecords(response, baseOffset))
        .filter(recordFilter)
        .count();
  }

  private static BitSet getRecords(Map<Long, BitSet> response, long baseOffset) {
    return Objects.requireNonNullElseGet(response.get(baseOffset), BitSet::new);
  }

  /**
   * Decompresses only a batch that log compaction has removed records from. Its tombstones have no
   * vote: they never become rows, and expire at another time on each replica. Message formats 0 and
   * 1 have no record count, and are not voted on.
   */
  private static BitSet readOffsetDeltas(SourceBatch batch, BufferSupplier buffers) {
    var deltas = new BitSet();
    if (batch.isVisible() && batch.header() instanceof DefaultRecordBatch header) {
      int recordCount = header.countOrNull();
      if (recordCount == header.nextOffset() - header.baseOffset()) {
        deltas.set(0, recordCount);
      } else {
        try (var records = header.skipKeyValueIterator(buffers)) {
          records.forEachRemaining(
              record ->
                  deltas.set(
                      Math.toIntExact(record.offset() - header.baseOffset()), record.hasValue()));
        }
      }
    }
    return deltas;
  }
}
