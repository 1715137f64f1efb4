package io.loglake.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.Settings;
import io.loglake.kafka.patch.LogLoaderPatch;
import io.loglake.rpc.NettyRpcClient;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RpcOptions;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.server.util.KafkaScheduler;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.ProducerStateManagerConfig;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

public class VolatileLogEndsTest {
  private static final Uuid TOPIC_ID = Uuid.randomUuid();

  @Test
  void ignoresADeletedLogButNotItsReplacement(@TempDir Path directory) throws IOException {
    Path logPath = directory.resolve("log");
    Settings settings = new Settings(Map.of("catalog.witness_directory", directory.toString()));
    try (var server = new NettyRpcServer(RpcOptions.create("secret"));
        var client = new NettyRpcClient(RpcOptions.create("secret"))) {
      VolatileLogEnds volatileEnds =
          new VolatileLogEnds(
              new NodeContext(
                  "kafka-1",
                  directory,
                  settings,
                  2,
                  384L << 20,
                  0,
                  Clock.systemUTC(),
                  new SimpleMeterRegistry()),
              new LogDirectory(logPath, _ -> false, server, client));
      volatileEnds.beginRun();

      try (UnifiedLog deletedLog = createLog(logPath)) {
        volatileEnds.recordLogEnd(deletedLog);
        volatileEnds.recordDeletion(deletedLog);
        volatileEnds.recordLogEnd(deletedLog);
      }
      Utils.delete(logPath.resolve("events-0").toFile());
      assertThat(volatileEnds.findUnreachedEnds()).isEmpty();

      try (UnifiedLog reassignedLog = createLog(logPath)) {
        volatileEnds.recordLogEnd(reassignedLog);
      }
      Utils.delete(logPath.resolve("events-0").toFile());
      assertThat(volatileEnds.findUnreachedEnds()).hasSize(1);
      volatileEnds.endRun();
    }
  }

  public static UnifiedLog createLog(Path logPath) throws IOException {
    // Later tests in this process start Kafka nodes.
    LogLoaderPatch.install();
    UnifiedLog log =
        UnifiedLog.create(
            logPath.resolve("events-0").toFile(),
            new LogConfig(Map.of()),
            0,
            0,
            new KafkaScheduler(1),
            new BrokerTopicStats(),
            Time.SYSTEM,
            Integer.MAX_VALUE,
            new ProducerStateManagerConfig(Integer.MAX_VALUE, false),
            Integer.MAX_VALUE,
            new LogDirFailureChannel(1),
            true,
            Optional.of(TOPIC_ID));
    log.appendAsLeader(
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])), 0);
    return log;
  }
}
