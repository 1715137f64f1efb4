package io.loglake.ingest.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeaderConfirmationTest {
  @ParameterizedTest
  @CsvSource({"0, 2", "1, 3"})
  void returnsOnlyAHeaderThatTwoReplicasHave(long corruptOffset, int corruptEpoch) {
    HeaderConfirmation confirmation = new HeaderConfirmation();
    List<FetchResult.SourceBatch> intact = createResponse(1, 2);

    assertThat(confirmation.confirmBatches(1, createResponse(corruptOffset, corruptEpoch)))
        .isEmpty();
    assertThat(confirmation.confirmBatches(2, intact)).isEmpty();
    assertThat(confirmation.confirmBatches(3, intact)).isEqualTo(intact);
  }

  /** A batch is offset:value, or offset:value:deleteHorizon after a log cleaner rewrote it. */
  @ParameterizedTest
  @CsvSource({
    "different delete horizons, 1:a:100 3:b, 1:a:200 3:b, 2",
    "one delete horizon, 1:a 3:b, 1:a:200 3:b, 2",
    "cleaned less, 3:c, 1:a 2:b 3:c 4:d, 3",
    "no common batch, 9:z, 1:a 2:b, 2",
    "base offset lowered into a gap, 3:a 5:b, 2:a 5:b, 0",
    "base offset raised into a gap, 1:a:100 2:b 9:c, 5:a:200, 0",
    "base offset raised onto another batch, 1:a:100 2:b 3:c, 3:a:200, 0",
    "base offset raised past the end, 1:a:100 2:b, 65:a:200, 0",
    "earlier batch raised to the position, 3:b, 3:a, 0"
  })
  void distinguishesLogCompactionFromCorruption(
      String description, String firstResponse, String secondResponse, int expectedCount) {
    HeaderConfirmation confirmation = new HeaderConfirmation();

    assertThat(confirmation.confirmBatches(1, parseResponse(firstResponse))).isEmpty();
    assertThat(confirmation.confirmBatches(2, parseResponse(secondResponse)))
        .as(description)
        .hasSize(expectedCount);
  }

  @Test
  void rejectsAnAlreadyReadBatchWhoseBaseOffsetMovedIntoAGap() {
    HeaderConfirmation confirmation = new HeaderConfirmation();
    confirmation.confirmBatches(1, parseResponse("1:a"));
    assertThat(confirmation.confirmBatches(2, parseResponse("1:a"))).hasSize(1);
    confirmation.replacePredecessor(parseResponse("1:a").getFirst().header());
    confirmation.clearResponses();

    // Log compaction removed offsets 2 to 4, and node 2 now has batch a at offset 3.
    confirmation.confirmBatches(1, parseResponse("5:b"));

    assertThat(confirmation.confirmBatches(2, parseResponse("3:a 5:b")))
        .extracting(batch -> batch.header().baseOffset())
        .doesNotContain(3L);
  }

  /** Node 2 either compacted two batches away, or passed over a lowered base offset. */
  @ParameterizedTest
  @CsvSource({"1, 1:a 2:b 3:c, 3", "2, 3:c, 1", "3, 3:c, 1"})
  void asksAgainBeforeSkippingABatchOfAnotherReplica(
      int nextNodeId, String nextResponse, int expectedCount) {
    HeaderConfirmation confirmation = new HeaderConfirmation();
    confirmation.confirmBatches(1, parseResponse("1:a 2:b 3:c"));

    assertThat(confirmation.confirmBatches(2, parseResponse("3:c"))).isEmpty();
    assertThat(confirmation.hasContradiction(2)).isFalse();
    assertThat(confirmation.confirmBatches(nextNodeId, parseResponse(nextResponse)))
        .hasSize(expectedCount);
  }

  private static List<FetchResult.SourceBatch> parseResponse(String text) {
    return Stream.of(text.split(" ")).map(batch -> createBatch(batch.split(":"))).toList();
  }

  private static FetchResult.SourceBatch createBatch(String[] fields) {
    MemoryRecordsBuilder builder =
        new MemoryRecordsBuilder(
            new ByteBufferOutputStream(128),
            RecordBatch.MAGIC_VALUE_V2,
            Compression.NONE,
            TimestampType.CREATE_TIME,
            Long.parseLong(fields[0]),
            RecordBatch.NO_TIMESTAMP,
            RecordBatch.NO_PRODUCER_ID,
            RecordBatch.NO_PRODUCER_EPOCH,
            RecordBatch.NO_SEQUENCE,
            false,
            false,
            0,
            128,
            fields.length > 2 ? Long.parseLong(fields[2]) : RecordBatch.NO_TIMESTAMP);
    builder.append(new SimpleRecord(0, fields[1].getBytes(StandardCharsets.UTF_8)));
    MemoryRecords records = builder.build();
    return new FetchResult.SourceBatch(records.firstBatch(), records.buffer(), true);
  }

  private static List<FetchResult.SourceBatch> createResponse(long baseOffset, int epoch) {
    MemoryRecords records =
        MemoryRecords.withRecords(
            baseOffset, Compression.NONE, epoch, new SimpleRecord(new byte[1]));
    return List.of(new FetchResult.SourceBatch(records.firstBatch(), records.buffer(), true));
  }
}
