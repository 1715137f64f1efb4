package io.loglake.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.sql.SqlSession;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares a cluster with the generic engine on random tables and queries. Each query shape recurs,
 * concurrently and across commits, because indexes and derived columns start at the third use. The
 * system properties {@code random.*} select a longer run.
 */
class RandomSchemaTest {
  private static final int FILE_ROW_COUNT = Integer.getInteger("random.fileRowCount", 6000);
  private static final int SHAPE_COUNT = Integer.getInteger("random.shapeCount", 25);
  private static final int REPETITION_COUNT = Integer.getInteger("random.repetitionCount", 2);

  private final Queue<String> planLines = new ConcurrentLinkedQueue<>();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("random.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("random.seedCount", 2));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void matchesGenericEngine(long seed, @TempDir Path directory) throws IOException {
    RandomTable table = new RandomTable(seed);
    try (TestCluster cluster = new TestCluster()) {
      TestCluster.runStatement(cluster.openSession(), table.getCreateTableSql());
      appendFiles(cluster, table, 3, FILE_ROW_COUNT);
      cluster.compactFiles(table.name, 2);
      appendFiles(cluster, table, 2, FILE_ROW_COUNT / 4);
      String smallTableName = table.name + "_small";
      TestCluster.runStatement(
          cluster.openSession(),
          table
              .getCreateTableSql()
              .replace(table.name, smallTableName)
              .replace("(kind ", "(added INTEGER, kind "));
      cluster.appendFile(
          smallTableName,
          table.createRows(cluster.getTable(smallTableName).schema(), FILE_ROW_COUNT));
      cluster.startNodes(
          directory,
          seed % 4 == 3 ? 1 : 3,
          Map.of(
              "query.min_shard_rows",
              String.valueOf(seed % 4 == 3 ? 100 * FILE_ROW_COUNT : FILE_ROW_COUNT / 4),
              "cache.memory_size",
              seed % 5 == 2 ? "4MiB" : "256MiB",
              "cache.segment_rows",
              String.valueOf(seed % 7 == 1 ? FILE_ROW_COUNT / 2 : 2_000_000),
              "query.max_memory",
              System.getProperty("random.maxMemory", "0"),
              "cache.disk_size",
              seed % 2 == 0 ? "0" : "64MiB"));
      compareQueries(cluster, table, seed, 0);

      TestCluster.runStatement(
          cluster.openSession(), "ALTER TABLE " + table.name + " ADD COLUMN added INTEGER");
      appendFiles(cluster, table, 2, FILE_ROW_COUNT / 4);
      compareQueries(cluster, table, seed, 1);

      cluster.compactFiles(table.name, 1);
      appendFiles(cluster, table, 2, 70);
      compareQueries(cluster, table, seed, 2);
    }
    assertThat(failures).as(table.getCreateTableSql()).isEmpty();
    assertThat(planLines).anyMatch(line -> line.contains("Path: aggregate kernel"));
  }

  private synchronized void appendFiles(
      TestCluster cluster, RandomTable table, int fileCount, int rowCount) {
    for (int index = 0; index < fileCount; index++) {
      cluster.appendFile(
          table.name, table.createRows(cluster.getTable(table.name).schema(), rowCount));
    }
  }

  private void compareQueries(TestCluster cluster, RandomTable table, long seed, int round)
      throws IOException {
    RandomQueries queries = new RandomQueries(table);
    String timeZone = seed % 3 == 1 ? "America/New_York" : "UTC";
    try (ExecutorService executor = Executors.newFixedThreadPool(3)) {
      for (int shape = 0; shape < SHAPE_COUNT; shape++) {
        for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
          String sql =
              queries.createQuery(seed * 10_000 + shape, round * REPETITION_COUNT + repetition);
          if (round == 0 && sql.contains("added")) {
            continue;
          }
          int snapshotLag = round == 2 && repetition == 1 ? 4 : 0;
          executor.execute(
              () -> recordFailure(sql, () -> compareQuery(cluster, sql, timeZone, snapshotLag)));
          if (round == 2 && repetition == 0) {
            executor.execute(
                () ->
                    recordFailure(
                        sql,
                        () ->
                            planLines.addAll(
                                TestCluster.runStatement(
                                    cluster.openSession(), "EXPLAIN ANALYZE " + sql))));
          }
        }
        if (shape % 5 == 0) {
          executor.execute(
              () ->
                  recordFailure(
                      "append", () -> appendFiles(cluster, table, 1, FILE_ROW_COUNT / 40)));
        }
      }
    }
  }

  private void recordFailure(String description, Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | AssertionError failure) {
      failures.add(description + "\n" + Throwables.getStackTraceAsString(failure));
    }
  }

  private static void compareQuery(
      TestCluster cluster, String sql, String timeZone, int snapshotLag) {
    long snapshotId;
    try (CatalogSnapshot latest = cluster.catalog.openLatestSnapshot()) {
      snapshotId = latest.getSnapshotId() - snapshotLag;
    }
    List<String> setupStatements =
        List.of("SET TIME ZONE '" + timeZone + "'", "SET snapshot_id = " + snapshotId);
    Multiset<String> expected = readRows(cluster.openReferenceSession(), setupStatements, sql);
    Multiset<String> actual = readRows(cluster.openSession(), setupStatements, sql);
    assertThat(actual)
        .withFailMessage(
            () ->
                "missing=%s, unexpected=%s"
                    .formatted(
                        Iterables.limit(Multisets.difference(expected, actual), 4),
                        Iterables.limit(Multisets.difference(actual, expected), 4)))
        .isEqualTo(expected);
  }

  private static Multiset<String> readRows(
      SqlSession session, List<String> setupStatements, String sql) {
    setupStatements.forEach(statement -> TestCluster.runStatement(session, statement));
    // -0 equals 0, so either may represent a group or be its minimum.
    List<String> rows =
        TestCluster.runStatement(session, sql).stream()
            .map(row -> row.replace("-0.0,", "0.0,").replace("-0.0]", "0.0]"))
            .toList();
    return HashMultiset.create(rows);
  }
}
