package io.loglake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Incarnation;
import org.junit.jupiter.api.Test;

final class RelationOidTest {
  @Test
  void tablesOfARestoredCatalogGetOidsFarFromEarlierOnes() {
    long tableIdOffset = 1L << 40;
    for (int gapCount = 1; gapCount <= 50; gapCount++) {
      long laterId = tableIdOffset + gapCount * Incarnation.RESTORE_ID_GAP;

      assertThat(
              Math.abs(CatalogTables.computeOid(laterId) - CatalogTables.computeOid(tableIdOffset)))
          .as("gapCount=%d", gapCount)
          .isGreaterThan(10_000_000);
    }
  }
}
