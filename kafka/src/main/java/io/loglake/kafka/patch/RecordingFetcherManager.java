package io.loglake.kafka.patch;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.kafka.log.VolatileLogEnds;
import java.time.Duration;
import kafka.server.OffsetTruncationState;
import kafka.server.ReplicaFetcherManager;
import kafka.server.ReplicaFetcherThread;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.server.network.BrokerEndPoint;
import org.apache.kafka.server.quota.ReplicationQuotaManager;
import org.apache.kafka.storage.internals.log.LogAppendInfo;
import scala.Option;

/**
 * Records a follower's log ends in the {@link VolatileLogEnds}, and its start offsets on disk,
 * before its next fetch reports them.
 */
final class RecordingFetcherManager extends ReplicaFetcherManager {
  private static final Duration BLOCKED_RETRY_DELAY = Duration.ofMillis(100);

  private final ValidatingReplicaManager replicas;
  private final ReplicationQuotaManager quota;
  private final VolatileLogEnds volatileEnds;
  private final RaftPeerFilter peerFilter;

  RecordingFetcherManager(
      ValidatingReplicaManager replicas,
      Metrics metrics,
      Time time,
      ReplicationQuotaManager quota,
      VolatileLogEnds volatileEnds,
      RaftPeerFilter peerFilter) {
    super(
        replicas.config(),
        replicas,
        metrics,
        time,
        quota,
        () -> replicas.metadataCache().metadataVersion(),
        replicas.brokerEpochSupplier());
    this.replicas = replicas;
    this.quota = quota;
    this.volatileEnds = volatileEnds;
    this.peerFilter = peerFilter;
  }

  /** Takes over the connection of Kafka's own thread, which is never started. */
  @Override
  public ReplicaFetcherThread createFetcherThread(int fetcherId, BrokerEndPoint source) {
    ReplicaFetcherThread original = super.createFetcherThread(fetcherId, source);
    return new ReplicaFetcherThread(
        original.getName(),
        original.leader(),
        replicas.config(),
        failedPartitions(),
        replicas,
        quota,
        original.logIdent()) {
      private boolean hasNewStartOffset;

      @Override
      public void doWork() {
        if (peerFilter.isBlocked(source.id())) {
          Uninterruptibles.sleepUninterruptibly(BLOCKED_RETRY_DELAY);
        } else {
          super.doWork();
          if (hasNewStartOffset) {
            hasNewStartOffset = false;
            replicas.recordStartOffsets();
          }
        }
      }

      @Override
      public Option<LogAppendInfo> processPartitionData(
          TopicPartition partition,
          long fetchOffset,
          int leaderEpoch,
          FetchResponseData.PartitionData data) {
        long startOffset = logStartOffset(partition);
        var result = super.processPartitionData(partition, fetchOffset, leaderEpoch, data);
        hasNewStartOffset |= logStartOffset(partition) != startOffset;
        volatileEnds.recordLogEnd(replicas.localLogOrException(partition));
        return result;
      }

      @Override
      public void truncate(TopicPartition partition, OffsetTruncationState state) {
        super.truncate(partition, state);
        volatileEnds.recordLogEnd(replicas.localLogOrException(partition));
      }
    };
  }
}
