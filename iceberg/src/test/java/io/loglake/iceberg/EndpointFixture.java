package io.loglake.iceberg;

import static io.loglake.core.Futures.await;

import com.google.common.io.Resources;
import com.google.common.primitives.Bytes;
import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.s3.S3ObjectStore;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.AfterEach;

/** A table of one file, and a server with the Iceberg and S3 endpoints. */
abstract class EndpointFixture {
  static final long START_MILLIS = 1_800_000_000_000L;
  static final TableIdentifier EVENTS = TableIdentifier.of("public", "events");
  final AtomicBoolean isRestricted = new AtomicBoolean();
  final S3Credentials.KeyOwner reader =
      new S3Credentials.KeyOwner(
          "reader",
          "password",
          Duration.ofHours(12),
          isRestricted::get,
          _ -> true,
          () -> Set.of("public"));
  final AtomicLong catalogMillis = new AtomicLong(START_MILLIS);
  private final InstantSource catalogTime = () -> Instant.ofEpochMilli(catalogMillis.get());
  final LocalCatalog catalog = new LocalCatalog(catalogTime.withZone(ZoneOffset.UTC));
  final MemoryObjectStore store = new MemoryObjectStore();
  final byte[] content = createDataFile();
  final long tableId =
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
  final String path = catalog.allocateFilePath(tableId);
  final String dataKey = tableId + "/data/" + content.length + "/" + path;
  final AtomicLong maxRestWriteBytes = new AtomicLong();
  HttpServer server;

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

  static int findFooterOffset(byte[] file) {
    return file.length
        - 8
        - ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(file.length - 8);
  }

  S3Credentials createCredentials(Duration clockOffset) {
    Clock clock = Clock.offset(Clock.systemUTC(), clockOffset);
    var owners = Map.of("reader", reader);
    return new S3Credentials(
        "cluster secret", user -> Optional.ofNullable(owners.get(user)), (_, _) -> {}, clock);
  }

  String startServer(Duration clockOffset) throws IOException {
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
                catalog, createCredentials(clockOffset), _ -> reader, Clock.systemUTC()))
        .getFilters()
        .addAll(
            List.of(closer, Filter.beforeHandler("Records write sizes", this::recordWriteSizes)));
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

  S3ObjectStore createClient(String url, Duration issueOffset) {
    S3Credentials.AccessKey key =
        createCredentials(issueOffset).issueKey(getTable().getDefinition(), reader);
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

  private void recordWriteSizes(HttpExchange exchange) {
    exchange.setStreams(
        null,
        new FilterOutputStream(exchange.getResponseBody()) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            maxRestWriteBytes.accumulateAndGet(bytes.length, Math::max);
            out.write(bytes, offset, length);
          }
        });
  }

  TableSnapshot getTable() {
    try (var snapshot = catalog.openLatestSnapshot()) {
      return snapshot.findTable(tableId).orElseThrow();
    }
  }
}
