package io.loglake.ingest.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.ingest.fetch.FetchResult.SourceBatch;
import io.loglake.testing.ExpectedFailure;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaVoteTest {
  private static final int BATCH_OFFSET_COUNT = 5;
  private static final long UNMARKED_OFFSET = 10;

  /** A batch is offset:recordCount or offset:aborted. The first response is the one to decide. */
  @ParameterizedTest
  @CsvSource({
    "records that a majority has, 3, 0:5 5:2 | 0:5 5:5 | 0:5 5:5, 0",
    "records that a majority lacks, 3, 0:5 5:2 | 0:5 5:2, 0 5",
    "no second response for a rewritten batch, 3, 0:5 5:2, ''",
    "more records than the majority, 3, 5:4 | 5:2 | 5:2, 5",
    "removed on one replica and aborted on one, 3, 10:5 20:5 | 20:5 | 10:aborted 20:5, 20",
    "a response that ends earlier abstains, 3, 0:5 10:5 20:5 | 0:5 20:5 | 0:5, 0",
    "two replicas do not vote, 2, 10:5 20:5 | 20:5, 10 20",
    "a tie reads the batch, 4, 10:5 20:5 | 10:5 20:5 | 20:5 | 20:5, 10 20",
    "two of five do not confirm a gap, 5, 0:5 20:5 | 0:5 20:5, ''",
    "a log without gaps needs no quorum, 3, 0:5 5:5 | 0:5, 0 5",
    "two of five are no majority, 5, 10:5 20:5 | 20:5 | 20:5, ''"
  })
  void returnsTheBatchesThatAMajorityAccepts(
      String description, int replicaCount, String responses, String expectedOffsets) {
    assertThat(decideFirstResponse(new ReplicaVote(), replicaCount, responses))
        .as(description)
        .isEqualTo(expectedOffsets);
  }

  @ParameterizedTest
  @CsvSource({
    "two responses decide nothing, 3, 0:2 10:5 20:5 | 0:5 20:5, 0 10 20",
    "records that a majority has, 3, 0:2 | 0:5 | 0:5, ''",
    "a batch that a majority has, 3, 0:5 20:5 | 0:5 5:5 20:5 | 0:5 5:5 20:5, 0",
    "a batch that a majority lacks, 3, 10:5 20:5 | 20:5 | 20:5, 20",
    "three of four omit a batch, 4, 10:5 20:5 | 20:5 | 20:5, 20",
    "three of four reject a version, 4, 0:2 | 0:5 | 0:5, ''",
    "a tie rejects no version, 4, 0:2 | 0:2 | 0:5 | 0:5, 0",
    "a tie does not end the response, 5, 0:5 20:5 | 0:5 20:5 | 0:5 5:5 20:5 | 0:5 5:5 20:5, 0 20",
    "a later batch needs a majority, 4, 0:5 10:5 20:5 | 0:5 20:5 | 0:5, 0"
  })
  void appliesTheRecordedVotesAfterAbandonment(
      String description, int replicaCount, String responses, String expectedOffsets) {
    var vote = new ReplicaVote();
    IntStream.of(1, 1, 1, 2).forEach(vote::recordRejection);

    assertThat(decideFirstResponse(vote, replicaCount, responses))
        .as(description)
        .isEqualTo(expectedOffsets);
  }

  private static String decideFirstResponse(ReplicaVote vote, int replicaCount, String responses) {
    List<List<SourceBatch>> parsed =
        Stream.of(responses.split(" \\| "))
            .map(text -> Stream.of(text.split(" ")).map(ReplicaVoteTest::parseBatch).toList())
            .toList();
    for (int nodeId = 0; nodeId < parsed.size(); nodeId++) {
      vote.recordResponse(nodeId, parsed.get(nodeId));
    }

    List<SourceBatch> decided =
        vote.decideBatches(
            0, parsed.getFirst(), replicaCount, header -> header.baseOffset() == UNMARKED_OFFSET);

    return decided.stream()
        .filter(SourceBatch::isVisible)
        .map(batch -> Long.toString(batch.header().baseOffset()))
        .collect(Collectors.joining(" "));
  }

  @Test
  void rejectsAVersionThatLacksARecordOfTheMajority() {
    List<SourceBatch> staleBatches = List.of(createBatch(0, IntStream.of(2, 3, 4), true));
    var vote = new ReplicaVote();
    vote.recordResponse(0, List.of(createBatch(0, IntStream.of(0, 4), true)));
    vote.recordResponse(1, List.of(createBatch(0, IntStream.of(0, 4), true)));
    vote.recordResponse(2, staleBatches);

    assertThat(vote.decideBatches(2, staleBatches, 3, _ -> false)).as("accepted batches").isEmpty();
  }

  @Test
  void acceptsTheLargerVersionOfTwoIntactReplicasBesideAStaleOne() {
    List<SourceBatch> batches = List.of(createBatch(0, IntStream.of(0, 1, 4), true));
    var vote = new ReplicaVote();
    vote.recordResponse(0, batches);
    vote.recordResponse(1, List.of(createBatch(0, IntStream.of(0, 4), true)));
    vote.recordResponse(2, List.of(createBatch(0, IntStream.of(1, 2, 3, 4), true)));

    assertThat(vote.decideBatches(0, batches, 3, _ -> false)).isEqualTo(batches);
  }

  @Test
  @ExpectedFailure(value = "N990", message = "An accepted response")
  void continuesIfEachVersionLacksARecordOfTheMajority() {
    List<List<SourceBatch>> responses =
        Stream.of(IntStream.of(0, 1, 4), IntStream.of(1, 2, 4), IntStream.of(0, 2, 4))
            .map(deltas -> List.of(createBatch(0, deltas, true)))
            .toList();
    var vote = new ReplicaVote();
    IntStream.range(0, 3).forEach(nodeId -> vote.recordResponse(nodeId, responses.get(nodeId)));
    IntStream.of(0, 1, 2, 0, 1, 2, 0).forEach(vote::recordRejection);

    assertThat(IntStream.range(0, 3))
        .as("An accepted response")
        .anyMatch(
            nodeId -> !vote.decideBatches(nodeId, responses.get(nodeId), 3, _ -> false).isEmpty());
  }

  private static SourceBatch parseBatch(String text) {
    long baseOffset = Long.parseLong(text.substring(0, text.indexOf(':')));
    boolean isAborted = text.endsWith("aborted");
    int recordCount =
        isAborted ? BATCH_OFFSET_COUNT : Integer.parseInt(text.substring(text.indexOf(':') + 1));
    return createBatch(
        baseOffset,
        IntStream.range(BATCH_OFFSET_COUNT - recordCount, BATCH_OFFSET_COUNT),
        !isAborted);
  }

  private static SourceBatch createBatch(
      long baseOffset, IntStream offsetDeltas, boolean isVisible) {
    MemoryRecordsBuilder builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(256), Compression.NONE, TimestampType.CREATE_TIME, baseOffset);
    offsetDeltas.forEach(
        delta -> builder.appendWithOffset(baseOffset + delta, new SimpleRecord(new byte[1])));
    MemoryRecords records = builder.build();
    return new SourceBatch(records.firstBatch(), records.buffer(), isVisible);
  }
}
