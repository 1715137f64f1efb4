package io.loglake.kafka.patch;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.loglake.kafka.log.VolatileLogEndsTest;
import io.loglake.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnknownProducersTest {
  /** The log of another Kafka cluster gets batch 1 after batch 0 had a retriable error. */
  @Test
  @ExpectedFailure(value = "N326", message = "Expecting code to raise a throwable")
  void refusesALaterBatchOfANewProducerWithoutThePatch(@TempDir Path directory) throws IOException {
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, 7, (short) 0, 1, new SimpleRecord(new byte[1]));
    try (UnifiedLog log = VolatileLogEndsTest.createLog(directory)) {
      assertThatThrownBy(() -> log.appendAsLeader(batch, 0)).isInstanceOf(ApiException.class);
    }
  }

  @Test
  void acceptsTheRetriesOfManyForgottenProducers(@TempDir Path directory) throws IOException {
    var producers = new UnknownProducers();
    var partition = new TopicIdPartition(Uuid.ONE_UUID, 0, "events");
    List<RecordBatch> batches =
        LongStream.range(0, 50_000)
            .<RecordBatch>mapToObj(
                id ->
                    MemoryRecords.withIdempotentRecords(
                            Compression.NONE, id, (short) 0, 5, new SimpleRecord(new byte[1]))
                        .firstBatch())
            .toList();
    try (UnifiedLog log = VolatileLogEndsTest.createLog(directory)) {
      assertEquals(
          batches.size(),
          batches.stream()
              .filter(batch -> producers.shouldRefuseBatch(partition, log, batch))
              .count(),
          "refused first attempts");
      assertEquals(
          0,
          batches.stream()
              .filter(batch -> producers.shouldRefuseBatch(partition, log, batch))
              .count(),
          "refused retries");
    }
  }
}
