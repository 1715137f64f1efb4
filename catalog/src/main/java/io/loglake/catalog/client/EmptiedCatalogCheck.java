package io.loglake.catalog.client;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.loglake.catalog.backup.CatalogBackups;
import io.loglake.catalog.state.CatalogState;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.storage.ObjectStore;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a catalog whose disks were emptied from that of a new cluster, which may share a bucket
 * with others: the store has a backup that names a node of this cluster. Thread-safe.
 */
final class EmptiedCatalogCheck {
  private final CatalogState state;
  private final @Nullable NodeInfo self;
  private final Supplier<ObjectStore> objectStore;
  private final LoadingCache<String, List<NodeInfo>> nodesByBackupPath;

  EmptiedCatalogCheck(
      CatalogState state, @Nullable NodeInfo self, Supplier<ObjectStore> objectStore) {
    this.self = self;
    this.state = state;
    this.objectStore = objectStore;
    nodesByBackupPath =
        Caffeine.newBuilder()
            .maximumSize(64)
            .build(path -> new CatalogBackups(objectStore.get()).readBackup(path).nodes());
  }

  /** Returns whether no table or user was ever defined in the catalog of {@code header}. */
  static boolean isUnused(CatalogState.Header header, long snapshotId) {
    return snapshotId == 0 && header.backupPath() == null;
  }

  /** Throws {@code UNAVAILABLE} unless the store shows that {@code storageId} replaces no other. */
  void checkNewCluster(String storageId) {
    // A statement can precede the heartbeat that registers this node.
    List<NodeInfo> currentNodes =
        Stream.concat(state.getNodes().stream(), Stream.ofNullable(self)).toList();
    for (String path :
        new CatalogBackups(objectStore.get()).findBackupsOfOtherCatalogs(storageId)) {
      List<NodeInfo> nodes = nodesByBackupPath.get(path);
      if (CatalogBackups.shareNode(nodes, currentNodes)
          || CatalogBackups.shareDisk(nodes, currentNodes)) {
        throw new LogLakeException(
            ErrorCode.UNAVAILABLE,
            "The catalog is empty, but the object store has a backup of this cluster; run `loglake catalog restore`."
                + " To start without its tables and users, use an empty store: path="
                + path);
      }
    }
  }
}
