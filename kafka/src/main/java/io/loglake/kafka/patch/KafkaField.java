package io.loglake.kafka.patch;

import java.lang.reflect.Field;
import kafka.coordinator.transaction.TransactionCoordinator;
import kafka.coordinator.transaction.TransactionStateManager;
import kafka.server.BrokerServer;
import kafka.server.ReplicaManager;
import org.apache.kafka.coordinator.common.runtime.CoordinatorLoaderImpl;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRuntime;
import org.apache.kafka.coordinator.group.GroupCoordinatorService;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.QuorumState;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.apache.kafka.storage.internals.log.LogSegments;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** The fields for which Kafka has no accessor. Loading this class fails if one is missing. */
enum KafkaField {
  RAFT_LOG(KafkaRaftClient.class, "log"),
  RAFT_MESSAGE_QUEUE(KafkaRaftClient.class, "messageQueue"),
  RAFT_QUORUM(KafkaRaftClient.class, "quorum"),
  QUORUM_STORE(QuorumState.class, "store"),
  LOG_LOCK(UnifiedLog.class, "lock"),
  LOCAL_LOG(UnifiedLog.class, "localLog"),
  LOG_SEGMENTS(LocalLog.class, "segments"),
  SEGMENT_MAP(LogSegments.class, "segments"),
  ADD_PARTITIONS_MANAGER(ReplicaManager.class, "addPartitionsToTxnManager"),
  TRANSACTION_START(TransactionMetadata.class, "txnStartTimestamp"),
  TRANSACTION_SCHEDULER(TransactionCoordinator.class, "scheduler"),
  TRANSACTION_MANAGER(TransactionCoordinator.class, "txnManager"),
  TRANSACTION_MANAGER_SCHEDULER(TransactionStateManager.class, "scheduler"),
  GROUP_COORDINATOR(BrokerServer.class, "groupCoordinator"),
  GROUP_RUNTIME(GroupCoordinatorService.class, "runtime"),
  GROUP_LOADER(CoordinatorRuntime.class, "loader"),
  GROUP_LOADER_SCHEDULER(CoordinatorLoaderImpl.class, "scheduler");

  @SuppressWarnings("ImmutableEnumChecker") // Only the constructor changes it.
  private final Field field;

  KafkaField(Class<?> declaringClass, String name) {
    try {
      field = declaringClass.getDeclaredField(name);
    } catch (NoSuchFieldException _) {
      throw new UnsupportedKafkaError("%s has no field %s".formatted(declaringClass, name));
    }
    field.setAccessible(true);
  }

  Object readValue(Object target) {
    try {
      return field.get(target);
    } catch (IllegalAccessException exception) {
      throw new UnsupportedKafkaError("cannot read " + field, exception);
    }
  }

  void writeValue(Object target, Object value) {
    try {
      field.set(target, value);
    } catch (IllegalAccessException exception) {
      throw new UnsupportedKafkaError("cannot write " + field, exception);
    }
  }
}
