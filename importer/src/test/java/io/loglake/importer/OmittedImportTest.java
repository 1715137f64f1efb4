package io.loglake.importer;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.RestoreKeys;
import io.loglake.core.type.DataType;
import io.loglake.writer.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports into a table of which a restore has omitted some files. */
class OmittedImportTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"id\n0\n1\n2\n3\n", "id\n0\n1\n2\n3\n4\n", "id\n0\n1\n"})
  void refusesAFileWhoseRowsMayBeMissing(String text) throws Exception {
    try (var cluster = new TestCluster(Map.of())) {
      Catalog catalog = cluster.catalog;
      catalog.createTable(
          "ids", List.of(new Catalog.ColumnDefinition("id", DataType.BIGINT, false)), Map.of());
      importText(cluster, "id\n0\n1\n2\n3\n");
      catalog
          .getProperties("ingest/table/")
          .forEach(
              (key, property) ->
                  catalog.compareAndSetProperty(
                      RestoreKeys.getOmittedImportKey(key), 0, property.value()));

      assertThatThrownBy(() -> importText(cluster, text))
          .hasMessageContainingAll("ids.csv", "--omit-missing-files", "--import-id");

      importText(cluster, "id\n4\n");
      cluster.assertIds("ids", LongStream.range(0, 5));
    }
  }

  private void importText(TestCluster cluster, String text) throws Exception {
    new FileImporter(cluster.catalog, cluster.store, cluster.topics, _ -> {}, Duration.ZERO)
        .importFiles(
            "ids",
            List.of(Files.writeString(directory.resolve("ids.csv"), text)),
            ImportOptions.DEFAULTS);
  }
}
