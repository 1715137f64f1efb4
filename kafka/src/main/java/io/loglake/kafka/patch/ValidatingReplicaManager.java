package io.loglake.kafka.patch;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.kafka.log.BatchHeaderRepair;
import io.loglake.kafka.log.MarkerScan;
import io.loglake.kafka.log.TransactionIndexRepair;
import io.loglake.kafka.log.VolatileLogEnds;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.StampedLock;
import kafka.cluster.Partition;
import kafka.server.ReplicaFetcherManager;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest.PartitionData;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicsDelta;
import org.apache.kafka.server.ActionQueue;
import org.apache.kafka.server.LogAppendResult;
import org.apache.kafka.server.common.RequestLocal;
import org.apache.kafka.server.quota.ReplicaQuota;
import org.apache.kafka.server.quota.ReplicationQuotaManager;
import org.apache.kafka.server.storage.log.FetchParams;
import org.apache.kafka.server.transaction.AddPartitionsToTxnManager;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.apache.kafka.storage.internals.log.FetchDataInfo;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.LogReadResult;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.internals.log.VerificationGuard;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Function1;
import scala.Option;
import scala.Tuple2;
import scala.collection.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.runtime.BoxedUnit;

/**
 * Checks the batch headers that a leader passes or returns in a fetch. Kafka trusts them, and takes
 * the offset at which its seek ends for the follower's position. After a corrupt header, it would
 * acknowledge records that no follower has.
 */
public final class ValidatingReplicaManager extends ReplicaManager {
  private static final Logger LOG = LoggerFactory.getLogger(ValidatingReplicaManager.class);
  private static final Duration REPAIR_RETRY_DELAY = Duration.ofSeconds(2);

  /** The errors of a seek that meets a corrupt length or magic byte. */
  private static final Set<Errors> CORRUPTION_ERRORS =
      Set.of(Errors.CORRUPT_MESSAGE, Errors.INVALID_RECORD, Errors.UNKNOWN_SERVER_ERROR);

  /** A repair invalidates every concurrent read, whose seek may have used the corrupt header. */
  private final StampedLock repairLock = new StampedLock();

  private final RetriedBatches retriedBatches = new RetriedBatches();
  private final UnknownProducers unknownProducers = new UnknownProducers();
  private final PatchedBroker broker;
  private final VolatileLogEnds volatileEnds;
  private final RaftPeerFilter peerFilter;
  private final LogValidator logValidator;
  private final CountDownLatch shutdownRequest = new CountDownLatch(1);

  public interface LogValidator {
    /** Repairs the batches with a wrong checksum, and returns whether the log may be loaded. */
    boolean validateLog(TopicPartition partition) throws IOException;
  }

  /** Takes over the threads of {@code original}, which must not have been used. */
  ValidatingReplicaManager(
      PatchedBroker broker,
      ReplicaManager original,
      VolatileLogEnds volatileEnds,
      RaftPeerFilter peerFilter,
      LogValidator logValidator) {
    // The superclass constructor calls createReplicaFetcherManager.
    this.volatileEnds = volatileEnds;
    this.peerFilter = peerFilter;
    super(
        broker.config(),
        broker.metrics(),
        broker.time(),
        broker.kafkaScheduler(),
        original.logManager(),
        original.remoteLogManager(),
        broker.quotaManagers(),
        original.metadataCache(),
        broker.logDirFailureChannel(),
        original.alterPartitionManager(),
        original.brokerTopicStats(),
        Option.apply(original.delayedProducePurgatory()),
        Option.apply(original.delayedFetchPurgatory()),
        Option.apply(original.delayedDeleteRecordsPurgatory()),
        Option.apply(original.delayedRemoteFetchPurgatory()),
        Option.apply(original.delayedRemoteListOffsetsPurgatory()),
        Option.apply(original.delayedShareFetchPurgatory()),
        original.brokerEpochSupplier(),
        getTransactionManager(original),
        original.directoryEventHandler(),
        original.defaultActionQueue());
    this.broker = broker;
    this.logValidator = logValidator;
  }

  @Override
  public ReplicaFetcherManager createReplicaFetcherManager(
      Metrics metrics, Time time, ReplicationQuotaManager quota) {
    return new RecordingFetcherManager(this, metrics, time, quota, volatileEnds, peerFilter);
  }

