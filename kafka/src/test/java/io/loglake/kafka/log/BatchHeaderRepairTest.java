package io.loglake.kafka.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.OptionalInt;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each batch has two records. By the epoch checkpoint, epoch 1 starts at offset 4. */
class BatchHeaderRepairTest {
  @TempDir private Path directory;

  @Test
  void restoresEveryBitThatTheChecksumOmitsAndChangesNoOther() throws IOException {
    byte[] log = Bytes.concat(createBatch(0, 0), createBatch(2, 0), createBatch(4, 1));
    for (int bitIndex = 0; bitIndex < log.length * Byte.SIZE; bitIndex++) {
      int byteIndex = bitIndex / Byte.SIZE;
      byte[] corrupt = log.clone();
      corrupt[byteIndex] ^= (byte) (1 << (bitIndex % Byte.SIZE));

      assertThat(repairLog(corrupt, 6))
          .as("bitIndex=%d", bitIndex)
          .isEqualTo(
              byteIndex % (log.length / 3) < Records.HEADER_SIZE_UP_TO_MAGIC ? log : corrupt);
    }
  }

  @Test
  void keepsTheGapsOfACompactedLog() throws IOException {
    byte[] log =
        Bytes.concat(createBatch(1, 0), createBatch(4, 1), createBatch(6, 1), createBatch(9, 1));

    assertThat(repairLog(log, 11)).isEqualTo(log);
    assertThat(repairLog(log, BatchHeaderRepair.UNKNOWN_OFFSET)).isEqualTo(log);
  }

  @Test
  void keepsTheEpochOfAdjacentBatchesThatContradictTheCheckpoint() throws IOException {
    byte[] log = Bytes.concat(createBatch(0, 1), createBatch(2, 1), createBatch(4, 1));

    assertThat(repairLog(log, 6)).isEqualTo(log);
  }

  private byte[] repairLog(byte[] log, long endOffset) throws IOException {
    Path segment = Files.write(directory.resolve("0.log"), log, StandardOpenOption.CREATE);
    try (FileChannel channel =
        FileChannel.open(segment, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      new BatchHeaderRepair(
              segment,
              channel,
              log.length,
              endOffset,
              offset -> OptionalInt.of(offset < 4 ? 0 : 1),
              new ReentrantLock())
          .repairAllHeaders();
    }
    return Files.readAllBytes(segment);
  }

  private static byte[] createBatch(long baseOffset, int epoch) {
    SimpleRecord record = new SimpleRecord(new byte[1]);
    return Utils.toArray(
        MemoryRecords.withRecords(baseOffset, Compression.NONE, epoch, record, record).buffer());
  }
}
