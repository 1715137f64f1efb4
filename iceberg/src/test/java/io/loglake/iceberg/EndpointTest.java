package io.loglake.iceberg;

import static io.loglake.core.Futures.await;
import static io.loglake.core.storage.ObjectStore.ReadPriority.SCAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import com.google.common.reflect.Reflection;
import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.loglake.catalog.Catalog;
import io.loglake.core.Json;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.DeletionVector;
import io.loglake.core.table.KeyChange;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.format.DeletionVectors;
import io.loglake.s3.S3ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls both endpoints with the Java clients of Iceberg and of AWS. */
class EndpointTest extends EndpointFixture {

  @Test
  void icebergJavaReadsFilteredRowsOfCommittedFiles() throws IOException {
    String url = startServer(Duration.ZERO);
    try (RESTCatalog rest = openRestCatalog(url);
        S3ObjectStore client = createClient(url, Duration.ZERO)) {
      assertThat(rest.listTables(Namespace.of("public")))
          .containsExactly(TableIdentifier.of("public", "events"));
      var table = rest.loadTable(TableIdentifier.of("public", "events"));
      assertThat(table.schema().idToName())
          .containsAllEntriesOf(Map.of(10, "id", 13, "tags", 14, "tags.key", 15, "tags.value"));
      for (String name :
          List.of(IcebergMetadata.MANIFEST_LIST_NAME, IcebergMetadata.MANIFEST_NAME)) {
        String key = tableId + "/snapshots/" + table.currentSnapshot().snapshotId() + "/" + name;
        ((InMemoryFileIO) table.io())
            .addFile("s3://warehouse/" + key, await(client.readObject(key)));
      }
      try (var tasks = table.newScan().planFiles()) {
        assertThat(tasks)
            .extracting(task -> task.file().location())
            .containsExactly("s3://warehouse/" + dataKey);
      }
      ((InMemoryFileIO) table.io())
          .addFile("s3://warehouse/" + dataKey, await(client.readObject(dataKey)));
      assertThat(readIds(table, Expressions.alwaysTrue())).hasSize(48);
      assertThat(
              readIds(table, Expressions.greaterThanOrEqual("event_time", "2027-01-15T08:00:00")))
          .hasSize(48);
      assertThat(
              readIds(table, Expressions.greaterThan("event_time", "2027-01-15T08:00:47.046999")))
          .containsExactly(47L);
      assertThat(readIds(table, Expressions.lessThan("event_time", "2027-01-15T08:00:01.001")))
          .containsExactly(0L);
      assertThat(readIds(table, Expressions.equal("end_time", "2027-01-15T10:00:03.003+01:00")))
          .containsExactly(3L);
      assertThat(readIds(table, Expressions.isNull("end_time"))).hasSize(24);
      assertThat(readIds(table, Expressions.equal("price", new BigDecimal("47.25"))))
          .containsExactly(47L);
      assertThat(readIds(table, Expressions.greaterThan("day", "2027-01-23")))
          .containsExactly(46L, 47L);
      assertThat(readIds(table, Expressions.startsWith("name", "name-47"))).containsExactly(47L);
    }
  }

  @Test
  void listsEmptyPartitionSummariesInTheManifestsTable() throws IOException {
    String url = startServer(Duration.ZERO);
    try (RESTCatalog rest = openRestCatalog(url);
        S3ObjectStore client = createClient(url, Duration.ZERO)) {
      Table manifests = rest.loadTable(TableIdentifier.of("public", "events", "manifests"));
      String location = manifests.currentSnapshot().manifestListLocation();
      ((InMemoryFileIO) manifests.io())
          .addFile(location, await(client.readObject(location.replace("s3://warehouse/", ""))));
      var summaries =
          manifests
              .schema()
              .accessorForField(manifests.schema().findField("partition_summaries").fieldId());
      try (var tasks = manifests.newScan().planFiles();
          var rows = tasks.iterator().next().asDataTask().rows()) {
        assertThat(rows).map(row -> summaries.get(row)).containsExactly(List.of());
      }
    }
  }

