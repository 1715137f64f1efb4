package io.loglake.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.cache.block.BlockKey;
import io.loglake.cache.column.TableCodecs;
import io.loglake.cache.shard.TableCache;
import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Shard;
import io.loglake.engine.memory.QueryContext.Counter;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.scan.ModelQueries.Query;
import io.loglake.scan.streaming.StreamingPolicy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When a shard's chain index is built, used and dropped. */
class ChainIndexTest {
  private static final List<Shard> SHARDS = List.of(Shard.of(BucketRange.ALL));
  private static final int MAX_REQUEST_COUNT = 200;

  private final Random random = new Random(1);
  private ModelTable model;

  @BeforeEach
  void createTable(@TempDir Path directory) {
    model =
        new ModelTable(
            random, directory, Map.of("cache.segment_rows", "40000", "scan.result_reuse", "never"));
    model.appendRows(10_000, 20);
    // A scan between the commits keeps the files in separate segments.
    checkFunnel();
    model.appendRows(10_000, 20);
    assertThat(repeatUntilIndexed()).isGreaterThan(50);
  }

  @AfterEach
  void closeTable() {
    model.close();
  }

  @Test
  void continuesFromTheIndexAfterLateRows() {
    model.appendRows(2000, 100);

    assertThat(checkFunnel()).isTrue();
  }

  @Test
  void ignoresTheIndexAfterADeletionFromAnotherOfItsSegments() {
    model.deleteOldestRows();

    assertThat(checkFunnel()).isFalse();
    repeatUntilIndexed();
    assertThat(checkFunnel()).isTrue();
  }

  @Test
  void replacesABusyIndexAtOnceAndDropsIt() {
    repeatFunnel(400);
    model.appendRows(5000, 2);

    assertThat(checkFunnel()).isTrue();
    repeatFunnel(4);

    assertThat(listIndexedSegments()).containsExactly(true, false, false);
    assertThat(checkFunnel()).isTrue();
  }

  @Test
  void coversOnlyTheSettledSegmentsIfTheyHaveMostRows() {
    model.appendRows(SegmentEncoder.MIN_LEVEL, 30_000, 2);
    repeatFunnel(400);
    model.appendRows(5000, 2);
    repeatFunnel(400);

    assertThat(listIndexedSegments()).containsExactly(false, true, false, false);

    model.deleteOldestRows();
    repeatFunnel(4);

    assertThat(checkFunnel()).isTrue();
  }

  /** Returns whether each segment, newest first, holds a chain index. */
  private List<Boolean> listIndexedSegments() {
    TestTable table = model.table;
    TableCache cache = table.service.getCache().getTable(table.getSnapshot());
    return cache.getView(table.getSnapshot(), SHARDS.getFirst()).getFileSets().stream()
        .flatMap(set -> set.getSegments().stream())
        .map(segment -> segment.getBlocks().getSizeBytes(0, ChainIndexTest::isChainIndex) > 0)
        .toList();
  }

  private static boolean isChainIndex(BlockKey key) {
    return TableCodecs.unqualifyKey(key).getClass().getName().endsWith("ChainIndex$Type");
  }

  /** Returns the number of requests. */
  private int repeatUntilIndexed() {
    Query query = createFunnel();
    int count = 1;
    for (; !runFunnel(query); count++) {
      assertThat(count).isLessThan(MAX_REQUEST_COUNT);
    }
    return count;
  }

  private void repeatFunnel(int count) {
    Query query = createFunnel();
    for (int repetition = 0; repetition < count; repetition++) {
      runFunnel(query);
    }
  }

  private boolean checkFunnel() {
    return runFunnel(createFunnel());
  }

  private Query createFunnel() {
    return new ModelQueries(model, random, SHARDS).createFunnelUntilNow(false);
  }

  /** Checks the answer, and returns whether it came from a chain index. */
  private boolean runFunnel(Query query) {
    SimpleQueryContext context = new SimpleQueryContext();
    TestTable table = model.table;
    List<List<Object>> rows =
        table.execute(query.plan(), table.getSnapshot(), SHARDS, context, StreamingPolicy.NEVER);
    assertThat(TestTable.countRows(rows)).isEqualTo(TestTable.countRows(query.expectedRows()));
    return context.getCount(Counter.PATH_CHAIN_INDEX) > 0;
  }
}