  /**
   * Lets {@link UnknownProducers} refuse clients' batches, and {@link RetriedBatches} correct the
   * results of the others.
   */
  @Override
  public scala.collection.Map<TopicIdPartition, LogAppendResult> appendRecordsToLeader(
      short requiredAcks,
      boolean allowsInternalTopics,
      AppendOrigin origin,
      scala.collection.Map<TopicIdPartition, MemoryRecords> records,
      RequestLocal requestLocal,
      ActionQueue actionQueue,
      scala.collection.Map<TopicPartition, VerificationGuard> verificationGuards,
      short transactionVersion) {
    Map<TopicIdPartition, LogAppendResult> refusals = new HashMap<>();
    Map<TopicIdPartition, MemoryRecords> admittedRecords = new HashMap<>();
    CollectionConverters.asJava(records)
        .forEach(
            (name, batches) -> {
              if (origin == AppendOrigin.CLIENT
                  && findRefusal(name, batches) instanceof ApiException cause) {
                refusals.put(name, RetriedBatches.createRefusal(cause, -1));
              } else {
                admittedRecords.put(name, batches);
              }
            });
    Map<TopicIdPartition, LogAppendResult> results =
        new HashMap<>(
            CollectionConverters.asJava(
                super.appendRecordsToLeader(
                    requiredAcks,
                    allowsInternalTopics,
                    origin,
                    CollectionConverters.asScala(admittedRecords),
                    requestLocal,
                    actionQueue,
                    verificationGuards,
                    transactionVersion)));
    if (origin == AppendOrigin.CLIENT) {
      results.replaceAll((name, result) -> correctResult(name, records.apply(name), result));
    }
    results.putAll(refusals);
    return CollectionConverters.asScala(results);
  }

  void recordStartOffsets() {
    broker.recordStartOffsets();
  }

  /** Answers only after the new start offsets are durable. Kafka also waits for the followers'. */
  @Override
  public void deleteRecords(
      long timeoutMillis,
      scala.collection.Map<TopicPartition, Object> offsets,
      Function1<scala.collection.Map<TopicPartition, DeleteRecordsPartitionResult>, BoxedUnit>
          callback,
      boolean allowsInternalTopics) {
    var response =
        new CompletableFuture<scala.collection.Map<TopicPartition, DeleteRecordsPartitionResult>>();
    super.deleteRecords(
        timeoutMillis,
        offsets,
        results -> {
          response.complete(results);
          return BoxedUnit.UNIT;
        },
        allowsInternalTopics);
    recordStartOffsets();
    var _ = response.thenAccept(callback::apply);
  }

  void recordRefusedRequest() {
    unknownProducers.clearRefusals();
  }

  private @Nullable ApiException findRefusal(TopicIdPartition name, MemoryRecords records) {
    Option<UnifiedLog> log =
        onlinePartition(name.topicPartition()).flatMap(Partition::leaderLogIfLocal);
    if (log.isDefined() && broker.refusesTopic(name.topic())) {
      // After a retriable error, these records would fill the producer's buffer for all topics.
      return new PolicyViolationException(
          "No table reads topic %s, and such topics have used their share of the disk; create the table or stop this producer"
              .formatted(name.topic()));
    }
    // Producers retry this error, and know that the batch was not appended.
    return records.firstBatch() instanceof RecordBatch batch
            && unknownProducers.shouldRefuseBatch(name, log.isDefined() ? log.get() : null, batch)
        ? Errors.NOT_ENOUGH_REPLICAS.exception()
        : null;
  }

  private LogAppendResult correctResult(
      TopicIdPartition name, MemoryRecords records, LogAppendResult result) {
    try {
      // A produce request has exactly one batch for each partition.
      return records.firstBatch() instanceof RecordBatch batch
              && RetriedBatches.needsCorrection(batch, result)
          ? retriedBatches.correctResult(
              getPartitionOrException(name.topicPartition()), batch, result)
          : result;
    } catch (IOException | RuntimeException exception) {
      // The leader may have changed, or a segment may have been deleted. Clients retry this error.
      LOG.warn("Cannot search {} for a retried batch", name, exception);
      return RetriedBatches.replaceError(result, Errors.KAFKA_STORAGE_ERROR);
    }
  }