  private static RESTCatalog openRestCatalog(String url) {
    RESTCatalog rest = new RESTCatalog();
    rest.initialize(
        "loglake",
        Map.of(
            "uri",
            url + "/iceberg",
            "io-impl",
            InMemoryFileIO.class.getName(),
            "rest-metrics-reporting-enabled",
            "false"));
    return rest;
  }

  private void createTable(String name) {
    catalog.createTable(
        name, List.of(new Catalog.ColumnDefinition("id", DataType.BIGINT, false)), Map.of());
  }

  private long getLatestSnapshotId() {
    try (var snapshot = catalog.openLatestSnapshot()) {
      return snapshot.getSnapshotId();
    }
  }

  @Test
  void refreshSeesCommitsAndNamesAReadableMetadataFile() throws IOException {
    String url = startServer(Duration.ZERO);
    try (RESTCatalog rest = openRestCatalog(url);
        S3ObjectStore client = createClient(url, Duration.ZERO)) {
      Table table = rest.loadTable(EVENTS);
      catalog.addColumn("events", new Catalog.ColumnDefinition("added", DataType.BIGINT, true));

      table.refresh();

      assertThat(table.currentSnapshot().snapshotId()).isEqualTo(getLatestSnapshotId());
      assertThat(table.schema().findField("added")).isNotNull();
      String location = ((BaseTable) table).operations().current().metadataFileLocation();
      byte[] file = await(client.readObject(location.replace("s3://warehouse/", "")));
      assertThat(TableMetadataParser.fromJson(new String(file, UTF_8)).snapshots())
          .containsExactlyElementsOf(table.snapshots());
    }
  }

  @Test
  void listsEverySnapshotSinceCreationUntilItExpires() throws IOException {
    List<Long> expectedIds = new ArrayList<>(List.of(getLatestSnapshotId()));
    try (RESTCatalog rest = openRestCatalog(startServer(Duration.ZERO))) {
      expectedIds.add(getLatestSnapshotId());
      for (int index = 0; index < 2; index++) {
        createTable("other");
        expectedIds.add(getLatestSnapshotId());
        catalog.dropTable("other");
        expectedIds.add(getLatestSnapshotId());
      }
      assertThat(rest.loadTable(EVENTS).snapshots())
          .map(snapshot -> snapshot.summary().get("total-records"))
          .containsExactly("0", "48", "48", "48", "48", "48");

      for (; !expectedIds.isEmpty(); expectedIds.removeFirst()) {
        catalog.expireSnapshotsBefore(expectedIds.getFirst());
        assertThat(rest.loadTable(EVENTS).snapshots())
            .map(Snapshot::snapshotId)
            .isEqualTo(expectedIds);
      }

      catalog.dropTable("events");
      createTable("events");
      assertThat(rest.loadTable(EVENTS).snapshots())
          .map(Snapshot::snapshotId)
          .containsExactly(getLatestSnapshotId());
    }
  }

  @Test
  void timeTravelFindsTheLastCommitAtATime() throws IOException {
    try (RESTCatalog rest = openRestCatalog(startServer(Duration.ZERO))) {
      long firstId = getLatestSnapshotId();
      catalogMillis.set(START_MILLIS + Duration.ofDays(1).toMillis());
      createTable("created_with_wrong_clock");
      catalogMillis.set(START_MILLIS + 1000);
      createTable("other");
      Table table = rest.loadTable(EVENTS);

      assertThat(table.newScan().asOfTime(START_MILLIS + 999).snapshot().snapshotId())
          .isEqualTo(firstId);
      assertThat(table.newScan().asOfTime(START_MILLIS + 1000).snapshot().snapshotId())
          .isEqualTo(getLatestSnapshotId());
      assertThatThrownBy(() -> table.newScan().asOfTime(START_MILLIS - 1))
          .hasMessageContaining("Cannot find a snapshot");
    }
  }

