package io.loglake.integration.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class PostgresComparisonTest {
  @Test
  void reportsOnlyDifferentResults() throws SQLException {
    try (PostgresComparison comparison = PostgresComparison.open()) {
      comparison.assertSameResults("SELECT 1 + 1, upper('a'), NULL", "SELECT 1 / 0");
      assertThat(comparison.findDifference("SELECT version()").orElseThrow())
          .contains("expected=[[PostgreSQL 15.");
    }
  }
}
