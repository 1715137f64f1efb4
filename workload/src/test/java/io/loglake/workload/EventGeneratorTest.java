package io.loglake.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import io.loglake.core.Json;
import io.loglake.core.table.Column;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EventGeneratorTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private final EventGenerator generator = EventGenerator.create(7, 5000);

  @Test
  void streamsTheSameEventsAsSessionOrder() {
    List<Long> expectedIds = new ArrayList<>();
    generator.generateEvents(
        START_MILLIS,
        START_MILLIS + 30_000,
        _ -> true,
        event -> expectedIds.add(event.getEventId()));
    List<Long> streamedIds = new ArrayList<>();
    EventStream stream = new EventStream(generator, START_MILLIS, _ -> true);
    stream.advanceTo(START_MILLIS + 12_345, event -> streamedIds.add(event.getEventId()));
    stream.advanceTo(START_MILLIS + 30_000, event -> streamedIds.add(event.getEventId()));

    assertThat(new HashSet<>(expectedIds)).hasSize(expectedIds.size());
    assertThat(streamedIds.stream().sorted().toList())
        .isEqualTo(expectedIds.stream().sorted().toList());
  }

  @Test
  void followsTheReferenceDistributions() {
    Map<String, Double> counts = new HashMap<>();
    EventJsonEncoder encoder = new EventJsonEncoder();
    generator.generateEvents(
        START_MILLIS,
        START_MILLIS + 400_000,
        _ -> true,
        event -> {
          counts.merge("rows", 1.0, Double::sum);
          counts.merge("bytes", (double) encoder.encodeEvent(event).length, Double::sum);
          counts.merge(EventSchema.EVENT_TYPES.get(event.getEventTypeIndex()), 1.0, Double::sum);
          counts.merge(
              event.isBot() ? "bot" : event.getUserId() == Session.NULL ? "anonymous" : "user",
              1.0,
              Double::sum);
          counts.merge(
              "late",
              event.getArrivalMillis() - event.getEventTimeMillis() >= 5000 ? 1.0 : 0,
              Double::sum);
        });

    double rowCount = counts.get("rows");
    assertThat(rowCount).isCloseTo(2e6, within(5e4));
    assertThat(counts.get("bytes") / rowCount).isBetween(400.0, 480.0);
    assertThat(counts.get("impression") / rowCount).isCloseTo(0.4, within(0.005));
    assertThat(counts.get("purchase") / rowCount).isCloseTo(0.003, within(0.0003));
    assertThat(counts.get("bot") / rowCount).isCloseTo(0.1, within(0.01));
    assertThat(counts.get("anonymous") / rowCount).isCloseTo(0.02, within(0.005));
    assertThat(counts.get("late") / rowCount).isCloseTo(0.02, within(0.001));
  }

  @Test
  void encodesTheSameValuesAsJsonAndAsColumns() {
    EventBatchBuilder builder = new EventBatchBuilder(10_000);
    EventJsonEncoder encoder = new EventJsonEncoder();
    List<JsonNode> objects = new ArrayList<>();
    generator.generateEvents(
        START_MILLIS,
        START_MILLIS + 1000,
        _ -> true,
        event -> {
          builder.appendEvent(event, 0, objects.size());
          objects.add(Json.decode(encoder.encodeEvent(event), JsonNode.class));
        });
    Batch batch = builder.build();

    for (int index = 0; index < 18; index++) {
      Column column = EventSchema.TABLE_SCHEMA.columns().get(index);
      for (int row = 0; row < batch.rowCount(); row++) {
        JsonNode field = objects.get(row).get(column.name());
        String expectedJson =
            field.isDouble() ? Long.toString(Math.round(field.asDouble() * 100)) : field.toString();
        assertThat(Json.encode(Vectors.getValue(batch.getColumn(index), column.type(), row)))
            .asString(StandardCharsets.UTF_8)
            .isEqualTo(expectedJson);
      }
    }
  }
}
