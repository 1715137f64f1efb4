package io.loglake.ingest.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.reflect.Reflection;
import io.loglake.catalog.Catalog;
import io.loglake.core.type.DataType;
import io.loglake.ingest.TableProperties;
import io.loglake.ingest.TestCluster;
import io.loglake.ingest.importer.FileImporter.Result;
import io.loglake.testing.ExpectedFailure;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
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

  /** The other import runs after this one has read the states, and before its first write. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void concurrentImportsOfAGrowingFileSaveEachRecordOnce(boolean isOtherLonger) throws Exception {
    List<String> contents = List.of("id\n0\n1\n", "id\n0\n1\n2\n");
    Files.writeString(file, contents.get(isOtherLonger ? 0 : 1));
    Path other =
        Files.writeString(file.resolveSibling("other.csv"), contents.get(isOtherLonger ? 1 : 0));

    importFile(
        Reflection.newProxy(
            Catalog.class,
            (_, method, arguments) -> {
              if (method.getName().equals("compareAndSetProperty") && !file.equals(other)) {
                file = other;
                importFile(cluster.catalog);
              }
              return method.invoke(cluster.catalog, arguments);
            }));

    cluster.assertIds(tableName, LongStream.range(0, 3));
  }

  @Test
  void sendsNothingForACopyThatLacksOnlyLinesWithoutRecords() throws Exception {
    Files.writeString(file, "\n\n\nid\n", StandardOpenOption.APPEND);
    importFile(cluster.catalog);
    Files.writeString(file, "id\n0\n1\n2\n");

    assertThat(importFile(cluster.catalog)).isEqualTo(new Result(0, 0, 3));
  }

  @Test
  void sendsNothingForAnEarlierCopyAfterAColumnIsAdded() throws Exception {
    Files.writeString(file, "id,city\n0,Lyon\n1,Osaka\n2,Lima\n");
    importFile(cluster.catalog);
    cluster.catalog.addColumn(
        tableName, new Catalog.ColumnDefinition("city", DataType.VARCHAR, true));
    Files.writeString(file, "id,city\n0,Lyon\n1,Osaka\n");

    assertThat(importFile(cluster.catalog)).isEqualTo(new Result(0, 0, 2));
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

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void loadsAppendedLinesInEachEncoding(String encoding) throws Exception {
    for (String lines : List.of("0\r\n", "0\r\n1", "0\r\n1\r\n2")) {
      Files.writeString(file, "\uFEFFid\r\n" + lines, Charset.forName(encoding));
      assertThat(importFile(cluster.catalog).savedCount()).isEqualTo(1);
    }

    cluster.assertIds(tableName, LongStream.range(0, 3));
  }

  @Test
  void refusesOptionsThatShiftTheRecordIndexesOfAnImportedPrefix() throws Exception {
    Files.writeString(file, "\"id\"\n0\n\"\"\n1\n");
    importFile(cluster.catalog);
    Files.writeString(file, "2\n", StandardOpenOption.APPEND);
    ImportOptions unquotedOptions =
        new ImportOptions(
            null,
            StandardCharsets.UTF_8,
            "",
            null,
            null,
            List.of("id"),
            null,
            ImportOptions.Quoting.NONE,
            "");
    ImportOptions nullTextOptions =
        new ImportOptions(
            null, StandardCharsets.UTF_8, "NA", null, null, List.of(), null, null, "");

    assertThatThrownBy(() -> importFile(cluster.catalog, unquotedOptions))
        .hasMessageContaining("now form other records");

    assertThat(importFile(cluster.catalog, nullTextOptions)).isEqualTo(new Result(1, 0, 2));
    cluster.assertIds(tableName, LongStream.range(0, 3));
  }

  @Test
  void sendsNothingForAnEarlierCopyOfALoadedFile() throws Exception {
    importFile(cluster.catalog);
    Files.writeString(file, "id\n0\n1\n");

    assertThat(importFile(cluster.catalog)).isEqualTo(new Result(0, 0, 2));
  }

  @Test
  void refusesAShorterCopyWhoseLastRecordsHaveNoHash() throws Exception {
    importFile(cluster.catalog);
    Files.writeString(file, "3\n4\n5\n6\n", StandardOpenOption.APPEND);
    importFile(cluster.catalog);

    Files.writeString(file, "id\n0\n1\n2");
    assertThat(importFile(cluster.catalog)).isEqualTo(new Result(0, 0, 3));
    for (String copy : List.of("id\n0\n1\n2\n3\n4\n5", "id\n0\n1\n2\n3\n4\n5\n")) {
      Files.writeString(file, copy);
      assertThatThrownBy(() -> importFile(cluster.catalog))
          .hasMessageContainingAll("shorter copy", "--import-id");
    }

    Files.writeString(file, "id\n7\n");
    assertThat(importFile(cluster.catalog)).isEqualTo(new Result(1, 0, 0));
    cluster.assertIds(tableName, LongStream.range(0, 8));
  }

  @ParameterizedTest
  @ValueSource(strings = {"id\n0\n1", "id\n0\n1\n2", "id\n0\n1\n2\n3"})
  void refusesACopyThatIsTruncatedWithinTheLastRecord(String copy) throws Exception {
    Files.writeString(file, copy + "000000\n");
    importFile(cluster.catalog);
    Files.writeString(file, copy);

    assertThatThrownBy(() -> importFile(cluster.catalog))
        .hasMessageContainingAll("shorter copy", "--import-id");
  }

  @Test
  @ExpectedFailure("N30")
  void refusesACopyThatIsTruncatedWithinTheFirstRecord() throws Exception {
    refusesACopyThatIsTruncatedWithinTheLastRecord("id\n1");
  }

  /** Files are separated by a space, and lines end with a slash. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "id/10/ id/1/ id/10/2/ id/1/2/",
        "id,host/1,web10/ id,host/1,web9/",
        "Monday/id/1/2/ Friday/id/1/",
        "id/1/2/3/ id/1/4/"
      })
  void loadsADifferentFileThatSharesRecordsWithALongerOne(String contents) throws Exception {
    for (String content : Splitter.on(' ').split(contents)) {
      Files.writeString(file, content.replace('/', '\n'));

      assertThat(importFile(cluster.catalog).savedCount()).as(content).isPositive();
    }
  }

  @Test
  void refusesAShorterCopyOfAnInterruptedImport() throws Exception {
    failImport(3);
    Files.writeString(file, "id\n0\n1\n");

    assertThatThrownBy(() -> importFile(cluster.catalog)).hasMessageContaining("shorter copy");
  }

  @Test
  void loadsAFileAndItsShorterCopyOnceInOneCommand() throws Exception {
    Path longer = Files.writeString(file.resolveSibling("longer.csv"), "id\n0\n1\n2\n3\n");

    assertThat(
            new FileImporter(cluster.catalog, cluster.topics, messages::add)
                .importFiles(tableName, List.of(longer, file), ImportOptions.DEFAULTS))
        .isEqualTo(new Result(4, 0, 3));
    cluster.assertIds(tableName, LongStream.range(0, 4));
  }

  @Test
  void savesAResentRecordOnceInAnotherTableOfTheTopic() throws Exception {
    String otherName = tableName + "_other";
    cluster.catalog.createTable(
        otherName,
        List.of(new Catalog.ColumnDefinition("id", DataType.BIGINT, false)),
        Map.of("kafka_topic", tableName));
    cluster.catalog.addColumn(
        tableName, new Catalog.ColumnDefinition("at", DataType.TIMESTAMP, true));
    Files.writeString(file, "id,at\n0,1700000000\n");
    assertThat(importFile(cluster.catalog)).isEqualTo(new Result(0, 1, 0));
    cluster.catalog.setTableOptions(tableName, Map.of("epoch_unit", "s"));

    assertThat(importFile(cluster.catalog)).isEqualTo(new Result(1, 0, 0));

    cluster.produceIds(tableName, 1, 1, 2);
    cluster.assertIds(tableName, LongStream.range(0, 2));
    cluster.assertIds(otherName, LongStream.range(0, 2));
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
  void loadsOnlyTheAppendedLinesAfterARestore() throws Exception {
    importFileAndRestoreBackup();
    Files.writeString(file, "3\n", StandardOpenOption.APPEND);

    assertThat(importFile(cluster.catalog)).isEqualTo(new Result(1, 0, 3));
  }

  @Test
  void sendsRejectedRecordsThatAreNowValidAfterARestore() throws Exception {
    cluster.catalog.addColumn(
        tableName, new Catalog.ColumnDefinition("clicks", DataType.BIGINT, true));
    Files.writeString(file, "id,clicks\n0,5\n1,NA\n2,7\n");
    importFileAndRestoreBackup();

    assertThat(
            importFile(
                cluster.catalog,
                new ImportOptions(
                    null, StandardCharsets.UTF_8, "NA", null, null, List.of(), null, null, "")))
        .isEqualTo(new Result(1, 0, 2));
    cluster.assertIds(tableName, LongStream.range(0, 3));
  }

  /** Resets the states to the backup that the import waited for. */
  private void importFileAndRestoreBackup() throws Exception {
    long tableId = cluster.getTable(tableName).getDefinition().tableId();
    String keyPrefix = TableProperties.getKeyPrefix(tableId) + "import/";
    Map<String, String> backup = new HashMap<>();
    importFile(
        Reflection.newProxy(
            Catalog.class,
            (_, method, arguments) -> {
              if (method.getName().equals("changeDefinitions")) {
                cluster
                    .catalog
                    .getProperties(keyPrefix)
                    .forEach((key, property) -> backup.put(key, property.value()));
              }
              return method.invoke(cluster.catalog, arguments);
            }));
    cluster
        .catalog
        .getProperties(keyPrefix)
        .forEach(
            (key, property) ->
                cluster.catalog.compareAndSetProperty(key, property.version(), backup.get(key)));
  }

  @Test
  void commitsNothingOfAFileThatChanged() throws Exception {
    assertThatThrownBy(
            () -> importFile(interceptWrites(2, () -> Files.writeString(file, "id\n7\n8\n"))))
        .hasMessageContaining("changed during the import");

    importFile(cluster.catalog);
    cluster.assertIds(tableName, LongStream.of(7, 8));
  }

  @Test
  void sendsNothingIfALineExceedsTheTopicsLimit() throws Exception {
    cluster.createForeignTopic("limited", Map.of("max.message.bytes", "100000"));
    cluster.createTable("limited", 1);
    FileImporter importer = new FileImporter(cluster.catalog, cluster.topics, messages::add);
    byte[] noise = new byte[120_000];
    new Random(1).nextBytes(noise);
    String lines = "{\"id\":%d}\n{\"id\":1,\"note\":\"%s\"}\n";
    Path json =
        Files.writeString(
            file.resolveSibling("long.jsonl"), lines.formatted(7, HexFormat.of().formatHex(noise)));

    assertThatThrownBy(
            () -> importer.importFiles("limited", List.of(file, json), ImportOptions.DEFAULTS))
        .hasMessageContaining("line 2 is too long")
        .hasMessageContaining("max.message.bytes=100000");

    Files.writeString(json, lines.formatted(0, "compressible".repeat(20_000)));
    importer.importFiles("limited", List.of(json), ImportOptions.DEFAULTS);
    cluster.assertIds("limited", LongStream.range(0, 2));
  }

  @Test
  void savesARecordOnceIfTheTableIsAlteredBeforeItsRejectionIsCommitted() throws Exception {
    cluster.catalog.addColumn(
        tableName, new Catalog.ColumnDefinition("at", DataType.TIMESTAMP, true));
    Files.writeString(file, "id,at\n0,1700000000\n1,\n2,1700000000\n");
    cluster.stopWriter("writer");
    try {
      failImport(6);
      cluster.catalog.setTableOptions(tableName, Map.of("epoch_unit", "s"));
    } finally {
      cluster.startWriter("writer");
    }

    assertThat(importFile(cluster.catalog)).isEqualTo(new Result(2, 0, 1));

    cluster.assertIds(tableName, LongStream.range(0, 3));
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
        null,
        StandardCharsets.UTF_8,
        "",
        hasDecimalComma ? ImportOptions.DecimalMark.COMMA : null,
        null,
        List.of(),
        null,
        null,
        importId);
  }

  private Result importFile(Catalog catalog) throws Exception {
    return importFile(catalog, ImportOptions.DEFAULTS);
  }

  private Result importFile(Catalog catalog, ImportOptions options) throws Exception {
    return new FileImporter(catalog, cluster.topics, messages::add)
        .importFiles(tableName, List.of(file), options);
  }
}
