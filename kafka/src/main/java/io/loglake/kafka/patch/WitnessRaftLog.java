package io.loglake.kafka.patch;

import com.google.common.reflect.Reflection;
import io.loglake.kafka.log.LogWitness;
import java.lang.reflect.InvocationTargetException;
import java.util.Set;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.RaftLog;

/** Records the end of the metadata log in the {@link LogWitness} before Raft acknowledges it. */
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
  public static void wrapLog(KafkaRaftClient<?> client, LogWitness witness, boolean isController) {
    RaftLog log = (RaftLog) KafkaFields.readField(KafkaRaftClient.class, client, "log");
    KafkaFields.writeField(
        client,
        "log",
        Reflection.newProxy(
            RaftLog.class,
            (_, method, arguments) -> {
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
