package io.loglake.ingest.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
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

  private static List<FetchResult.SourceBatch> createResponse(long baseOffset, int epoch) {
    MemoryRecords records =
        MemoryRecords.withRecords(
            baseOffset, Compression.NONE, epoch, new SimpleRecord(new byte[1]));
    return List.of(new FetchResult.SourceBatch(records.firstBatch(), records.buffer(), true));
  }
}
