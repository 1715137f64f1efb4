package io.loglake.catalog.state;

import static io.loglake.catalog.TestTables.createTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.TestTables;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The changes after which a late batch is not submitted again. */
class ConcurrentChangeTest {
  private final LocalCatalog catalog = new LocalCatalog();
  private final long sequence;
  private final TransactionBuilder batch;

  ConcurrentChangeTest() {
    createTable(catalog, "existing");
    sequence = catalog.getState().getSequence();
    batch = new TransactionBuilder(catalog.getState(), 0);
    batch.createTable("late", TestTables.COLUMNS, Map.of());
    batch.setProperty("users/late", "value");
  }

  private void addAndRemoveProperty(String key) {
    catalog.changeDefinitions(other -> other.setProperty(key, "value"));
    catalog.changeDefinitions(other -> other.setProperty(key, null));
  }

  @Test
  void ignoresOtherTablesAndProperties() {
    createTable(catalog, "other");
    catalog.dropTable("existing");
    addAndRemoveProperty("users/other");

    assertThat(batch.mayHaveConcurrentChange(sequence)).isFalse();
  }

  @Test
  void detectsATableThatWasCreatedAndDropped() {
    createTable(catalog, "late");
    catalog.dropTable("late");

    assertThat(batch.mayHaveConcurrentChange(sequence)).isTrue();
  }

  @Test
  void detectsAPropertyThatWasSetAndRemoved() {
    addAndRemoveProperty("users/late");

    assertThat(batch.mayHaveConcurrentChange(sequence)).isTrue();
  }

  @Test
  void assumesARemovalThatTheHistoryHasEvicted() {
    for (int index = 1; index <= 10_001; index++) {
      catalog.getState().getRemovedProperties().addRemoval(sequence + index, "other");
    }

    assertThat(batch.mayHaveConcurrentChange(sequence)).isTrue();
  }
}