  @Override
  public void applyDelta(TopicsDelta delta, MetadataImage image) {
    if (!broker.canOpenLogs()) {
      // Kafka would open a log whose recovery failed as if it had been closed cleanly.
      return;
    }
    for (TopicPartition deleted : delta.localChanges(localBrokerId()).deletes()) {
      Option<UnifiedLog> log = localLog(deleted);
      if (log.isDefined()) {
        volatileEnds.recordDeletion(log.get());
      }
    }
    super.applyDelta(delta, image);
  }

  /**
   * Blocks while a leader's log is corrupt. Only coordinators call this, on background threads, to
   * load their state. They check no checksum, and may serve whatever precedes a corrupt batch.
   */
  @Override
  public Option<UnifiedLog> getLog(TopicPartition name) {
    while (getLogEndOffset(name).isDefined() && !repairLog(name)) {
      if (Uninterruptibles.awaitUninterruptibly(shutdownRequest, REPAIR_RETRY_DELAY)) {
        throw new CorruptRecordException("Kafka stopped before the repair of " + name);
      }
    }
    return super.getLog(name);
  }

  /**
   * Makes blocked {@link #getLog} calls throw, because Kafka's shutdown waits for their threads.
   */
  void cancelRepairs() {
    shutdownRequest.countDown();
  }

  private boolean repairLog(TopicPartition name) {
    try {
      // The first pass may stop at a batch that only another node's copy repairs.
      repairAllHeaders(name);
      if (logValidator.validateLog(name)) {
        repairAllHeaders(name);
        return true;
      }
      LOG.error(
          "The coordinator of {} waits, because no running Kafka node has a copy of a corrupt batch (see kafka.accept_data_loss)",
          name);
    } catch (IOException | RuntimeException exception) {
      // Log compaction may have replaced a segment.
      LOG.warn("The validation of {} will be retried", name, exception);
    }
    return false;
  }

  private void repairAllHeaders(TopicPartition name) throws IOException {
    Partition partition = getPartitionOrException(name);
    for (LogSegment segment : partition.localLogOrException().logSegments()) {
      var _ = repairHeaders(partition, segment.baseOffset(), Integer.MAX_VALUE);
    }
  }

  @Override
  public Seq<Tuple2<TopicIdPartition, LogReadResult>> readFromLog(
      FetchParams parameters,
      Seq<Tuple2<TopicIdPartition, PartitionData>> requests,
      ReplicaQuota quota,
      boolean keepsFollowerState) {
    List<Tuple2<TopicIdPartition, LogReadResult>> results = new ArrayList<>();
    if (parameters.isFromFollower() && !peerFilter.admitFollower(parameters.replicaId)) {
      // A follower retries this error.
      for (var request : CollectionConverters.asJava(requests)) {
        results.add(Tuple2.apply(request._1(), new LogReadResult(Errors.NOT_LEADER_OR_FOLLOWER)));
      }
      return CollectionConverters.asScala(results);
    }
    long stamp;
    do {
      results.clear();
      stamp = repairLock.tryOptimisticRead();
      var reads = super.readFromLog(parameters, requests, quota, true).iterator();
      for (var request : CollectionConverters.asJava(requests)) {
        results.add(
            Tuple2.apply(
                request._1(),
                validateRead(
                    parameters,
                    request._1(),
                    request._2(),
                    reads.next()._2(),
                    keepsFollowerState,
                    stamp)));
      }
    } while (!repairLock.validate(stamp));
    return CollectionConverters.asScala(results);
  }

