package io.loglake.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.table.SourcePosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Opens the version 1 form of each property that ingest stores in the catalog. */
class VersionedPropertyTest {
  private static final String TOPIC_ID = "q1Sh-9_ISia_zwGINzRvyQ";

  @Test
  void readsVersion1() {
    assertThat(
            decodeVersion1(
                "{'topicName':'t','topicId':'id','partitionCount':2,'partitionsByWriter':{'a':[1]},'stripesByPartition':{'0':{'writerIds':['a','b'],'length':5}}}",
                Assignment.class))
        .isEqualTo(
            new Assignment(
                "t",
                "id",
                2,
                Map.of("a", List.of(1)),
                Map.of(0, new Assignment.Stripes(List.of("a", "b"), 5))));
    assertThat(
            decodeVersion1(
                "{'partition':1,'position':{'topicId':'id','nextOffset':7,'leaderEpoch':2},'resumeOffset':9,'reason':'r'}",
                StoppedPartition.class))
        .isEqualTo(new StoppedPartition(1, new SourcePosition("id", 7, 2), "r"));
    assertThat(
            decodeVersion1(
                "{'tableId':1,'topicId':'id','endOffsets':{'0':4}}", DroppedRecords.class))
        .isEqualTo(
            new DroppedRecords(
                1, "id", Map.of(0, 4L), null, null, Map.of(), Map.of(), false, null));
    assertThat(
            decodeVersion1(
                "{'topicId':'id','offsetsByPartition':{'0':4},'topicName':'t'}",
                InitialOffsets.class))
        .isEqualTo(new InitialOffsets("id", Map.of(0, 4L), "t"));
    assertThat(
            decodeVersion1(
                "{'clusterId':'c','controllerCount':1,'brokers':[{'nodeId':'n','clientAddress':'h:1','controllerAddress':'h:2','rpcAddress':'h:3'}]}",
                KafkaRegistry.class))
        .isEqualTo(
            new KafkaRegistry("c", 1, List.of(new KafkaRegistry.Broker("n", "h:1", "h:2", "h:3"))));
  }

  @Test
  void storesTheTransactionsOfAResume() {
    var stop =
        new StoppedPartition(
            1,
            new SourcePosition("id", 7, 2),
            "r",
            List.of(
                new SourcePosition.OpenTransaction(3, (short) 4, 5, true, false),
                new SourcePosition.OpenTransaction(6, (short) 0, 7, false, true)));

    assertThat(VersionedProperty.decode(VersionedProperty.encode(stop), StoppedPartition.class))
        .isEqualTo(stop);
  }

  @Test
  void rejectsAnUnknownVersion() {
    assertThatThrownBy(
            () -> VersionedProperty.decode("{\"formatVersion\":3,\"value\":1}", Long.class))
        .hasMessageContaining("formatVersion=3");
  }

  private static <T> T decodeVersion1(String value, Class<T> type) {
    return VersionedProperty.decode(
        ("{'formatVersion':1,'value':" + value + "}").replace('\'', '"'), type);
  }

  @Test
  void storesThePositionsOfTheMostPartitions() {
    Random random = new Random(1);
    Map<Integer, SourcePosition> start = createPositions(random);
    Map<Integer, SourcePosition> end = createPositions(random);
    var records =
        new DroppedRecords(
            1,
            TOPIC_ID,
            Maps.transformValues(end, SourcePosition::nextOffset),
            Maps.transformValues(start, SourcePosition::nextOffset),
            Maps.transformValues(end, position -> position.nextOffset() - 100),
            end,
            start,
            false,
            null);
    var property = new VersionedProperty<>(new LocalCatalog(), "key", DroppedRecords.class);
    assertThat(property.compareAndSet(0, records)).isTrue();

    assertThat(property.read().value()).isEqualTo(records);
  }

  private static Map<Integer, SourcePosition> createPositions(Random random) {
    Map<Integer, SourcePosition> positions = new HashMap<>();
    for (int partition = 0; partition < 9990; partition++) {
      long offset = random.nextLong(1000, 1L << 36);
      long timestampMillis = 1_800_000_000_000L + random.nextInt(1_000_000);
      positions.put(
          partition,
          new SourcePosition(
              TOPIC_ID,
              offset,
              random.nextInt(50),
              new SourcePosition.Fingerprint(
                  offset - random.nextInt(1, 500),
                  offset,
                  random.nextLong(1L << 32),
                  timestampMillis),
              List.of(),
              null,
              new SourcePosition.ReadSpan(random.nextLong(offset), timestampMillis)));
    }
    return positions;
  }
}