  @Test
  void servesLongHistoryWithoutBufferingItsText() throws IOException {
    String url = startServer(Duration.ZERO);
    for (int index = 0; index < 5000; index++) {
      catalogMillis.addAndGet(index % 100 == 99 ? -20 : 7);
      createTable("other");
      catalog.dropTable("other");
    }
    try (RESTCatalog rest = openRestCatalog(url);
        S3ObjectStore client = createClient(url, Duration.ZERO)) {
      Table table = rest.loadTable(EVENTS);
      String location = ((BaseTable) table).operations().current().metadataFileLocation();
      byte[] file = await(client.readObject(location.replace("s3://warehouse/", "")));

      assertThat(table.snapshots()).hasSize(10_002).map(Snapshot::timestampMillis).isSorted();
      assertThat(TableMetadataParser.fromJson(new String(file, UTF_8)).snapshots())
          .isEqualTo(table.snapshots());
      assertThat(MetadataFile.compressJson(Json.MAPPER.readTree(file)).heapBytes())
          .isLessThan(file.length / 10);
      assertThat(maxRestWriteBytes.get()).isBetween(1L, 64L << 10);
    }
  }

  /** Replaces the server by one that runs requests concurrently. */
  private String startConcurrentServer(HttpHandler handler) throws IOException {
    startServer(Duration.ZERO);
    stopServer();
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Thread::startVirtualThread);
    server
        .createContext(S3ReadHandler.PATH_PREFIX, handler)
        .getFilters()
        .add(Filter.afterHandler("Closes the exchange", HttpExchange::close));
    server.start();
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private String getLatestManifestKey() {
    return "%d/snapshots/%d/%s"
        .formatted(tableId, getLatestSnapshotId(), IcebergMetadata.MANIFEST_NAME);
  }

  @Test
  void buildsFewManifestsAtOnce() throws IOException {
    AtomicLong runningCount = new AtomicLong();
    AtomicLong maxRunningCount = new AtomicLong();
    Catalog slowCatalog =
        Reflection.newProxy(
            Catalog.class,
            (_, method, arguments) -> {
              if (method.getName().equals("openSnapshot")) {
                maxRunningCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
                Thread.sleep(300);
                runningCount.decrementAndGet();
              }
              return method.invoke(catalog, arguments);
            });
    String url =
        startConcurrentServer(
            new S3ReadHandler(slowCatalog, store, createCredentials(Duration.ZERO)));
    List<String> keys = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      createTable("other_" + index);
      keys.add(getLatestManifestKey());
    }

    try (S3ObjectStore client = createClient(url, Duration.ZERO)) {
      assertThat(keys.stream().map(client::readObject).toList())
          .allSatisfy(manifest -> assertThat(await(manifest)).isNotEmpty());
    }

