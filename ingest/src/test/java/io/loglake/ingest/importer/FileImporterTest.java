package io.loglake.ingest.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.loglake.catalog.Catalog;
import io.loglake.ingest.TableProperties;
import io.loglake.ingest.TestCluster;
import io.loglake.ingest.importer.FileImporter.Result;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeated, interrupted and concurrent imports against a real Kafka node. */
class FileImporterTest {
  private static final AtomicInteger TABLE_SEQUENCE = new AtomicInteger();
  private static TestCluster cluster;

  private final String tableName = "imported_" + TABLE_SEQUENCE.incrementAndGet();
  private final List<String> messages = new ArrayList<>();
  private Path file;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, Map.of());
    cluster.startWriter("writer");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createTableAndFile(@TempDir Path directory) throws Exception {
    cluster.createTable(tableName, 1);
    file = Files.writeString(directory.resolve("ids.csv"), "id\n0\n1\n2\n");
  }

  @Test
  void loadsTheSameContentOncePerImportId() throws Exception {
    assertThat(importFile(cluster.catalog)).isEqualTo(new Result(3, 0, 0));
    file = Files.move(file, file.resolveSibling("renamed.csv"));

    assertThat(importFile(cluster.catalog)).isEqualTo(new Result(0, 0, 3));
    assertThat(messages).anyMatch(message -> message.contains("renamed.csv: already loaded"));
    assertThat(importFile(cluster.catalog, createOptions(false, "second")))
        .isEqualTo(new Result(3, 0, 0));
    cluster.assertIds(tableName, LongStream.of(0, 0, 1, 1, 2, 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6, 7})
  void resumesAfterAFailureAroundEachCatalogWrite(int eventNumber) throws Exception {
    failImport(eventNumber);

    Result result = importFile(cluster.catalog);

    assertThat(result).isEqualTo(eventNumber < 5 ? new Result(3, 0, 0) : new Result(0, 0, 3));
    cluster.assertIds(tableName, LongStream.range(0, 3));
  }

  /**
   * The first import keeps its transaction open while the second runs, as a paused process does.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4, 5})
  void concurrentImportsSaveEachRecordOnce(int eventNumber) throws Exception {
    List<Result> results = new ArrayList<>();

    results.add(
        importFile(interceptWrites(eventNumber, () -> results.add(importFile(cluster.catalog)))));

    assertThat(results).containsExactlyInAnyOrder(new Result(3, 0, 0), new Result(0, 0, 3));
    cluster.produceIds(tableName, 1, 3, 4);
    cluster.assertIds(tableName, LongStream.range(0, 4));
  }

  @Test
  void loadsOnlyTheMissingLinesOfAnAppendedFile() throws Exception {
    importFile(cluster.catalog);
    Files.writeString(file, "3\n", StandardOpenOption.APPEND);
    failImport(4);
    Files.writeString(file, "4", StandardOpenOption.APPEND);

    assertThat(importFile(cluster.catalog)).isEqualTo(new Result(2, 0, 3));
    cluster.assertIds(tableName, LongStream.range(0, 5));

    Files.writeString(file, "0\n", StandardOpenOption.APPEND);
    assertThatThrownBy(() -> importFile(cluster.catalog))
        .hasMessageContaining("continues the last line");
  }

  @Test
  void sendsRejectedRecordsAgainOnceTheyAreValid() throws Exception {
    Files.writeString(file, "id\n0\n\"1,0\"\nx\n2\n");

    assertThat(importFile(cluster.catalog)).isEqualTo(new Result(2, 2, 0));
    assertThat(importFile(cluster.catalog)).isEqualTo(new Result(0, 2, 2));
    assertThat(importFile(cluster.catalog, createOptions(true, ""))).isEqualTo(new Result(1, 1, 2));
    cluster.assertIds(tableName, LongStream.range(0, 3));
  }

  @Test
  void sendsNothingAgainAfterTheCatalogLostTheProgress() throws Exception {
    importFile(cluster.catalog);
    long tableId = cluster.getTable(tableName).getDefinition().tableId();
    var properties =
        cluster.catalog.getProperties(TableProperties.getKeyPrefix(tableId) + "import/");
    assertThat(properties).hasSize(1);
    properties.forEach(
        (key, property) -> cluster.catalog.compareAndSetProperty(key, property.version(), null));

    assertThat(importFile(cluster.catalog)).isEqualTo(new Result(0, 0, 3));
  }

  @Test
  void commitsNothingOfAFileThatChanged() throws Exception {
    assertThatThrownBy(
            () -> importFile(interceptWrites(2, () -> Files.writeString(file, "id\n7\n8\n"))))
        .hasMessageContaining("changed during the import");

    importFile(cluster.catalog);
    cluster.assertIds(tableName, LongStream.of(7, 8));
  }

  private void failImport(int eventNumber) {
    Catalog catalog =
        interceptWrites(
            eventNumber,
            () -> {
              throw new IllegalStateException("Injected failure");
            });
    assertThatThrownBy(() -> importFile(catalog)).hasMessageEndingWith("Injected failure");
  }

  /**
   * Runs {@code action} before (odd {@code eventNumber}) or after (even) a property write. The
   * writes mark the import as created, pending, committed and saved.
   */
  private static Catalog interceptWrites(int eventNumber, Callable<?> action) {
    AtomicInteger eventCount = new AtomicInteger();
    return Reflection.newProxy(
        Catalog.class,
        (_, method, arguments) -> {
          boolean isWrite =
              method.getName().equals("compareAndSetProperty")
                  && arguments[0].toString().contains("/import/");
          if (isWrite && eventCount.incrementAndGet() == eventNumber) {
            action.call();
          }
          Object result = method.invoke(cluster.catalog, arguments);
          if (isWrite && eventCount.incrementAndGet() == eventNumber) {
            action.call();
          }
          return result;
        });
  }

  private static ImportOptions createOptions(boolean hasDecimalComma, String importId) {
    return new ImportOptions(
        null, StandardCharsets.UTF_8, "", hasDecimalComma, List.of(), null, importId);
  }

  private Result importFile(Catalog catalog) throws Exception {
    return importFile(catalog, ImportOptions.DEFAULTS);
  }

  private Result importFile(Catalog catalog, ImportOptions options) throws Exception {
    return new FileImporter(catalog, cluster.topics, messages::add)
        .importFiles(tableName, List.of(file), options);
  }
}
