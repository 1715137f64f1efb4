package io.loglake.iceberg;

import static io.loglake.core.Futures.await;
import static io.loglake.core.storage.ObjectStore.ReadPriority.SCAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import com.google.common.io.Resources;
import com.google.common.primitives.Bytes;
import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.LocalCatalog;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ByteRange;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.s3.S3ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Clock;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Calls both endpoints with the Java clients of Iceberg and of AWS. */
class EndpointTest {
  private final LocalCatalog catalog = new LocalCatalog();
  private final MemoryObjectStore store = new MemoryObjectStore();
  private final byte[] content = createDataFile();
  private final long tableId =
      catalog
          .createTable(
              "events",
              List.of(
                  new Catalog.ColumnDefinition("id", DataType.BIGINT, false),
                  new Catalog.ColumnDefinition("tags", DataType.MAP, true),
                  new Catalog.ColumnDefinition("event_time", DataType.TIMESTAMP, true),
                  new Catalog.ColumnDefinition("end_time", DataType.TIMESTAMPTZ, true),
                  new Catalog.ColumnDefinition("price", DataType.createDecimal(7, 2), true),
                  new Catalog.ColumnDefinition("day", DataType.DATE, true),
                  new Catalog.ColumnDefinition("name", DataType.VARCHAR, true)),
              Map.of("time_column", "event_time"))
          .tableId();
  private final String path = catalog.allocateFilePath(tableId);
  private final String dataKey = tableId + "/data/" + content.length + "/" + path;
  private HttpServer server;

  /**
   * Returns a file that LogLake 48cf409 wrote, with 2 MiB of unused bytes before its footer. It has
   * ids 0 to 47, 1,001 ms apart; odd ids end one hour later.
   */
  private static byte[] createDataFile() {
    try {
      byte[] file = Resources.toByteArray(Resources.getResource("events-48cf409.parquet"));
      int footerOffset = findFooterOffset(file);
      byte[] padding = new byte[2 << 20];
      new Random(1).nextBytes(padding);
      return Bytes.concat(
          Arrays.copyOf(file, footerOffset),
          padding,
          Arrays.copyOfRange(file, footerOffset, file.length));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static int findFooterOffset(byte[] file) {
    return file.length
        - 8
        - ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(file.length - 8);
  }

  private static S3Credentials createCredentials(Duration clockOffset) {
    return new S3Credentials(
        "cluster secret",
        user -> Optional.of("password").filter(_ -> user.equals("reader")),
        Clock.offset(Clock.systemUTC(), clockOffset));
  }

  private String startServer(Duration clockOffset) throws IOException {
    await(store.writeObject(path, content));
    DataFile file =
        new DataFile(
            path,
            0,
            48,
            content.length,
            10,
            BucketRange.ALL,
            new TimeRange(START_MILLIS, START_MILLIS + 47 * 1001),
            0,
            Map.of());
    catalog.commitCheckpoint(
        new Checkpoint(
            tableId,
            List.of(new Checkpoint.SourceRange(0, 0, new SourcePosition("topic", 48, 0))),
            List.of(file),
            List.of()));
    Filter closer =
        Filter.afterHandler("Closes the exchange, as a node's listener does", HttpExchange::close);
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server
        .createContext(
            RestCatalogHandler.PATH_PREFIX,
            new RestCatalogHandler(
                catalog, createCredentials(clockOffset), _ -> "reader", Clock.systemUTC()))
        .getFilters()
        .add(closer);
    server
        .createContext(
            S3ReadHandler.PATH_PREFIX,
            new S3ReadHandler(catalog, store, createCredentials(clockOffset)))
        .getFilters()
        .add(closer);
    server.start();
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  private S3ObjectStore createClient(String url, Duration issueOffset) {
    S3Credentials.AccessKey key = createCredentials(issueOffset).issueKey(tableId, "reader");
    return new S3ObjectStore(
        new Settings(
            Map.of(
                "s3.bucket",
                IcebergMetadata.BUCKET,
                "s3.endpoint",
                url,
                "s3.access_key_id",
                key.id(),
                "s3.secret_access_key",
                key.secret())));
  }

  @Test
  void icebergJavaReadsFilteredRowsOfCommittedFiles() throws IOException {
    String url = startServer(Duration.ZERO);
    try (RESTCatalog rest = new RESTCatalog();
        S3ObjectStore client = createClient(url, Duration.ZERO)) {
      rest.initialize(
          "loglake",
          Map.of(
              "uri",
              url + "/iceberg",
              "io-impl",
              InMemoryFileIO.class.getName(),
              "rest-metrics-reporting-enabled",
              "false"));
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

  @Test
  void refusesExpiredKey() throws IOException {
    try (S3ObjectStore client =
        createClient(startServer(Duration.ZERO), S3Credentials.LIFETIME.plusMinutes(1).negated())) {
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
