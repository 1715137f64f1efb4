package io.loglake.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.type.DataType;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableDefinitionLimitTest {
  private static final List<ColumnDefinition> COLUMNS =
      IntStream.range(0, 1024)
          .mapToObj(index -> new ColumnDefinition("%0255d".formatted(index), DataType.BIGINT, true))
          .toList();

  private final LocalCatalog catalog = new LocalCatalog();

  @Test
  void refusesOnlyChangesThatGrowTheTotalPastTheLimit() {
    int tableCount = 170;
    for (int index = 0; index < tableCount; index++) {
      catalog.createTable("t" + index, COLUMNS, Map.of());
    }

    assertThatThrownBy(() -> catalog.createTable("extra", COLUMNS, Map.of()))
        .hasMessageContaining("The catalog has no room for more tables or columns");

    catalog.commitTransaction(
        batch -> {
          batch.createTable("extra", COLUMNS, Map.of());
          batch.dropTable("t0");
          batch.renameTable("t1", "renamed");
        });
    assertThat(catalog.getState().getLatestSnapshot().tables()).hasSize(tableCount);
  }
}
