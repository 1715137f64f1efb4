package io.loglake.server;

import io.loglake.blob.BlobObjectStore;
import io.loglake.catalog.CatalogSettings;
import io.loglake.catalog.client.CatalogClient;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.Membership;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.ObjectStore;
import io.loglake.rpc.NettyRpcClient;
import io.loglake.rpc.RelayingRpcClient;
import io.loglake.rpc.RpcOptions;
import io.loglake.s3.S3ObjectStore;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A process's clients of the catalog and of the object store. Tools call {@link #open}. */
public final class ClusterConnection implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(30);

  private final NodeContext context;
  private final NettyRpcClient rpcClient;
  private final RelayingRpcClient relayingClient;
  private final CatalogClient catalog;

  /**
   * Does not wait for the catalog.
   *
   * @param self null for a tool, which does not register
   */
  ClusterConnection(NodeContext context, @Nullable NodeInfo self) {
    if (context.settings().get(CatalogSettings.ADDRESSES).isEmpty()) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION, "The setting catalog.addresses is required");
    }
    this.context = context;
    this.rpcClient = new NettyRpcClient(createRpcOptions(context));
    this.relayingClient = new RelayingRpcClient(rpcClient);
    this.catalog =
        CatalogClient.start(
            context,
            self,
            rpcClient,
            membership -> createObjectStore(membership, self == null ? "" : self.rpcAddress()));
  }

  /** Connects as a tool and waits until the catalog's state is loaded. */
  public static ClusterConnection open(Settings settings) {
    Runtime runtime = Runtime.getRuntime();
    NodeContext context =
        new NodeContext(
            "tool-" + UUID.randomUUID(),
            Path.of(System.getProperty("java.io.tmpdir")),
            settings,
            runtime.availableProcessors(),
            runtime.maxMemory(),
            0,
            Clock.systemUTC(),
            new SimpleMeterRegistry());
    ClusterConnection connection = new ClusterConnection(context, null);
    try {
      connection.catalog.awaitReady(CONNECT_TIMEOUT);
      // A tool that uses no store may omit the S3 settings.
      if (S3ObjectStore.isConfigured(settings)) {
        connection.checkObjectStore();
      }
      return connection;
    } catch (RuntimeException failure) {
      connection.close();
      throw failure;
    }
  }

  /** Throws {@code INVALID_CONFIGURATION} unless the catalog has the same object store. */
  public void checkObjectStore() {
    new StoreCheck(this).awaitConfirmation(CONNECT_TIMEOUT);
  }

  static RpcOptions createRpcOptions(NodeContext context) {
    return RpcOptions.create(
        requireSecret(context.settings()),
        context.settings(),
        context.coreCount(),
        context.meterRegistry());
  }

  /** Returns {@code cluster.secret}; throws {@code INVALID_CONFIGURATION} if it is too short. */
  public static String requireSecret(Settings settings) {
    String secret = settings.get(NodeSettings.CLUSTER_SECRET);
    if (secret.length() < 16) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "The setting cluster.secret needs at least 16 characters; loglake config generate makes one");
    }
    return secret;
  }

  private ObjectStore createObjectStore(Membership membership, String localAddress) {
    return S3ObjectStore.isConfigured(context.settings())
        ? new S3ObjectStore(context.settings())
        : new BlobObjectStore(membership, relayingClient, localAddress, context.meterRegistry());
  }

  public Settings getSettings() {
    return context.settings();
  }

  /** Returns the whole process's cores, heap and meters. */
  public NodeContext getContext() {
    return context;
  }

  public CatalogClient getCatalog() {
    return catalog;
  }

  public ObjectStore getObjectStore() {
    return catalog.getObjectStore();
  }

  public RelayingRpcClient getRpcClient() {
    return relayingClient;
  }

  @Override
  public void close() {
    try (rpcClient) {
      catalog.close();
      if (getObjectStore() instanceof S3ObjectStore s3Store) {
        s3Store.close();
      }
    }
  }
}
