package io.loglake.ingest.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

class ValidatedBatchesTest {
  @Test
  void stopsBeforeOffsetsThatLogCompactionRemoved() {
    for (List<Long> secondBatch : List.of(List.of(3L, 4L), List.of(2L, 4L))) {
      MemoryRecords records = createRecords(List.of(List.of(0L, 1L), secondBatch));

      ValidatedBatches result = ValidatedBatches.splitRecords(records, List.of(), 1, false, false);

      assertThat(result.batches()).hasSize(1);
      assertThat(result.error()).contains("offsets 2 and 4", "cleanup.policy");
      assertThat(ValidatedBatches.splitRecords(records, List.of(), 1, false, true).batches())
          .hasSize(2);
    }
  }

  @Test
  void stopsBeforeABatchThatRepeatsOffsets() {
    MemoryRecords records = createRecords(List.of(List.of(0L, 1L), List.of(0L, 1L, 2L)));

    ValidatedBatches result = ValidatedBatches.splitRecords(records, List.of(), 0, true, true);

    assertThat(result.batches()).hasSize(1);
    assertThat(result.error()).contains("offset 2 is corrupt");
  }

  private static MemoryRecords createRecords(List<List<Long>> offsetsByBatch) {
    ByteBuffer buffer = ByteBuffer.allocate(1024);
    for (List<Long> offsets : offsetsByBatch) {
      try (var builder =
          MemoryRecords.builder(
              buffer, Compression.NONE, TimestampType.CREATE_TIME, offsets.getFirst())) {
        offsets.forEach(offset -> builder.appendWithOffset(offset, 1, new byte[1], new byte[1]));
      }
    }
    return MemoryRecords.readableRecords(buffer.flip());
  }
}
