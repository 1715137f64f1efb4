package io.loglake.bench.peers;

import io.loglake.bench.common.ProfileTables;
import io.loglake.catalog.Catalog;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableDefinition;
import io.loglake.server.ClusterConnection;
import io.loglake.workload.profile.TableProfile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A temporary copy of the compared table, of which no query node has cached anything. */
final class TableCopy implements AutoCloseable {
  static final String NAME = "cold_" + ComparedTable.NAME;

  private final ClusterConnection cluster;
  private final List<DataFile> files = new ArrayList<>();

  TableCopy(ClusterConnection cluster, TableProfile profile) {
    this.cluster = cluster;
    Catalog catalog = cluster.getCatalog();
    ObjectStore store = cluster.getObjectStore();
    // An interrupted run leaves its copy.
    ProfileTables.findDefinition(cluster, NAME).ifPresent(_ -> catalog.dropTable(NAME));
    TableDefinition table = ProfileTables.createTable(profile, catalog, NAME, Map.of());
    for (DataFile file : ProfileTables.listFiles(cluster, ComparedTable.NAME)) {
      String path = catalog.allocateFilePath(table.tableId());
      Futures.await(store.writeObject(path, Futures.await(store.readObject(file.path()))));
      files.add(file.withPath(path));
    }
    ProfileTables.commitFirstFiles(cluster, table, files);
  }

  /** Returns {@code query} on the copy. */
  Shape.Query redirectQuery(Shape.Query query) {
    return new Shape.Query(
        query.sql().replace("FROM " + ComparedTable.NAME + " ", "FROM " + NAME + " "),
        query.peerSql());
  }

  /** Deletes the files at once; garbage collection would let many copies accumulate. */
  @Override
  public void close() {
    cluster.getCatalog().dropTable(NAME);
    files.forEach(file -> Futures.await(cluster.getObjectStore().deleteObject(file.path())));
  }
}
