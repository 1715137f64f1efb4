package io.loglake.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.loglake.core.cluster.Role;
import io.loglake.integration.TestCluster;
import io.loglake.integration.differential.QueryGenerator.Query;
import io.loglake.server.local.ClusterOptions;
import io.loglake.server.local.LaunchCustomizer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares generated queries on generated tables with DuckDB: on level-0 files, after compaction,
 * and with new rows on top of compacted files. The system properties {@code differential.seed},
 * {@code .tables}, {@code .rows} and {@code .queries} (per table and phase) choose other runs.
 */
class DifferentialTest {
  private static final long SEED = Long.getLong("differential.seed", 1);
  private static final int TABLE_COUNT = Integer.getInteger("differential.tables", 4);
  private static final int ROW_COUNT = Integer.getInteger("differential.rows", 24_000);
  private static final int QUERY_COUNT = Integer.getInteger("differential.queries", 50);
  private static final long END_MILLIS = Instant.parse("2025-03-01T00:30:00Z").toEpochMilli();
  private static final ClusterOptions OPTIONS =
      TestCluster.SMALL
          .withNodeCount(Role.QUERY, 2)
          .withResources(4, 8L << 30)
          .withSetting("compaction.target_file_size", "128KiB")
          .withSetting("compaction.level0_delay", "1s")
          .withSetting("compaction.level1_delay", "2s")
          .withSetting("cache.segment_rows", "3000")
          .withSetting("query.min_shard_rows", "500");
  private final Random random = new Random(SEED * 0x9E3779B97F4A7C15L);
  private final List<TableModel> tables =
      IntStream.range(0, TABLE_COUNT)
          .mapToObj(index -> new TableModel("table_" + index, ROW_COUNT, END_MILLIS, random))
          .toList();
  private final Queue<String> failures = new java.util.concurrent.ConcurrentLinkedQueue<>();
  private final AtomicInteger nonEmptyResultCount = new AtomicInteger();
  private volatile boolean isCompactionEnabled;
  @TempDir Path directory;

  @Test
  void returnsTheSameRowsAsDuckDb() throws Exception {
    LaunchCustomizer customizer =
        new LaunchCustomizer() {
          @Override
          public Map<String, String> getSettings(String nodeId) {
            return Map.of("compaction.enabled", Boolean.toString(isCompactionEnabled));
          }
        };
    try (TestCluster cluster = TestCluster.start(OPTIONS, customizer)) {
      for (TableModel table : tables) {
        System.out.println(table.getCreateSql());
        cluster.execute(table.getCreateSql());
      }
      loadNextPart(cluster);
      for (TableModel table : tables) {
        cluster.execute(table.getAddColumnSql());
      }
      loadNextPart(cluster);
      compareQueries(cluster, "before compaction");
      assertThat(cluster.queryRows("SELECT DISTINCT compaction_level FROM system.files"))
          .containsExactly("0");

      enableCompaction(cluster);
      await("compaction")
          .atMost(TestCluster.TIMEOUT)
          .until(
              () ->
                  cluster
                      .queryRows("SELECT 1 FROM system.files WHERE compaction_level = 0")
                      .isEmpty());
      compareQueries(cluster, "after compaction");

      loadNextPart(cluster);
      compareQueries(cluster, "with new rows");
    }
    assertThat(failures).as("seed=%d", SEED).isEmpty();
    assertThat(nonEmptyResultCount).hasValueGreaterThan(2 * TABLE_COUNT * QUERY_COUNT);
  }

  private void enableCompaction(TestCluster cluster) {
    isCompactionEnabled = true;
    cluster.getLocalCluster().stopNodes(List.of("writer-1"));
    cluster.getLocalCluster().startNodes(List.of("writer-1"));
  }

  private void loadNextPart(TestCluster cluster) {
    tables.forEach(table -> cluster.produce(table.name, table.takeNextPart()));
    // Not count(*): a table's first query freezes its shard layout for a while.
    long rowCount = tables.stream().mapToLong(TableModel::getLoadedRowCount).sum();
    await("rows")
        .atMost(TestCluster.TIMEOUT)
        .until(
            () ->
                cluster
                    .queryRows("SELECT sum(row_count) FROM system.files")
                    .equals(List.of(Long.toString(rowCount))));
  }

  private void compareQueries(TestCluster cluster, String phase) throws IOException, SQLException {
    for (TableModel table : tables) {
      Files.write(directory.resolve(table.name), table.formatRecords(0));
    }
    long phaseSeed = random.nextLong();
    IntStream.range(0, TABLE_COUNT)
        .parallel()
        .forEach(
            index -> {
              List<TableModel> pair =
                  List.of(tables.get(index), tables.get((index + 1) % TABLE_COUNT));
              QueryGenerator generator =
                  new QueryGenerator(
                      pair.get(0),
                      pair.get(1),
                      new Random(phaseSeed + index * 0x9E3779B97F4A7C15L));
              try (Connection loglake = cluster.connect();
                  Connection reference = openReference(pair)) {
                for (int count = 0; count < QUERY_COUNT; count++) {
                  Query query = generator.generateQuery();
                  findDifference(query, loglake, reference)
                      .map(
                          difference ->
                              "%nMismatch %s: %s%n  %s".formatted(phase, difference, query.sql()))
                      .ifPresent(
                          failure -> {
                            System.out.println(failure);
                            failures.add(failure);
                          });
                }
              } catch (SQLException exception) {
                throw new AssertionError(exception);
              }
            });
  }

  private Optional<String> findDifference(Query query, Connection loglake, Connection reference) {
    try {
      List<Object[]> expected =
          ResultRows.readRows(reference, query.referenceSql(), query.isOrdered());
      nonEmptyResultCount.addAndGet(expected.isEmpty() ? 0 : 1);
      return ResultRows.findDifference(
          ResultRows.readRows(loglake, query.sql(), query.isOrdered()), expected);
    } catch (SQLException exception) {
      return Optional.of(exception.toString());
    }
  }

  /**
   * Loads the same JSON records into DuckDB, and selects PostgreSQL's division and NULL ordering.
   */
  private Connection openReference(List<TableModel> loadedTables) throws SQLException {
    Connection connection = DriverManager.getConnection("jdbc:duckdb:");
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "SET autoinstall_known_extensions = false; SET threads = 1; SET integer_division = true; SET default_null_order = 'nulls_last_on_asc_first_on_desc'");
      for (TableModel table : loadedTables) {
        String columns =
            table.listColumns().stream()
                .map(column -> "%s: '%s'".formatted(column.name(), column.getReferenceType()))
                .collect(Collectors.joining(", "));
        statement.execute(
            "CREATE OR REPLACE TABLE %s AS FROM read_json('%s', format = 'newline_delimited', columns = {%s})"
                .formatted(table.name, directory.resolve(table.name), columns));
      }
    }
    return connection;
  }
}
