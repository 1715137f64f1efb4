package io.loglake.scan;

import static io.loglake.scan.IndexDifferentialTest.SHARD_LISTS;
import static io.loglake.scan.ModelChanges.checkRows;

import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.core.table.Shard;
import io.loglake.core.table.TableSnapshot;
import io.loglake.engine.memory.SimpleQueryContext;
import io.loglake.scan.ModelQueries.Query;
import io.loglake.scan.streaming.StreamingPolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Marks rows as deleted once the indexes of their segments exist, and compares every path with
 * plain loops.
 */
class DeletionVectorScanTest {
  private static final int REPETITION_COUNT = 4;

  private Random random;
  private ModelTable model;

  @ParameterizedTest(name = "reuse={0}")
  @ValueSource(strings = {"never", "always"})
  void omitsDeletedRowsOnEveryPath(String reusePolicy, @TempDir Path directory) {
    random = new Random(Long.getLong("scan.seed", 0) + reusePolicy.length());
    try (ModelTable opened =
        new ModelTable(
            random,
            directory,
            Map.of("cache.segment_rows", "15000", "scan.result_reuse", reusePolicy))) {
      model = opened;
      TestTable table = model.table;
      ModelChanges changes = new ModelChanges(model, random, SHARD_LISTS);
      table.service.setOwnedShards(
          table.getSnapshot(), SHARD_LISTS.stream().flatMap(List::stream).toList());
      model.appendRows(25_000, 10);
      model.appendRows(SegmentEncoder.MIN_LEVEL, 20_000, 2);
      model.appendRows(1000, 2);
      model.appendRows(1000, 100);
      checkShapes("initial rows", REPETITION_COUNT);

      // The cached inputs of this merge stand in for its output, until that has a vector.
      model.compactFiles();
      for (int round = 0; round < 3; round++) {
        TableSnapshot earlierSnapshot = table.getSnapshot();
        List<Query> earlierQueries =
            listShapes(SHARD_LISTS.getFirst()).stream().map(Supplier::get).toList();
        model.markDeletedRows();
        model.markDeletedRows();
        checkShapes("deletion " + round, REPETITION_COUNT);
        for (Query query : earlierQueries) {
          checkRows(
              query,
              table.execute(query.plan(), earlierSnapshot, SHARD_LISTS.getFirst()),
              "earlier snapshot",
              "deletion " + round,
              SHARD_LISTS.getFirst());
        }
        model.compactFiles();
        model.appendRows(1000, 2);
        table.advanceClock(Duration.ofSeconds(11));
        table.runMaintenance();
        changes.evictBlocks();
        checkShapes("merge " + round, 1);
      }
      model.markDeletedRows();
      table.restartService();
      checkShapes("empty cache", 1);
    }
  }

  private void checkShapes(String change, int repetitionCount) {
    TestTable table = model.table;
    for (List<Shard> shards : SHARD_LISTS) {
      for (Supplier<Query> shape : listShapes(shards)) {
        Query query = shape.get();
        for (int repetition = 0; repetition < repetitionCount; repetition++) {
          checkRows(
              query,
              table.execute(query.plan(), table.getSnapshot(), shards),
              "cached",
              change,
              shards);
        }
        checkRows(
            query,
            table.execute(
                query.plan(),
                table.getSnapshot(),
                shards,
                new SimpleQueryContext(),
                StreamingPolicy.ALWAYS),
            "streamed",
            change,
            shards);
      }
    }
  }

  private List<Supplier<Query>> listShapes(List<Shard> shards) {
    ModelQueries queries = new ModelQueries(model, random, shards);
    return Stream.concat(queries.listShapes().stream(), queries.listRangeShapes().stream())
        .toList();
  }
}
