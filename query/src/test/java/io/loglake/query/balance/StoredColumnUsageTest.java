package io.loglake.query.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.type.DataType;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoredColumnUsageTest {
  @Test
  void storesTheLastScannedTableWhenAllTablesExceedThePropertyLength() {
    LocalCatalog catalog = new LocalCatalog();
    StoredColumnUsage usage = new StoredColumnUsage(catalog);
    List<Integer> fieldIds = IntStream.range(0, 1500).map(index -> 10 + 3 * index).boxed().toList();

    for (int index = 0; index < 200; index++) {
      long tableId =
          catalog
              .createTable(
                  "events_" + index,
                  List.of(
                      new Catalog.ColumnDefinition("time", DataType.TIMESTAMP, false),
                      new Catalog.ColumnDefinition("id", DataType.BIGINT, false)),
                  Map.of("time_column", "time", "bucket_by", "id"))
              .tableId();
      try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
        usage.updateColumns(Map.of(tableId, fieldIds), snapshot);
      }

      assertThat(usage.readColumns())
          .containsEntry(tableId, fieldIds)
          .hasSizeGreaterThanOrEqualTo(Math.min(index + 1, 20));
    }
  }
}
