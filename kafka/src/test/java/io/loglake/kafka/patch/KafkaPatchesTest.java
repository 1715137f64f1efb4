package io.loglake.kafka.patch;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.raft.RaftLog;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.Test;

/** The patches that match Kafka's methods by name refuse a version in which those have changed. */
class KafkaPatchesTest {
  private interface LogWithAnotherAppend extends RaftLog {
    void appendBatch();
  }

  private static byte[] readLogLoader() throws IOException {
    return Resources.toByteArray(Resources.getResource(UnifiedLog.class, "LogLoader.class"));
  }

  @Test
  void acceptsTheBundledKafka() {
    assertThatCode(KafkaPatches::installPatches).doesNotThrowAnyException();
  }

  @Test
  void refusesARenamedRecoveryMethod() throws IOException {
    byte[] renamed =
        new String(readLogLoader(), StandardCharsets.ISO_8859_1)
            .replace("recoverLog", "restoreLog")
            .getBytes(StandardCharsets.ISO_8859_1);

    assertThatThrownBy(() -> LogLoaderPatch.removeHandler(renamed))
        .isInstanceOf(UnsupportedKafkaError.class)
        .hasMessageContaining("LogLoader.recoverLog: handlerCount=0");
  }

  @Test
  void refusesARecoveryMethodWithoutTheHandler() throws IOException {
    byte[] patched = LogLoaderPatch.removeHandler(readLogLoader());

    assertThatThrownBy(() -> LogLoaderPatch.removeHandler(patched))
        .hasMessageContaining("handlerCount=0");
  }

  @Test
  void refusesAnUnknownMethodOfTheMetadataLog() {
    assertThatThrownBy(() -> RecordingRaftLog.checkMethods(LogWithAnotherAppend.class))
        .isInstanceOf(UnsupportedKafkaError.class)
        .hasMessageContaining("[appendBatch]");
  }
}
