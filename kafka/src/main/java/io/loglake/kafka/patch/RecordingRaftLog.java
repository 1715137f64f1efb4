package io.loglake.kafka.patch;

import com.google.common.collect.Sets;
import com.google.common.reflect.Reflection;
import io.loglake.kafka.log.LeaderChanges;
import io.loglake.kafka.log.VolatileLogEnds;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.RaftLog;

/**
 * Records the end of the metadata log in the {@link VolatileLogEnds} before Raft acknowledges it,
 * and its epochs in {@link LeaderChanges}.
 */
public final class RecordingRaftLog {
  private static final Set<String> MODIFYING_METHODS =
      Set.of(
          "appendAsLeader",
          "appendAsFollower",
          "truncateTo",
          "truncateToEndOffset",
          "truncateToLatestSnapshot");

  /** The methods that leave the end of the log where it is. */
  private static final Set<String> OTHER_METHODS =
      Set.of(
          "close",
          "createNewSnapshot",
          "createNewSnapshotUnchecked",
          "deleteBeforeSnapshot",
          "earliestSnapshotId",
          "endOffset",
          "endOffsetForEpoch",
          "flush",
          "highWatermark",
          "initializeLeaderEpoch",
          "lastFetchedEpoch",
          "latestSnapshot",
          "latestSnapshotId",
          "maybeClean",
          "onSnapshotFrozen",
          "read",
          "readSnapshot",
          "startOffset",
          "topicId",
          "topicPartition",
          "updateHighWatermark",
          "validateOffsetAndEpoch");

  private RecordingRaftLog() {}

  /** The proxy matches methods by name, so it would miss a renamed or new way to append. */
  static void checkMethods(Class<?> logInterface) {
    Set<String> changedNames =
        Sets.symmetricDifference(
            Arrays.stream(logInterface.getMethods())
                .map(Method::getName)
                .collect(Collectors.toSet()),
            Sets.union(MODIFYING_METHODS, OTHER_METHODS));
    if (!changedNames.isEmpty()) {
      throw new UnsupportedKafkaError("RaftLog has gained or lost the methods " + changedNames);
    }
  }

  static boolean isWrapped(KafkaRaftClient<?> client) {
    return Proxy.isProxyClass(KafkaField.RAFT_LOG.readValue(client).getClass());
  }

  /**
   * Must be called before the thread of {@code client} starts. Unless {@code isController}, also
   * syncs each append. Kafka does not, but a broker's log replaces that of a lost only controller.
   */
  public static void wrapLog(
      KafkaRaftClient<?> client,
      Path directory,
      VolatileLogEnds volatileEnds,
      boolean isController) {
    LeaderChanges leaderChanges = new LeaderChanges(directory);
    AtomicBoolean isStoreReplaced = new AtomicBoolean();
    RaftLog log = (RaftLog) KafkaField.RAFT_LOG.readValue(client);
    KafkaField.RAFT_LOG.writeValue(
        client,
        Reflection.newProxy(
            RaftLog.class,
            (_, method, arguments) -> {
              // The client reads the log's end between the creation and the first use of its store.
              if (!isStoreReplaced.get() && ChecksummedStateStore.replaceStore(client)) {
                isStoreReplaced.set(true);
              }
              if (method.getName().startsWith("appendAs")) {
                leaderChanges.recordBatches(((Records) arguments[0]).batches());
              }
              try {
                Object result = method.invoke(log, arguments);
                if (!isController && method.getName().equals("appendAsFollower")) {
                  log.flush(false);
                }
                if (MODIFYING_METHODS.contains(method.getName())) {
                  volatileEnds.recordMetadataEnd(log.lastFetchedEpoch(), log.endOffset().offset());
                }
                return result;
              } catch (InvocationTargetException exception) {
                throw exception.getTargetException();
              }
            }));
  }
}
