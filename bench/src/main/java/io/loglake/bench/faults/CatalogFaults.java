package io.loglake.bench.faults;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSettings;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.client.CatalogClient;
import io.loglake.catalog.service.CatalogService;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.Settings;
import io.loglake.rpc.NettyRpcClient;
import io.loglake.rpc.NettyRpcServer;
import io.loglake.rpc.RpcOptions;
import io.loglake.server.ClusterConnection;
import io.loglake.server.auth.Secrets;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.Map;

/** An operator's actions on the catalog. A step with an unexpected outcome throws. */
final class CatalogFaults implements AutoCloseable {
  private static final Duration BACKUP_TIMEOUT = Duration.ofMinutes(3);

  private final ClusterConnection connection;

  CatalogFaults(Settings settings) {
    this.connection = ClusterConnection.open(settings);
  }

  /** Waits until the newest backup holds the latest snapshot. No writer may be running. */
  void waitForBackup() {
    Catalog catalog = connection.getCatalog();
    long deadlineNanos = System.nanoTime() + BACKUP_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
      try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
        if (catalog.getBackupSnapshotId() == snapshot.getSnapshotId()) {
          return;
        }
      }
    }
    throw new LogLakeException(
        ErrorCode.UNAVAILABLE, "No backup was written: timeout=" + BACKUP_TIMEOUT);
  }

  /** Fails with {@code DUPLICATE_OBJECT} if the catalog is in service. */
  void restoreBackup() {
    connection.getCatalog().restoreBackup(null);
  }

  /**
   * Starts a second catalog on the cluster's object store, and expects its restore to be refused.
   */
  void restoreIntoSecondCatalog(Path dataDirectory) {
    RpcOptions options = RpcOptions.create(Secrets.generateSecret());
    try (var server = new NettyRpcServer(options);
        var rpcClient = new NettyRpcClient(options)) {
      var settings =
          new Settings(
              Map.of(
                  CatalogSettings.ADDRESSES.key(),
                  server.getAddress(),
                  CatalogSettings.WITNESS_DIRECTORY.key(),
                  dataDirectory.toString()));
      var context =
          new NodeContext(
              "second-catalog",
              dataDirectory,
              settings,
              1,
              1L << 28,
              0,
              Clock.systemUTC(),
              new SimpleMeterRegistry());
      try (var _ = CatalogService.start(context, server, rpcClient, connection.getObjectStore());
          var client =
              CatalogClient.start(context, null, rpcClient, _ -> connection.getObjectStore())) {
        client.restoreBackup(null);
      }
    } catch (LogLakeException exception) {
      if (exception.getErrorCode() == ErrorCode.DUPLICATE_OBJECT) {
        return;
      }
      throw exception;
    }
    throw new LogLakeException(
        ErrorCode.INTERNAL_ERROR, "A second catalog restored the running cluster's backup");
  }

  @Override
  public void close() {
    connection.close();
  }
}
