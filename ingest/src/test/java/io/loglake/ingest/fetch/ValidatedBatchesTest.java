package io.loglake.ingest.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.testing.ExpectedFailure;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class ValidatedBatchesTest {
  /** The producer aborted its transaction of epoch 0, and committed that of epoch 1. */
  @Test
  @ExpectedFailure(value = "N186", message = "Expecting no elements of")
  void hidesAnAbortedTransactionWhoseMarkerKafkaDidNotWrite() {
    long producerId = 7;
    ByteBuffer log = ByteBuffer.allocate(1024);
    for (short epoch = 0; epoch < 2; epoch++) {
      log.put(
          MemoryRecords.withTransactionalRecords(
                  epoch, Compression.NONE, producerId, epoch, 0, 0, new SimpleRecord(new byte[1]))
              .buffer());
    }
    log.put(
        MemoryRecords.withEndTransactionMarker(
                2,
                0,
                0,
                producerId,
                (short) 2,
                new EndTransactionMarker(ControlRecordType.COMMIT, 0))
            .buffer());

    ValidatedBatches result =
        ValidatedBatches.splitRecords(
                MemoryRecords.readableRecords(log.flip()), List.of(), 0, true, false)
            .confirmByMarkers(new MarkerIndex());

    assertThat(result.batches())
        .noneMatch(batch -> batch.header().baseOffset() == 0 && batch.isVisible());
  }

  @Test
  void stopsBeforeOffsetsThatLogCompactionRemoved() {
    for (List<Long> secondBatch : List.of(List.of(3L, 4L), List.of(2L, 4L))) {
      MemoryRecords records = createRecords(List.of(List.of(0L, 1L), secondBatch));

      ValidatedBatches result = ValidatedBatches.splitRecords(records, List.of(), 0, false, false);

      assertThat(result.batches()).hasSize(1);
      assertThat(result.error())
          .contains(
              secondBatch.getFirst() == 3 ? "offsets 2 to 2" : "offsets 2 and 4", "cleanup.policy");
      assertThat(ValidatedBatches.splitRecords(records, List.of(), 1, false, true).batches())
          .hasSize(2);
    }
  }

  @Test
  void reportsTheRangeOfALostSegmentAndTheRemedy() {
    MemoryRecords records = createRecords(List.of(List.of(150L, 151L)));

    assertThat(ValidatedBatches.splitRecords(records, List.of(), 100, true, false).error())
        .contains("offsets 100 to 149 are missing", "kafka_allow_compacted = 'true'", "'false'");
  }

  @Test
  void stopsBeforeACompactedBatchFromInsideThePrecedingOne() {
    MemoryRecords records = createRecords(List.of(List.of(0L, 1L), List.of(2L, 4L)));

    ValidatedBatches result = ValidatedBatches.splitRecords(records, List.of(), 1, false, false);

    assertThat(result.batches()).hasSize(1);
    assertThat(result.error()).contains("offsets 2 and 4", "cleanup.policy");
  }

  @Test
  void withholdsAFirstBatchThatNeitherThePositionNorTheNextBatchConfirms() {
    MemoryRecords records = createRecords(List.of(List.of(0L, 1L), List.of(3L, 4L)));

    ValidatedBatches result = ValidatedBatches.splitRecords(records, List.of(), 1, false, false);

    assertThat(result.batches()).isEmpty();
    assertThat(result.error()).contains("offsets 2 to 2");
  }

  @Test
  void acceptsNeitherOfTwoOverlappingBatchesFromInsideTheFirst() {
    MemoryRecords records = createRecords(List.of(List.of(0L, 1L, 2L), List.of(2L, 3L)));

    for (boolean allowsGaps : List.of(false, true)) {
      ValidatedBatches result =
          ValidatedBatches.splitRecords(records, List.of(), 1, false, allowsGaps);

      assertThat(result.batches()).isEmpty();
      assertThat(result.error()).contains("offset 3 is corrupt");
    }
  }

  @Test
  void stopsBeforeABatchThatRepeatsOffsets() {
    MemoryRecords records = createRecords(List.of(List.of(0L, 1L), List.of(0L, 1L, 2L)));

    ValidatedBatches result = ValidatedBatches.splitRecords(records, List.of(), 0, true, true);

    assertThat(result.batches()).hasSize(1);
    assertThat(result.error()).contains("offset 2 is corrupt");
  }

  @Test
  void withholdsAnEarlierBatchWhoseBaseOffsetWasRaisedToThePosition() {
    MemoryRecords records = createRecords(List.of(List.of(3L), List.of(3L)));

    ValidatedBatches result = ValidatedBatches.splitRecords(records, List.of(), 3, true, false);

    assertThat(result.batches()).isEmpty();
    assertThat(result.error()).contains("corrupt");
  }

  @Test
  void withholdsABatchAfterAGapThatTheNextBatchContradicts() {
    MemoryRecords records = createRecords(List.of(List.of(0L), List.of(65L), List.of(2L)));

    ValidatedBatches result = ValidatedBatches.splitRecords(records, List.of(), 0, true, true);

    assertThat(result.batches()).hasSize(1);
    assertThat(result.error()).contains("corrupt");
  }

  @Test
  void flagsTheBatchesBeforeAProducerEpochRisesWithoutAMarker() {
    assertThat(
            listOffsetsWithoutMarker(
                createData(0, 0), createData(1, 0), createData(2, 1), createMarker(3, 2)))
        .containsExactly(0L, 1L);
  }

  @Test
  void flagsNoBatchBeforeAMarkerOfAHigherEpochOrAGap() {
    assertThat(
            listOffsetsWithoutMarker(
                createData(0, 0), createMarker(1, 2), createData(2, 3), createMarker(3, 4)))
        .isEmpty();
    assertThat(listOffsetsWithoutMarker(createData(0, 0), createData(2, 1), createMarker(3, 2)))
        .isEmpty();
  }

  private static List<Long> listOffsetsWithoutMarker(MemoryRecords... batches) {
    ByteBuffer log = ByteBuffer.allocate(1024);
    for (MemoryRecords batch : batches) {
      log.put(batch.buffer());
    }
    ValidatedBatches result =
        ValidatedBatches.splitRecords(
                MemoryRecords.readableRecords(log.flip()), List.of(), 0, true, true)
            .confirmByMarkers(new MarkerIndex());
    assertThat(result.batches()).hasSameSizeAs(batches);
    return result.batches().stream()
        .filter(FetchResult.SourceBatch::lacksMarker)
        .map(batch -> batch.header().baseOffset())
        .toList();
  }

  private static MemoryRecords createData(long offset, int producerEpoch) {
    return MemoryRecords.withTransactionalRecords(
        offset, Compression.NONE, 7, (short) producerEpoch, 0, 0, new SimpleRecord(new byte[1]));
  }

  private static MemoryRecords createMarker(long offset, int producerEpoch) {
    return MemoryRecords.withEndTransactionMarker(
        offset,
        0,
        0,
        7,
        (short) producerEpoch,
        new EndTransactionMarker(ControlRecordType.COMMIT, 0));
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
