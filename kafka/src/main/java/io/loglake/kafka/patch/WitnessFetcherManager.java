package io.loglake.kafka.patch;

import io.loglake.kafka.log.LogWitness;
import kafka.server.OffsetTruncationState;
import kafka.server.ReplicaFetcherManager;
import kafka.server.ReplicaFetcherThread;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.server.network.BrokerEndPoint;
import org.apache.kafka.server.quota.ReplicationQuotaManager;
import org.apache.kafka.storage.internals.log.LogAppendInfo;
import scala.Option;

/** Records a follower's log ends in the {@link LogWitness} before its next fetch reports them. */
final class WitnessFetcherManager extends ReplicaFetcherManager {
  private final ReplicationQuotaManager quota;
  private final LogWitness witness;

  WitnessFetcherManager(
      ReplicaManager replicas,
      Metrics metrics,
      Time time,
      ReplicationQuotaManager quota,
      LogWitness witness) {
    super(
        replicas.config(),
        replicas,
        metrics,
        time,
        quota,
        () -> replicas.metadataCache().metadataVersion(),
        replicas.brokerEpochSupplier());
    this.quota = quota;
    this.witness = witness;
  }

  /** Takes over the connection of Kafka's own thread, which is never started. */
  @Override
  public ReplicaFetcherThread createFetcherThread(int fetcherId, BrokerEndPoint source) {
    ReplicaFetcherThread original = super.createFetcherThread(fetcherId, source);
    ReplicaManager replicas = replicaManager();
    return new ReplicaFetcherThread(
        original.getName(),
        original.leader(),
        replicas.config(),
        failedPartitions(),
        replicas,
        quota,
        original.logIdent()) {
      @Override
      public Option<LogAppendInfo> processPartitionData(
          TopicPartition partition,
          long fetchOffset,
          int leaderEpoch,
          FetchResponseData.PartitionData data) {
        var result = super.processPartitionData(partition, fetchOffset, leaderEpoch, data);
        witness.recordLogEnd(replicas.localLogOrException(partition));
        return result;
      }

      @Override
      public void truncate(TopicPartition partition, OffsetTruncationState state) {
        super.truncate(partition, state);
        witness.recordLogEnd(replicas.localLogOrException(partition));
      }
    };
  }
}
