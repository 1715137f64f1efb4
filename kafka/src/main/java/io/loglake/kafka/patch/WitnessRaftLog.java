package io.loglake.kafka.patch;

import com.google.common.reflect.Reflection;
import io.loglake.kafka.log.LeaderChanges;
import io.loglake.kafka.log.LogWitness;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.RaftLog;

/**
 * Records the end of the metadata log in the {@link LogWitness} before Raft acknowledges it, and
 * its epochs in {@link LeaderChanges}.
 */
public final class WitnessRaftLog {
  private static final Set<String> MODIFYING_METHODS =
      Set.of(
          "appendAsLeader",
          "appendAsFollower",
          "truncateTo",
          "truncateToEndOffset",
          "truncateToLatestSnapshot");

  private WitnessRaftLog() {}

  /**
   * Must be called before the thread of {@code client} starts. Unless {@code isController}, also
   * syncs each append. Kafka does not, but a broker's log replaces that of a lost only controller.
   */
  public static void wrapLog(
      KafkaRaftClient<?> client, Path directory, LogWitness witness, boolean isController) {
    LeaderChanges leaderChanges = new LeaderChanges(directory);
    AtomicBoolean isStoreReplaced = new AtomicBoolean();
    RaftLog log = (RaftLog) KafkaFields.readField(KafkaRaftClient.class, client, "log");
    KafkaFields.writeField(
        client,
        "log",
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
                  witness.recordMetadataEnd(log.lastFetchedEpoch(), log.endOffset().offset());
                }
                return result;
              } catch (InvocationTargetException exception) {
                throw exception.getTargetException();
              }
            }));
  }
}
