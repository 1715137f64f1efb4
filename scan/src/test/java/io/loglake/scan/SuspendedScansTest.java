package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableChange;
import io.loglake.engine.memory.QueryContext;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.engine.plan.PlanNode;
import io.loglake.scan.Plans.Measure;
import io.loglake.scan.streaming.StreamingPolicy;
import io.loglake.workload.EventBatchBuilder;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventSchema;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scans of different shards, each of which loses its core after its first load. */
class SuspendedScansTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;
  private static final int SHARD_COUNT = 8;

  private final Plans plans = new Plans(EventSchema.TABLE_SCHEMA);
  private final PlanNode plan =
      Plans.aggregate(
          plans.scan(List.of()), List.of(plans.column("page")), List.of(Measure.of("count")));
  private final CompletableFuture<Boolean> isResumed = new CompletableFuture<>();
  private final AtomicInteger suspendedCount = new AtomicInteger();

  /** The memory is smaller than the blocks of any two shards. */
  @ParameterizedTest
  @CsvSource({"P2D, 1", "PT1H, 8"})
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void referenceOnlyTheOldBlocksThatFit(Duration age, int expectedCount, @TempDir Path directory)
      throws InterruptedException {
    try (TestTable table =
        new TestTable(EventSchema.TABLE_SCHEMA, directory, Map.of("cache.memory_size", "1KiB"))) {
      appendRows(table, NOW_MILLIS - age.toMillis());
      List<CompletableFuture<Void>> scans =
          IntStream.range(0, SHARD_COUNT)
              .mapToObj(
                  index ->
                      CompletableFuture.runAsync(
                          () -> checkScan(table, index), Thread::startVirtualThread))
              .toList();
      while (suspendedCount.get() + table.meters.get("loglake.cache.waiting.scans").gauge().value()
          < SHARD_COUNT) {
        Thread.sleep(1);
      }
      int admittedCount = suspendedCount.get();

      isResumed.complete(true);

      scans.forEach(CompletableFuture::join);
      assertThat(admittedCount).isEqualTo(expectedCount);
      assertThat(table.meters.get("loglake.cache.admitted.bytes").gauge().value()).isZero();
    }
  }

  private void checkScan(TestTable table, int index) {
    int bucketCount = Buckets.BUCKET_COUNT / SHARD_COUNT;
    Shard shard = Shard.of(new BucketRange(index * bucketCount, (index + 1) * bucketCount));
    assertThat(
            table.execute(
                plan, table.getSnapshot(), List.of(shard), createContext(), StreamingPolicy.NEVER))
        .containsExactlyInAnyOrderElementsOf(
            TestTable.executeGeneric(plan, table.readRows(table.getSnapshot().files(), shard)));
  }

  private QueryContext createContext() {
    QueryContext context = new SimpleQueryContext();
    return Reflection.newProxy(
        QueryContext.class,
        (_, method, arguments) -> {
          if (arguments != null && arguments[0] == QueryContext.Counter.CACHE_MISSES) {
            suspendedCount.incrementAndGet();
            isResumed.join();
          }
          return method.invoke(context, arguments);
        });
  }

  private static void appendRows(TestTable table, long startMillis) {
    EventBatchBuilder rows = new EventBatchBuilder(10_000);
    new EventGenerator(3, 1000, 5000, false, 0)
        .generateEvents(
            startMillis,
            startMillis + 3000,
            _ -> true,
            event -> rows.appendEvent(event, 0, rows.getRowCount()));
    table.commitChange(
        TableChange.Operation.APPEND,
        List.of(table.writeFile(2, List.of(rows.build()))),
        List.of());
  }
}