    assertThat(maxRunningCount.get()).isBetween(1L, 2L);
  }

  @Test
  void throttlesMetadataDownloadsWhileStalledOnesFillTheBudget() throws IOException {
    var handler = new S3ReadHandler(catalog, store, createCredentials(Duration.ZERO), 1);
    var firstWrite = new CompletableFuture<Boolean>();
    var secondStatus = new CompletableFuture<Integer>();
    String url =
        startConcurrentServer(
            exchange -> {
              exchange.setStreams(
                  null,
                  new FilterOutputStream(exchange.getResponseBody()) {
                    @Override
                    public void write(byte[] bytes, int offset, int length) throws IOException {
                      if (firstWrite.complete(true)) {
                        secondStatus.join();
                      }
                      out.write(bytes, offset, length);
                    }
                  });
              handler.handle(exchange);
              secondStatus.complete(exchange.getResponseCode());
            });

    try (S3ObjectStore client = createClient(url, Duration.ZERO)) {
      var first = client.readObject(getLatestManifestKey());
      await(firstWrite);
      var second = client.readObject(getLatestManifestKey());

      assertThat(await(secondStatus)).isEqualTo(503);
      assertThat(await(second)).isEqualTo(await(first));
    }
  }

  @Test
  void loadsAMetadataTable() throws IOException {
    try (RESTCatalog rest = openRestCatalog(startServer(Duration.ZERO))) {
      assertThat(rest.loadTable(TableIdentifier.of("public", "events", "snapshots")).name())
          .endsWith("events.snapshots");
    }
  }

  @Test
  void renamesAColumnThatHasTheNameOfAMapKey() throws IOException {
    String url = startServer(Duration.ZERO);
    for (String name : List.of("tags.key", "tags.key_", "tags.value", "name.key")) {
      catalog.addColumn("events", new Catalog.ColumnDefinition(name, DataType.BIGINT, true));
    }
    try (RESTCatalog rest = openRestCatalog(url);
        S3ObjectStore client = createClient(url, Duration.ZERO)) {
      Table table = rest.loadTable(EVENTS);

      assertThat(table.schema().columns())
          .map(Types.NestedField::name)
          .endsWith("tags.key__", "tags.key_", "tags.value_", "name.key");
      String location = table.currentSnapshot().manifestListLocation();
      assertThat(await(client.readObject(location.replace("s3://warehouse/", "")))).isNotEmpty();
    }
  }

  private static List<Long> readIds(Table table, Expression filter) throws IOException {
    try (var rows = IcebergGenerics.read(table).where(filter).build()) {
      return Streams.stream(rows).map(row -> (Long) row.getField("id")).sorted().toList();
    }
  }

  @Test
  void servesRangesOfTableFilesAndNothingElse() throws IOException {
    try (S3ObjectStore client = createClient(startServer(Duration.ZERO), Duration.ZERO)) {
      byte[] served = await(client.readObject(dataKey));
      int footerOffset = findFooterOffset(content);
      assertThat(served).hasSameSizeAs(content);
      assertThat(Arrays.mismatch(served, content)).isEqualTo(footerOffset);
      for (int offset : List.of(footerOffset - 100, footerOffset + 100, content.length - 300)) {
        assertThat(
                await(client.readRanges(dataKey, List.of(new ByteRange(offset, 300)), SCAN))
                    .getFirst())
            .isEqualTo(Arrays.copyOfRange(served, offset, offset + 300));
      }
      assertThatThrownBy(() -> await(client.readObject(tableId + "/data/1000/" + path)))
          .hasMessageContaining("does not exist");
      assertThat(
              await(client.readRanges(dataKey, List.of(new ByteRange(5, 2 << 20)), SCAN))
                  .getFirst())
          .isEqualTo(Arrays.copyOfRange(content, 5, 5 + (2 << 20)));
      assertThatThrownBy(
              () ->
                  await(
                      client.readRanges(dataKey, List.of(new ByteRange(content.length, 1)), SCAN)))
          .hasMessageContaining("outside the object");
      await(store.writeObject("catalog-backups/1.parquet", content));
      assertThatThrownBy(
              () -> await(client.readObject(tableId + "/data/10/catalog-backups/1.parquet")))
          .hasMessageContaining("does not exist");
      assertThatThrownBy(() -> await(client.deleteObject(dataKey)))
          .hasMessageContaining("read-only");
    }
  }

  /** Copies the manifests of the current snapshot to the client, and returns its data keys. */
  private List<String> planFiles(Table table, S3ObjectStore client) throws IOException {
    for (String name : List.of(IcebergMetadata.MANIFEST_LIST_NAME, IcebergMetadata.MANIFEST_NAME)) {
      String key = tableId + "/snapshots/" + table.currentSnapshot().snapshotId() + "/" + name;
      ((InMemoryFileIO) table.io()).addFile("s3://warehouse/" + key, await(client.readObject(key)));
    }
    try (var tasks = table.newScan().planFiles()) {
      return Streams.stream(tasks)
          .map(task -> task.file().location().replace("s3://warehouse/", ""))
          .toList();
    }
  }

  @Test
  void omitsDroppedColumnsFromTheFilesOfARestrictedUser() throws IOException {
    isRestricted.set(true);
    String url = startServer(Duration.ZERO);
    try (RESTCatalog rest = openRestCatalog(url);
        S3ObjectStore earlierClient = createClient(url, Duration.ZERO)) {
      assertThat(new String(await(earlierClient.readObject(dataKey)), UTF_8)).contains("name-0");
      catalog.changeDefinitions(
          batch -> List.of("tags", "name").forEach(name -> batch.dropColumn("events", name)));
      assertThatThrownBy(() -> await(earlierClient.readObject(dataKey)))
          .hasMessageContaining("load the table again");

      try (S3ObjectStore client = createClient(url, Duration.ZERO)) {
        byte[] served = await(client.readObject(dataKey));

        assertThat(new String(served, UTF_8)).doesNotContain("name", "tags");
        int footerOffset = findFooterOffset(content);
        FileMetaData stored =
            Util.readFileMetaData(new ByteArrayInputStream(content, footerOffset, content.length));
        assertThat(stored.getRow_groups().getFirst().getColumns())
            .map(ColumnChunk::getMeta_data)
            .filteredOn(chunk -> chunk.getPath_in_schema().getFirst().matches("tags|name"))
            .hasSize(3)
            .allSatisfy(
                chunk -> {
                  int start =
                      (int)
                          (chunk.isSetDictionary_page_offset()
                              ? chunk.getDictionary_page_offset()
                              : chunk.getData_page_offset());
                  int end = start + (int) chunk.getTotal_compressed_size();
                  assertThat(Arrays.copyOfRange(served, start, end)).containsOnly(0);
                });
        // Secondary indexes are in such bytes, to which the footer does not refer.
        ByteRange unreferenced = new ByteRange(footerOffset - (2 << 20), 2 << 20);
        assertThat(await(client.readRanges(dataKey, List.of(unreferenced), SCAN)).getFirst())
            .isEqualTo(new byte[2 << 20]);
        Table table = rest.loadTable(EVENTS);
        assertThat(planFiles(table, client)).containsExactly(dataKey);
        ((InMemoryFileIO) table.io()).addFile("s3://warehouse/" + dataKey, served);
        assertThat(readIds(table, Expressions.greaterThan("day", "2027-01-23")))
            .containsExactly(46L, 47L);
      }
    }
  }

  @Test
  void refusesFilesWithDeletedRowsToARestrictedUser() throws IOException {
    isRestricted.set(true);
    String url = startServer(Duration.ZERO);
    try (RESTCatalog rest = openRestCatalog(url);
        S3ObjectStore client = createClient(url, Duration.ZERO)) {
      DataFile original = getTable().findFiles(BucketRange.ALL, TimeRange.ALL).getFirst();
      DataFile rewritten = copyFile(original);
      deleteRows(List.of(original), List.of(rewritten));
      String firstKey = planFiles(rest.loadTable(EVENTS), client).getFirst();
      assertErased(client, dataKey);
      assertErased(client, firstKey.replace(rewritten.path(), path));

      DataFile compacted = copyFile(original);
      catalog.replaceFiles(
          tableId, TableChange.Operation.COMPACT, List.of(rewritten), List.of(compacted));
      assertThat(await(client.readObject(firstKey))).hasSameSizeAs(content);

      String secondKey = planFiles(rest.loadTable(EVENTS), client).getFirst();
      deleteRows(List.of(), List.of(copyFile(original)));
      assertErased(client, firstKey);
      assertThat(await(client.readObject(secondKey))).hasSameSizeAs(content);

      isRestricted.set(false);
      assertThat(await(client.readObject(dataKey))).hasSameSizeAs(content);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void omitsTheRowsOfDeletionVectors(boolean restrictsUser) throws IOException {
    isRestricted.set(restrictsUser);
    String url = startServer(Duration.ZERO);
    try (RESTCatalog rest = openRestCatalog(url);
        S3ObjectStore client = createClient(url, Duration.ZERO)) {
      DataFile file = getTable().findFiles(BucketRange.ALL, TimeRange.ALL).getFirst();
      List<Long> storedIds = readIdsInFileOrder(rest.loadTable(EVENTS), client);
      BitSet positions = new BitSet();
      positions.set(3, 45);
      DeletionVector vector =
          DeletionVectors.writeVector(store, catalog.allocateFilePath(tableId), file, positions, 0);
      var change =
          new Catalog.FileChange(
              getTable().getDefinition(),
              TableChange.Operation.DELETE,
              List.of(),
              List.of(),
              List.of(),
              List.of(),
              null,
              new KeyChange(0, Map.of(path, vector)));
      catalog.changeDefinitions(batch -> batch.changeFiles(change));

      assertThat(readIdsInFileOrder(rest.loadTable(EVENTS), client))
          .isEqualTo(IntStream.of(0, 1, 2, 45, 46, 47).mapToObj(storedIds::get).toList());
    }
  }

  private List<Long> readIdsInFileOrder(Table table, S3ObjectStore client) throws IOException {
    Consumer<String> downloader =
        location ->
            ((InMemoryFileIO) table.io())
                .addFile(
                    location, await(client.readObject(location.replace("s3://warehouse/", ""))));
    downloader.accept(table.currentSnapshot().manifestListLocation());
    table
        .currentSnapshot()
        .allManifests(table.io())
        .forEach(manifest -> downloader.accept(manifest.path()));
    try (var tasks = table.newScan().planFiles()) {
      for (var task : tasks) {
        downloader.accept(task.file().location());
        task.deletes().forEach(deleteFile -> downloader.accept(deleteFile.location()));
      }
    }
    try (var rows = IcebergGenerics.read(table).build()) {
      return Streams.stream(rows).map(row -> (Long) row.getField("id")).toList();
    }
  }

  private static void assertErased(S3ObjectStore client, String key) {
    assertThatThrownBy(() -> await(client.readObject(key)))
        .hasMessageContaining("before the last DELETE");
  }

  private DataFile copyFile(DataFile file) {
    DataFile copy = file.withPath(catalog.allocateFilePath(tableId));
    await(store.writeObject(copy.path(), content));
    return copy;
  }

  private void deleteRows(List<DataFile> removedFiles, List<DataFile> addedFiles) {
    var change =
        new Catalog.FileChange(
            getTable().getDefinition(),
            TableChange.Operation.DELETE,
            removedFiles,
            addedFiles,
            List.of(),
            List.of());
    catalog.changeDefinitions(batch -> batch.changeFiles(change));
  }

  @Test
  void omitsTheSnapshotsAtWhichAnotherTableHadTheName() throws IOException {
    try (RESTCatalog rest = openRestCatalog(startServer(Duration.ZERO))) {
      createTable("staging");
      catalog.changeDefinitions(
          batch -> {
            batch.renameTable("events", "previous");
            batch.renameTable("staging", "events");
            batch.renameTable("previous", "staging");
          });
      assertOnlyLatestSnapshot(rest, "events");
      assertOnlyLatestSnapshot(rest, "staging");

      catalog.expireSnapshotsBefore(getLatestSnapshotId());
      catalog.dropTable("events");
      catalog.changeDefinitions(batch -> batch.renameTable("staging", "events"));
      assertOnlyLatestSnapshot(rest, "events");

      catalog.changeDefinitions(batch -> batch.renameTable("events", "unused"));
      assertThat(rest.loadTable(TableIdentifier.of("public", "unused")).snapshots()).hasSize(4);
    }
  }

  private void assertOnlyLatestSnapshot(RESTCatalog rest, String tableName) {
    assertThat(rest.loadTable(TableIdentifier.of("public", tableName)).snapshots())
        .map(Snapshot::snapshotId)
        .containsExactly(getLatestSnapshotId());
  }

  @Test
  void refusesExpiredKey() throws IOException {
    try (S3ObjectStore client =
        createClient(startServer(Duration.ZERO), reader.keyLifetime().plusMinutes(1).negated())) {
      assertThatThrownBy(() -> await(client.readObject(dataKey)))
          .hasMessageContaining("has expired");
    }
  }

  @Test
  void refusesOldSignature() throws IOException {
    try (S3ObjectStore client = createClient(startServer(Duration.ofHours(1)), Duration.ZERO)) {
      assertThatThrownBy(() -> await(client.readObject(dataKey)))
          .hasMessageContaining("15 minutes");
    }
  }
}
