package io.loglake.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.kafka.patch.RecordedLogSegments;
import io.loglake.rpc.NettyRpcClient;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RpcOptions;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.LogStartOffsetIncrementReason;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log has one record in each of four segments. Each check is a start after a crash. */
class SegmentManifestTest {
  private final NettyRpcServer server = new NettyRpcServer(RpcOptions.create("secret"));
  private final NettyRpcClient client = new NettyRpcClient(RpcOptions.create("secret"));

  @TempDir private Path logPath;
  private UnifiedLog log;
  private Path directory;
  private SegmentManifest manifest;

  @BeforeEach
  void createLog() throws IOException {
    manifest = new SegmentManifest(new LogDirectory(logPath, _ -> false, server, client));
    log = VolatileLogEndsTest.createLog(logPath);
    directory = log.dir().toPath();
    for (int index = 0; index < 3; index++) {
      log.roll();
      log.appendAsLeader(
          MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])), 0);
      recordLog();
    }
  }

  @AfterEach
  void closeLog() {
    log.close();
    server.close();
    client.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void findsASegmentThatVanishesWhileItIsOpen(int index) throws IOException {
    Files.delete(getSegment(index));
    log.roll();
    recordLog();

    assertThat(hasLostRecords()).isTrue();
  }

  @Test
  void findsAShortenedSegmentAfterTrimming() throws IOException {
    trimLog(1);
    recordLog();
    assertThat(hasLostRecords()).isFalse();

    Files.write(getSegment(0), new byte[1]);
    assertThat(hasLostRecords()).isTrue();
  }

  @Test
  @ExpectedFailure(value = "N525", message = "lost records")
  void findsASegmentThatVanishesAfterACrashDuringTrimming() throws IOException {
    trimLog(1);

    Files.delete(getSegment(1));

    assertThat(hasLostRecords()).as("lost records").isTrue();
  }

  @Test
  void acceptsTrimmingAndTruncation() throws IOException {
    trimLog(1);
    assertThat(hasLostRecords()).isFalse();

    recordLog();
    log.truncateTo(2);
    assertThat(hasLostRecords()).isFalse();

    recordLog();
    log.truncateFullyAndStartAt(10, Optional.empty());
    assertThat(hasLostRecords()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void acceptsLogCompaction(int segmentCount) throws IOException {
    LogSegment cleaned = UnifiedLog.createNewCleanedSegment(log.dir(), log.config(), 0);

    log.replaceSegments(List.of(cleaned), log.logSegments().subList(0, segmentCount));

    assertThat(hasLostRecords()).isFalse();
  }

  /** Kafka's recovery changes segments before they can be recorded. */
  @Test
  void discardsTheSizesWhenKafkaLoadsTheLog() throws IOException {
    UnifiedLog closedLog = log;
    closedLog.roll();
    closedLog.close();
    assertThat(ClosedSegments.readSizes(directory)).hasSize(3);

    log = VolatileLogEndsTest.createLog(logPath);
    RecordedLogSegments.recordLogs(List.of(closedLog));

    assertThat(ClosedSegments.readSizes(directory)).isEmpty();
  }

  @Test
  void acceptsAFlippedBitInTheSizes() throws IOException {
    Path file = directory.resolve(ClosedSegments.FILE_NAME);
    for (long position = 0; position < Files.size(file); position++) {
      TestMetadataLogs.flipBit(file, position);
      assertThat(hasLostRecords()).as("position %d", position).isFalse();
      TestMetadataLogs.flipBit(file, position);
    }
  }

  @Test
  void acceptsTheDeletionOfTrimmedSegmentsOnAFullDisk() throws IOException {
    shutDownCleanly();

    manifest.deleteManifestIfUndamaged();
    SegmentFiles.deleteSegmentsBefore(directory, 2);

    assertThat(hasLostRecords()).isFalse();
  }

  @Test
  void acceptsATruncationByAnInterruptedVerification() throws IOException {
    shutDownCleanly();
    assertThat(hasLostRecords()).isFalse();

    SegmentFiles.truncateLog(getSegment(1), 0);

    assertThat(hasLostRecords()).isFalse();
  }

  @Test
  void reportsALostEndUntilARunBegins() throws IOException {
    shutDownCleanly();
    Files.delete(getSegment(3));
    SegmentManifest.Damage damage = manifest.checkSegments();
    assertThat(hasLostRecords()).isTrue();

    manifest.removeGapsAndManifest(damage);

    assertThat(hasLostRecords()).isFalse();
  }

  private void shutDownCleanly() throws IOException {
    Files.createFile(logPath.resolve(".kafka_cleanshutdown"));
    manifest.recordSegments();
  }

  private void trimLog(long offset) throws IOException {
    log.updateHighWatermark(log.logEndOffset());
    log.maybeIncrementLogStartOffset(offset, LogStartOffsetIncrementReason.ClientRecordDeletion);
    assertThat(log.deleteOldSegments()).isPositive();
  }

  private void recordLog() throws IOException {
    RecordedLogSegments.recordLogs(List.of(log));
  }

  private boolean hasLostRecords() throws IOException {
    return manifest.checkSegments().hasLostRecords();
  }

  private Path getSegment(int index) throws IOException {
    return SegmentFiles.listSegments(directory).get(index);
  }
}
