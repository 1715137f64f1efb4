package io.loglake.integration.postgres;

import io.loglake.integration.TestCluster;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares generated query forms with PostgreSQL. {@code -Dforms.seed} and {@code -Dforms.count}
 * select other queries.
 */
final class QueryFormComparisonTest {
  private static final long SEED = Long.getLong("forms.seed", 1);
  private static final int ROW_COUNT = 24;

  @Test
  void returnsWhatPostgresReturns() throws SQLException {
    try (PostgresComparison comparison = PostgresComparison.open();
        Statement postgres = comparison.postgres().createStatement()) {
      Random random = new Random(SEED);
      loadTable(postgres, "forms_bucketed", " WITH (bucket_by = 'k')", random);
      loadTable(postgres, "forms_plain", " WITH (source = 'kafka')", random);
      postgres.execute("SET jit = off");
      comparison.assertSameResults(
          Stream.generate(new QueryFormGenerator(SEED)::generateQuery)
              .limit(Integer.getInteger("forms.count", 300))
              .toList());
    }
  }

  /** The values of d are multiples of 1/4, whose sums are exact in any order. */
  private static void loadTable(Statement postgres, String name, String options, Random random)
      throws SQLException {
    TestCluster cluster = TestCluster.getShared();
    String definition = "CREATE TABLE " + name + " (k BIGINT, a BIGINT, d DOUBLE PRECISION)";
    postgres.execute(definition);
    cluster.execute(definition + options);
    List<String> records = new ArrayList<>();
    for (int index = 0; index < ROW_COUNT; index++) {
      Object[] values =
          Stream.of(random.nextInt(6), random.nextInt(5), random.nextInt(8) / 4.0)
              .map(value -> random.nextInt(8) == 0 ? "null" : value.toString())
              .toArray();
      postgres.execute("INSERT INTO " + name + " VALUES (%s, %s, %s)".formatted(values));
      records.add("{\"k\": %s, \"a\": %s, \"d\": %s}".formatted(values));
    }
    cluster.produce(name, records);
    cluster.waitForRowCount(name, ROW_COUNT);
  }
}
