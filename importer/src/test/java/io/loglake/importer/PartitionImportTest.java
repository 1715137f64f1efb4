package io.loglake.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.Json;
import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.importer.FileImporter.Result;
import io.loglake.ingest.TableProperties;
import io.loglake.testing.ExpectedFailure;
import io.loglake.writer.TestCluster;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The values and the identity of files with equal bytes in {@code name=value} directories. */
class PartitionImportTest {
  private static final AtomicInteger TABLE_SEQUENCE = new AtomicInteger();
  private static TestCluster cluster;

  private final String tableName = "partitioned_" + TABLE_SEQUENCE.incrementAndGet();
  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(Map.of());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createTable() {
    cluster.catalog.createTable(
        tableName,
        List.of(
            new ColumnDefinition("id", DataType.BIGINT, false),
            new ColumnDefinition("country", DataType.VARCHAR, true, false, "geo.country")),
        Map.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"x.csv", "x.json", "x.parquet"})
  void loadsEachPartitionOnceWithItsValue(String name) throws Exception {
    Path[] files = {writeFile("country=de/" + name), writeFile("country=jp/" + name)};

    assertThat(importPaths(files[0])).isEqualTo(new Result(1, 0, 0));
    assertThat(importPaths(files[1])).isEqualTo(new Result(1, 0, 0));
    assertThat(importPaths(files)).isEqualTo(new Result(0, 0, 2));
    assertThat(readRows()).containsExactly("[1, de]", "[1, jp]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"x.csv", "x.json", "x.parquet"})
  void recognizesACopyBelowADirectoryThatFillsNothing(String name) throws Exception {
    importPaths(writeFile("id=1/" + name));

    assertThat(importPaths(writeFile("id=2/" + name))).isEqualTo(new Result(0, 0, 1));
  }

  @Test
  void loadsNoLineTwiceIfOnlyANewLineDependsOnTheDirectory() throws Exception {
    importPaths(Files.writeString(writeFile("id=1/x.json"), "{\"id\":1}\n"));

    importPaths(
        Files.writeString(
            writeFile("id=2/x.json"), "{\"id\":1}\n{\"geo\":{\"country\":\"de\"}}\n"));

    assertThat(readRows()).as("distinct rows").containsExactly("[1, null]", "[2, de]");
  }

  @Test
  void loadsAGrownFileWhoseImportedPrefixDependsOnTheDirectory() throws Exception {
    String prefix = "{\"geo\":{\"country\":\"de\"}}\n";
    importPaths(Files.writeString(writeFile("id=1/x.json"), prefix));

    importPaths(Files.writeString(writeFile("id=2/x.json"), prefix + "{\"id\":3}\n"));

    assertThat(readRows()).containsExactly("[1, de]", "[2, de]", "[3, null]");
  }

  @Test
  void loadsOnlyTheNewLinesOfAnExportInTheNextDirectory() throws Exception {
    importPaths(writeFile("id=1/x.csv"));

    assertThat(importPaths(Files.writeString(writeFile("id=2/x.csv"), "id\n1\n2\n")))
        .isEqualTo(new Result(1, 0, 1));
  }

  @Test
  void prefersTheFieldOfARecordToItsDirectory() throws Exception {
    Path parent = Files.createDirectories(directory.resolve("id=5/country=de"));
    Path file =
        Files.writeString(
            parent.resolve("x.json"),
            "{\"ID\":1}\n{\"geo\":{\"country\":\"jp\"}}\n{\"id\":null}\n{\"other\":1}\n");

    assertThat(importPaths(file, Files.writeString(parent.resolve("x.csv"), "country\nfr\n")))
        .isEqualTo(new Result(3, 2, 0));
    assertThat(readRows()).containsExactly("[1, de]", "[5, fr]", "[5, jp]");
  }

  @Test
  void loadsTheLinesAppendedToAPartitionAndNotToAnother() throws Exception {
    Path first = writeFile("country=de/x.csv");
    Path second = Files.writeString(writeFile("country=jp/x.csv"), "id\n1\n2\n");
    assertThat(importPaths(first, second)).isEqualTo(new Result(3, 0, 0));
    Files.writeString(first, "id\n1\n2\n3\n");

    assertThat(importPaths(first)).isEqualTo(new Result(2, 0, 1));
    assertThat(importPaths(writeFile("country=fr/x.csv"))).isEqualTo(new Result(1, 0, 0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"x.csv", "x.parquet"})
  void recognizesACopyBelowADirectoryWithoutAColumn(String name) throws Exception {
    importPaths(writeFile("run=2/country=de/" + name), writeFile("country=jp/" + name));

    assertThat(importPaths(writeFile("country=de/" + name), writeFile("run=2/country=jp/" + name)))
        .isEqualTo(new Result(0, 0, 2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"x.csv", "x.parquet"})
  void tellsPartitionsWithoutAColumnFromCopiesOnlyWithinOneCommand(String name) throws Exception {
    Path first = writeFile("day=1/" + name);
    Path second = writeFile("day=2/" + name);
    importPaths(first);

    assertThatThrownBy(() -> importPaths(second)).hasMessageContaining("may be a copy");
    assertThat(importPaths(second, first)).isEqualTo(new Result(1, 0, 1));
    cluster.catalog.addColumn(tableName, new ColumnDefinition("day", DataType.BIGINT, true));
    assertThat(importPaths(second)).isEqualTo(new Result(0, 0, 1));
  }

  @Test
  void loadsTheEqualPartsOfADirectoryAndItsUnderscorePartitions() throws Exception {
    Path part = writeFile("part-0.parquet");
    writeFile("part-1.parquet");
    writeFile("_day=1/part-0.parquet");
    writeFile("_temporary/part-0.parquet");
    Files.createSymbolicLink(directory.resolve("latest.parquet"), part);

    assertThat(importPaths(directory)).isEqualTo(new Result(3, 0, 1));
    assertThat(importPaths(directory)).isEqualTo(new Result(0, 0, 4));
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "parquet"})
  void refusesTwoArgumentsWithEqualContent(String extension) throws Exception {
    Path first = writeFile("a." + extension);
    Path second = writeFile("b." + extension);

    assertThatThrownBy(() -> importPaths(first, second))
        .hasMessageContainingAll(second.toString(), "same content as " + first);
    assertThat(importPaths(first, first)).isEqualTo(new Result(1, 0, 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"country=de/x.csv", "x.csv"})
  void recognizesATextFileThatAnEarlierVersionLoaded(String typedName) throws Exception {
    writeFile("country=de/x.csv");
    // Like a path relative to country=de, the link names no partition directory.
    Files.createSymbolicLink(directory.resolve("x.csv"), directory.resolve("country=de/x.csv"));
    Path file = directory.resolve(typedName);
    storeEarlierState(hashFile(file), typedName, Files.size(file), 2);

    assertThat(importPaths(file)).isEqualTo(new Result(0, 0, 1));
    assertThat(importPaths(Files.writeString(file, "id\n1\n2\n"))).isEqualTo(new Result(1, 0, 1));
    assertThat(readRows()).containsExactly("[2, de]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id\n1\n", "id\n1\n2\n"})
  void refusesAPartitionThatMayBeAFileThatAnEarlierVersionLoadedByItsName(String content)
      throws Exception {
    Path file = writeFile("country=de/x.csv");
    storeEarlierState(hashFile(file), "x.csv", Files.size(file), 2);
    Path other = Files.writeString(writeFile("country=fr/x.csv"), content);

    assertThatThrownBy(() -> importPaths(other)).hasMessageContaining("may be a copy");
    assertThat(readRows()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"country=de/run=1/x.parquet", "run=1/x.parquet"})
  void comparesAParquetFileWithOneThatAnEarlierVersionLoadedFromOtherDirectories(String typedName)
      throws Exception {
    Path copy = writeFile("country=de/run=2/x.parquet");
    storeEarlierState(
        Hashing.sha256()
            .newHasher()
            .putBytes(hashFile(copy).asBytes())
            .putBytes(Json.encode(new TreeMap<>(Map.of("country", "de", "run", "1"))))
            .hash(),
        typedName,
        Files.size(copy),
        0);

    assertThatThrownBy(() -> importPaths(copy)).hasMessageContaining("may be a copy");
    assertThat(importPaths(writeFile("country=de/x.parquet"))).isEqualTo(new Result(0, 0, 1));
    assertThat(importPaths(writeFile("country=jp/run=2/x.parquet"))).isEqualTo(new Result(1, 0, 0));
  }

  /** The link stands for a path that is typed inside country=fr. */
  @Test
  @ExpectedFailure(value = "N424", message = "rows of the other partition")
  void loadsAnotherPartitionWithThePathThatAnEarlierVersionStored() throws Exception {
    Path file = writeFile("country=de/x.csv");
    Path link = Files.createSymbolicLink(directory.resolve("x.csv"), writeFile("country=fr/x.csv"));
    storeEarlierState(hashFile(file), link.toString(), Files.size(file), 2);

    importPaths(link);

    assertThat(readRows()).as("rows of the other partition").containsExactly("[1, fr]");
  }

  @Test
  @ExpectedFailure(value = "N424", message = "to raise a throwable")
  void refusesACopyOfAParquetFileThatAnEarlierVersionLoadedInsideItsDirectory() throws Exception {
    Path copy = writeFile("run=2/x.parquet");
    storeEarlierState(
        Hashing.sha256()
            .newHasher()
            .putBytes(hashFile(copy).asBytes())
            .putBytes(Json.encode(Map.of("run", "1")))
            .hash(),
        "x.parquet",
        Files.size(copy),
        0);

    assertThatThrownBy(() -> importPaths(copy)).hasMessageContaining("may be a copy");
  }

  @Test
  void loadsThePartitionThatAnEarlierVersionSkipped() throws Exception {
    Path file = writeFile("country=de/x.csv");
    storeEarlierState(hashFile(file), file.toString(), Files.size(file), 2);

    assertThat(importPaths(writeFile("country=jp/x.csv"), file)).isEqualTo(new Result(1, 0, 1));
    assertThat(readRows()).containsExactly("[1, jp]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recognizesAParquetFileThatAnEarlierVersionLoaded(boolean isLink) throws Exception {
    Path file = writeFile("country=de/x.parquet");
    Path argument = isLink ? Files.createSymbolicLink(directory.resolve("link"), file) : file;
    storeEarlierState(
        Hashing.sha256()
            .newHasher()
            .putBytes(hashFile(file).asBytes())
            .putBytes(Json.encode(isLink ? Map.of() : Map.of("country", "de")))
            .hash(),
        argument.toString(),
        Files.size(file),
        0);

    assertThat(importPaths(argument)).isEqualTo(new Result(0, 0, 1));
    if (!isLink) {
      assertThat(importPaths(writeFile("run=2/country=de/x.parquet")))
          .isEqualTo(new Result(0, 0, 1));
    }
  }

  @Test
  void refusesToResumeAnEarlierImportThatOmittedADirectoryValue() throws Exception {
    Path file = Files.writeString(writeFile("country=de/x.csv"), "id\n1\n2\n");
    storeEarlierState(hashFile(file), file.toString(), Files.size(file), 2, 3);

    assertThatThrownBy(() -> importPaths(file))
        .hasMessageContaining("lack the value of the directory country=de");
    assertThat(readRows()).isEmpty();
  }

  @Test
  void resumesAnEarlierImportOfAFileThatHasTheColumnOfItsDirectory() throws Exception {
    Path file = Files.writeString(writeFile("country=de/x.csv"), "id,country\n1,de\n2,de\n");
    storeEarlierState(hashFile(file), file.toString(), Files.size(file), 2, 3);

    assertThat(importPaths(file)).isEqualTo(new Result(1, 0, 1));
  }

  @Test
  void reportsNoOmittedValueIfTheEarlierImportSavedNoRecord() throws Exception {
    Path file = writeFile("country=de/x.csv");
    storeEarlierState(hashFile(file), file.toString(), Files.size(file), 2);
    cluster.catalog.changeDefinitions(
        batch ->
            batch
                .findProperties(
                    TableProperties.getImportPrefix(batch, batch.getTable(tableName).tableId())
                        + "/")
                .forEach(
                    (key, value) ->
                        batch.setProperty(
                            key, value.replace("\"nextIndex\":1", "\"nextIndex\":0"))));
    List<String> messages = new ArrayList<>();

    assertThat(importPaths(file)).isEqualTo(new Result(1, 0, 0));
    assertThat(
            new FileImporter(cluster.catalog, cluster.store, cluster.topics, messages::add)
                .importFiles(tableName, List.of(file), ImportOptions.DEFAULTS))
        .isEqualTo(new Result(0, 0, 1));
    assertThat(messages).noneMatch(message -> message.contains("lack the value"));
    assertThat(readRows()).containsExactly("[1, de]");
  }

  @Test
  void comparesRecordsSentToKafkaWithoutDirectoryValues() throws Exception {
    importPaths(writeFile("x.csv"));
    Path path = writeFile("country=de/x.csv");
    CheckedFile file =
        CheckedFile.checkFile(
            new InputFile(path.toString(), path, ImportOptions.DEFAULTS),
            cluster.getTable(tableName).getDefinition(),
            new ImportReporter(_ -> {}));
    var check =
        new SentRecordCheck(cluster.getTable(tableName), file, BitSet.valueOf(new long[] {1}));

    check.scanRows(cluster.store, Map.of((int) Column.INSERTED_PARTITION, Long.MAX_VALUE));

    assertThat(check.countMissingRecords()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"run=2/country=de, 1", "country=jp, 2"})
  void comparesAParquetFileWithOneThatAConcurrentImportLoads(
      String otherDirectory, int expectedRowCount) throws Exception {
    Path file = writeFile("country=de/x.parquet");
    Path otherFile = writeFile(otherDirectory + "/x.parquet");

    new FileImporter(
            InterceptedImports.interceptWrites(cluster.catalog, 1, () -> importPaths(otherFile)),
            cluster.store,
            cluster.topics,
            _ -> {})
        .importFiles(tableName, List.of(file), ImportOptions.DEFAULTS);

    assertThat(readRows()).hasSize(expectedRowCount);
  }

  /** Stores a state with one saved record, without a digest or directories. */
  private void storeEarlierState(
      HashCode key, String fileName, long byteCount, long... lineNumbers) {
    Hasher lineNumberHasher = Hashing.murmur3_128().newHasher();
    Arrays.stream(lineNumbers).forEach(lineNumberHasher::putLong);
    long lineNumberHash = lineNumberHasher.hash().asLong();
    cluster.catalog.changeDefinitions(
        batch ->
            batch.setProperty(
                "%s/%016x/%s"
                    .formatted(
                        TableProperties.getImportPrefix(batch, batch.getTable(tableName).tableId()),
                        Hashing.sha256().hashString("", StandardCharsets.UTF_8).asLong(),
                        key),
                """
                {"formatVersion":1,"value":{
                 "content":{"fileName":"%s","byteCount":%d,"startIndex":0,"recordCount":%d,"lineNumberHash":%d},
                 "committed":{"commitId":"1","nextIndex":1,"rejectedCount":0,"rejectedBitmap":""}}}
                """
                    .formatted(fileName, byteCount, lineNumbers.length, lineNumberHash)));
  }

  private static HashCode hashFile(Path file) throws Exception {
    return Hashing.sha256().hashBytes(Files.readAllBytes(file));
  }

  /** Writes one record with the id 1. */
  private Path writeFile(String name) throws Exception {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (SELECT 1 AS id) TO '%s'".formatted(file));
    }
    return file;
  }

  private Result importPaths(Path... paths) throws Exception {
    return new FileImporter(cluster.catalog, cluster.store, cluster.topics, _ -> {})
        .importFiles(tableName, List.of(paths), ImportOptions.DEFAULTS);
  }

  private Stream<String> readRows() {
    return cluster
        .readRows(
            cluster.getFiles(tableName),
            cluster.getTable(tableName).getDefinition().schema().columns().subList(0, 2))
        .stream()
        .map(Object::toString)
        .sorted();
  }
}
