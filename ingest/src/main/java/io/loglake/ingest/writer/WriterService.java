package io.loglake.ingest.writer;

import io.loglake.catalog.Catalog;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.storage.ObjectStore;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcServer;

/** The ingest half of the {@code writer} role. */
public final class WriterService implements AutoCloseable {
  public static WriterService start(
      NodeContext context,
      Catalog catalog,
      ObjectStore objectStore,
      RpcServer rpcServer,
      RpcClient rpcClient) {
    return new WriterService();
  }

  @Override
  public void close() {}
}