  private LogReadResult validateRead(
      FetchParams parameters,
      TopicIdPartition name,
      PartitionData request,
      LogReadResult result,
      boolean keepsFollowerState,
      long stamp) {
    boolean hasFailed = result.error() != Errors.NONE;
    if ((hasFailed && !CORRUPTION_ERRORS.contains(result.error()))
        || result.divergingEpoch().isPresent()) {
      return result;
    }
    try {
      Partition partition = getPartitionOrException(name.topicPartition());
      if (result.error() == Errors.UNKNOWN_SERVER_ERROR && partition.isLeader()) {
        TransactionIndexRepair.repairVersions(partition.localLogOrException().dir().toPath());
      }
      int byteCount = hasFailed ? Integer.MAX_VALUE : result.info().records.sizeInBytes();
      boolean isIntact = repairHeaders(partition, request.fetchOffset, byteCount);
      LogOffsetMetadata start = result.info().fetchOffsetMetadata;
      if (start.messageOffset > request.fetchOffset) {
        // After a gap from log compaction, the follower's next fetch gives its position.
        return isIntact
            ? applyMarkers(partition, result)
            : new LogReadResult(Errors.CORRUPT_MESSAGE);
      }
      if (parameters.isFromFollower()
          && !keepsFollowerState
          && !hasFailed
          && repairLock.validate(stamp)) {
        var replica = partition.getReplica(parameters.replicaId);
        // The new follower state may acknowledge records.
        volatileEnds.recordLogEnd(
            partition.localLogWithEpochOrThrow(request.currentLeaderEpoch, true));
        if (replica.isDefined()) {
          partition.updateFollowerFetchState(
              replica.get(),
              start,
              request.logStartOffset,
              result.fetchTimeMs(),
              result.leaderLogEndOffset(),
              parameters.replicaEpoch);
        }
      }
      return applyMarkers(partition, result);
    } catch (ApiException exception) {
      return new LogReadResult(Errors.forException(exception));
    } catch (IOException | RuntimeException exception) {
      // The segment may have been deleted since the read. Clients retry this error.
      LOG.warn("Cannot validate {} at offset {}", name, request.fetchOffset, exception);
      return new LogReadResult(Errors.KAFKA_STORAGE_ERROR);
    }
  }

  private static LogReadResult applyMarkers(Partition partition, LogReadResult result) {
    FetchDataInfo fetch = result.info();
    if (fetch.abortedTransactions.isEmpty() || fetch.records.sizeInBytes() == 0) {
      return result;
    }
    var abortedTransactions =
        MarkerScan.findAbortedTransactions(partition.localLogOrException(), fetch);
    return abortedTransactions.isEmpty()
        ? result
        : new LogReadResult(
            new FetchDataInfo(
                fetch.fetchOffsetMetadata,
                fetch.records,
                fetch.firstEntryIncomplete,
                abortedTransactions),
            result.divergingEpoch(),
            result.highWatermark(),
            result.leaderLogStartOffset(),
            result.leaderLogEndOffset(),
            result.followerLogStartOffset(),
            result.fetchTimeMs(),
            result.lastStableOffset(),
            result.preferredReadReplica(),
            result.error());
  }

  /**
   * Returns false if a batch is irreparable. Skips a follower's log, which may be truncated at any
   * time.
   */
  private boolean repairHeaders(Partition partition, long fetchOffset, int byteCount)
      throws IOException {
    int leaderEpoch = partition.getLeaderEpoch();
    UnifiedLog log = partition.localLogOrException();
    LogOffsetMetadata end = log.logEndOffsetMetadata();
    if (!partition.isLeader() || fetchOffset >= end.messageOffset) {
      return true;
    }
    // Listing segments takes the log's lock, which an append holds during its fsync.
    LogSegment activeSegment = log.activeSegment();
    List<LogSegment> segments =
        fetchOffset >= activeSegment.baseOffset()
            ? List.of(activeSegment)
            : log.logSegments(fetchOffset, Long.MAX_VALUE);
    LogSegment segment = segments.getFirst();
    boolean isLast = segment.baseOffset() == end.segmentBaseOffset;
    return new BatchHeaderRepair(
            segment.log().file().toPath(),
            segment.log().channel(),
            isLast ? end.relativePositionInSegment : segment.size(),
            isLast ? end.messageOffset : segments.get(1).baseOffset(),
            offset -> {
              OptionalInt epoch = log.leaderEpochCache().epochForOffset(offset);
              return partition.getLeaderEpoch() == leaderEpoch ? epoch : OptionalInt.empty();
            },
            repairLock.asWriteLock())
        .repairHeaders(segment.offsetIndex().lookup(fetchOffset), fetchOffset, byteCount);
  }

  /** The only constructor argument for which Kafka has no accessor. */
  @SuppressWarnings("unchecked")
  private static Option<AddPartitionsToTxnManager> getTransactionManager(ReplicaManager original) {
    return (Option<AddPartitionsToTxnManager>)
        KafkaField.ADD_PARTITIONS_MANAGER.readValue(original);
  }
}
