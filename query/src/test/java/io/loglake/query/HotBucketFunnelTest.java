package io.loglake.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.vector.Vectors;
import io.loglake.query.layout.LayoutReader;
import io.loglake.query.worker.Protocol;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the stages that a funnel runs on the stripes of two hot buckets. */
@Timeout(120)
class HotBucketFunnelTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long HOT_KEY = 1;
  private static final long OTHER_HOT_KEY = 2;
  private static final int HOT_KEY_ROW_COUNT = 40_000;

  /** An ordinary key in the bucket of {@link #HOT_KEY}. */
  private static final long LIGHT_KEY =
      LongStream.iterate(3, key -> key + 1)
          .filter(key -> Buckets.computeBucket(key) == Buckets.computeBucket(HOT_KEY))
          .findFirst()
          .orElseThrow();

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws InterruptedException {
    cluster = new TestCluster();
    TestCluster.runStatement(
        cluster.openSession(),
        "CREATE TABLE events (user_id BIGINT, event_time TIMESTAMP(3), step INTEGER)"
            + " WITH (time_column = 'event_time', bucket_by = 'user_id')");
    List<long[]> events = new ArrayList<>();
    for (int index = 0; index < HOT_KEY_ROW_COUNT; index++) {
      events.add(new long[] {HOT_KEY, index * 6, index % 2});
      events.add(new long[] {OTHER_HOT_KEY, index * 6, index % 2});
    }
    // The chains of steps 0 to 1 of the light key, and of 2 to 3 of the hot key, span stripes.
    events.add(new long[] {LIGHT_KEY, 29_000, 0});
    events.add(new long[] {LIGHT_KEY, 31_000, 1});
    events.add(new long[] {HOT_KEY, 29_000, 2});
    events.add(new long[] {HOT_KEY, 31_000, 3});
    // The light key has these steps in the wrong order.
    events.add(new long[] {LIGHT_KEY, 31_000, 4});
    events.add(new long[] {LIGHT_KEY, 29_000, 5});
    // This chain ends after the other rows of the hot key.
    events.add(new long[] {HOT_KEY, 239_999, 6});
    events.add(new long[] {HOT_KEY, 240_001, 7});
    List<Column> columns = cluster.getTable("events").schema().columns();
    List<List<Object>> rows = new ArrayList<>();
    for (long[] event : events) {
      Map<String, Object> values =
          Map.of("user_id", event[0], "event_time", START_MILLIS + event[1], "step", event[2]);
      rows.add(columns.stream().map(column -> values.getOrDefault(column.name(), 0L)).toList());
    }
    cluster.appendFile(
        "events", Vectors.createBatch(columns.stream().map(Column::type).toList(), rows));
    cluster.startNodes(directory, 4, Map.of("query.min_shard_rows", "1500"));
    LayoutReader layouts = new LayoutReader(cluster.catalog);
    while (layouts.getLayout(cluster.getTable("events").tableId()).entries().size() == 1) {
      Thread.sleep(50);
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "4, 1"})
  void decidesTheOrdinaryKeysOfAHotBucketInOneStage(int firstStep, int expectedLevel) {
    List<List<Protocol.TaskRequest>> stages =
        runFunnel(firstStep, "", List.of(LIGHT_KEY, (long) expectedLevel));

    assertThat(stages).hasSize(1);
  }

  @Test
  void fetchesEventsOnlyFromTheBucketOfAnUndecidedHotKey() {
    List<List<Protocol.TaskRequest>> stages = runFunnel(2, "", List.of(HOT_KEY, 2L));

    assertThat(stages).hasSize(2);
    assertThat(stages.getLast())
        .noneMatch(Protocol.TaskRequest::isLookup)
        .flatMap(Protocol.TaskRequest::shards)
        .allMatch(shard -> shard.buckets().contains(Buckets.computeBucket(HOT_KEY)));
  }

  @Test
  void findsAChainBetweenAStripeWithManyRowsOfAKeyAndOneWithFew() {
    runFunnel(6, "WHERE event_time >= TIMESTAMP '2027-01-15 08:03:30'", List.of(HOT_KEY, 2L));
  }

  /** Checks the result, and returns the remote tasks on stripes by stage, in order. */
  private static List<List<Protocol.TaskRequest>> runFunnel(
      int firstStep, String whereClause, List<Long> expectedRow) {
    Map<ByteBuffer, List<Protocol.TaskRequest>> tasksByFragment = new LinkedHashMap<>();
    cluster.requestObserver =
        (method, message) -> {
          ByteBuffer frames = ByteBuffer.wrap(message);
          if (method.equals(Protocol.RUN_TASK)
              && Protocol.readValue(frames, Protocol.TaskRequest.class)
                  instanceof Protocol.TaskRequest task
              && task.shards().stream().anyMatch(shard -> shard.stripeCount() > 1)) {
            synchronized (tasksByFragment) {
              tasksByFragment.computeIfAbsent(frames, _ -> new ArrayList<>()).add(task);
            }
          }
        };
    String sql =
        "SELECT user_id, window_funnel(INTERVAL '1' MINUTE, event_time, step = %d, step = %d) FROM events %s GROUP BY 1"
            .formatted(firstStep, firstStep + 1, whereClause);

    assertThat(TestCluster.runStatement(cluster.openSession(), sql))
        .contains(expectedRow.toString())
        .isEqualTo(TestCluster.runStatement(cluster.openReferenceSession(), sql));
    synchronized (tasksByFragment) {
      return List.copyOf(tasksByFragment.values());
    }
  }
}
