package io.loglake.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.SourcePosition.OpenTransaction;
import io.loglake.ingest.StoppedPartition;
import io.loglake.ingest.fetch.FetchResult.SourceBatch;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class OpenTransactionsTest {
  private static final long PRODUCER_ID = 7;

  @Test
  void stopsIfTheProducerEpochRisesWithoutAMarker() {
    PartitionTask task = readBatches(createBatch(0, 0));

    assertThat(task.findStopReason(createBatch(1, 1))).contains("from offset 0", "no marker");
    assertThat(task.findStopReason(createBatch(1, 0))).isNull();
  }

  @Test
  void stopsAtAMarkerThatContradictsSavedRows() {
    assertThat(
            readBatches(createBatch(0, 0)).findStopReason(createMarker(1, ControlRecordType.ABORT)))
        .contains("from offset 0 were saved as committed", "opposite outcome at offset 1");
  }

  @Test
  void acceptsAHigherEpochInAndAfterAMarker() {
    PartitionTask task =
        readBatches(
            createBatch(0, 0), createMarker(1, ControlRecordType.COMMIT), createBatch(2, 1));

    assertThat(task.position.openTransactions())
        .containsExactly(new OpenTransaction(PRODUCER_ID, (short) 1, 2, false, false));
  }

  @Test
  void acceptsAGapThatMayHaveHeldTheMarker() {
    assertThat(readBatches(createBatch(0, 0)).findStopReason(createBatch(2, 1))).isNull();
  }

  @Test
  void takesNoOutcomeFromABatchThatAnotherReplicaHasRemoved() {
    SourceBatch batch = createBatch(1, 0);
    PartitionTask task =
        readBatches(
            createBatch(0, 0), new SourceBatch(batch.header(), batch.bytes(), false, null, true));

    assertThat(task.findStopReason(createMarker(2, ControlRecordType.COMMIT))).isNull();
  }

  @Test
  void passesOnlyUnfinishedTransactionsThroughAStripe() {
    var finished = new OpenTransaction(PRODUCER_ID, (short) 0, 0, false, false);
    var unfinished = new OpenTransaction(PRODUCER_ID + 1, (short) 0, 0, true, false);
    List<OpenTransaction> inherited = List.of(finished, unfinished);

    ReadSession.Range committing =
        readBatches(createMarker(0, ControlRecordType.COMMIT)).takeRange();
    ReadSession.Range aborting = readBatches(createMarker(0, ControlRecordType.ABORT)).takeRange();

    assertThat(committing.inheritTransactions(inherited).end().openTransactions())
        .containsExactly(unfinished);
    assertThat(aborting.inheritTransactions(inherited)).isNull();
  }

  @Test
  void stopsBeforeATransactionWithoutAMarkerUntilOneResume() {
    PartitionTask task = readBatches();
    SourceBatch first = createBatchWithoutMarker(0, 0);
    assertThat(task.findStopReason(first)).contains("no marker", "from offset 0");

    var stop = new StoppedPartition(0, task.position, "", task.listResumeTransactions(first));
    task.startSession(stop.createResumePosition(task.position));
    for (SourceBatch batch :
        List.of(
            first,
            createBatchWithoutMarker(1, 0),
            createBatch(2, 1),
            createMarker(3, ControlRecordType.COMMIT))) {
      assertThat(task.findStopReason(batch)).isNull();
      task.advancePosition(batch, batch.header().nextOffset());
    }

    assertThat(task.findStopReason(createBatchWithoutMarker(4, 2))).contains("from offset 4");
  }

  @Test
  void resumesOneProducerEpochAcrossGaps() {
    PartitionTask task = readBatches();
    SourceBatch first = createBatchWithoutMarker(5, 0);
    task.startSession(task.position.withOpenTransactions(task.listResumeTransactions(first)));

    for (SourceBatch batch : List.of(first, createBatchWithoutMarker(9, 0))) {
      assertThat(task.findStopReason(batch)).isNull();
      task.advancePosition(batch, batch.header().nextOffset());
    }

    assertThat(task.findStopReason(createBatchWithoutMarker(10, 1))).contains("from offset 10");
  }

  private static SourceBatch createBatchWithoutMarker(long offset, int producerEpoch) {
    SourceBatch batch = createBatch(offset, producerEpoch);
    return new SourceBatch(batch.header(), batch.bytes(), true, offset + 1);
  }

  private static PartitionTask readBatches(SourceBatch... batches) {
    var task = new PartitionTask(new PartitionShare(0, 100, 0, 2));
    task.startSession(new SourcePosition("topic", 0, -1));
    for (SourceBatch batch : batches) {
      assertThat(task.findStopReason(batch)).isNull();
      task.advancePosition(batch, batch.header().nextOffset());
    }
    return task;
  }

  private static SourceBatch createBatch(long offset, int producerEpoch) {
    MemoryRecords records =
        MemoryRecords.withTransactionalRecords(
            offset,
            Compression.NONE,
            PRODUCER_ID,
            (short) producerEpoch,
            0,
            0,
            new SimpleRecord(new byte[1]));
    return new SourceBatch(records.firstBatch(), records.buffer(), true);
  }

  private static SourceBatch createMarker(long offset, ControlRecordType type) {
    MemoryRecords records =
        MemoryRecords.withEndTransactionMarker(
            offset, 0, 0, PRODUCER_ID, (short) 1, new EndTransactionMarker(type, 0));
    return new SourceBatch(records.firstBatch(), records.buffer(), false);
  }
}
