package io.loglake.catalog;

import com.google.common.collect.Comparators;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** Writes and finds images of the latest snapshot and the properties in the object store. */
final class CatalogBackups {
  private static final int RETAINED_BACKUP_COUNT = 2;

  private final ObjectStore objectStore;

  CatalogBackups(ObjectStore objectStore) {
    this.objectStore = objectStore;
  }

  /** Throws {@code DUPLICATE_OBJECT} if {@code state} has tables, which a restore would replace. */
  static void checkRestorable(CatalogState state) {
    int tableCount = state.getLatestSnapshot().tables().size();
    if (tableCount > 0) {
      throw new LogLakeException(
          ErrorCode.DUPLICATE_OBJECT,
          "Restore needs a catalog without tables: tableCount=" + tableCount);
    }
  }

  /** Writes {@code image} and deletes older backups. Paths sort by sequence. */
  void writeBackup(CatalogState.Image image) {
    String prefix = ObjectPaths.BACKUP_PREFIX + image.header().storageId() + "/";
    String path =
        prefix
            + String.format(
                Locale.ROOT,
                "%020d-%s.backup",
                image.sequence(),
                ObjectPaths.createRandomId(ThreadLocalRandom.current()));
    Futures.await(objectStore.writeObject(path, CatalogCodec.encodeWithChecksum(image)));
    // A failed deletion is repeated after the next backup.
    Futures.await(
        objectStore
            .listObjects(prefix)
            .thenCompose(
                backups ->
                    CompletableFuture.allOf(
                        backups.stream()
                            .map(ObjectStore.ObjectInfo::path)
                            .sorted(Comparator.reverseOrder())
                            .skip(RETAINED_BACKUP_COUNT)
                            .map(objectStore::deleteObject)
                            .toArray(CompletableFuture[]::new)))
            .exceptionally(_ -> null));
  }

  /** Returns the newest backup of the one catalog that is not {@code currentStorageId}. */
  String findNewestBackup(String currentStorageId) {
    Map<String, String> newestByDirectory = new TreeMap<>();
    for (ObjectStore.ObjectInfo backup :
        Futures.await(objectStore.listObjects(ObjectPaths.BACKUP_PREFIX))) {
      newestByDirectory.merge(
          backup.path().substring(0, backup.path().lastIndexOf('/')),
          backup.path(),
          Comparators::max);
    }
    newestByDirectory.remove(ObjectPaths.BACKUP_PREFIX + currentStorageId);
    if (newestByDirectory.size() != 1) {
      throw new LogLakeException(
          ErrorCode.UNDEFINED_OBJECT,
          newestByDirectory.isEmpty()
              ? "The object store has no backup of an earlier catalog"
              : "The object store has backups of several catalogs; name one of "
                  + newestByDirectory.values());
    }
    return newestByDirectory.values().iterator().next();
  }

  /** Reads a backup and checks that every object that it refers to exists. */
  CatalogState.Image readBackup(String path, ManifestStore manifestStore) {
    CatalogState.Image image =
        CatalogCodec.decode(Futures.await(objectStore.readObject(path)), CatalogState.Image.class);
    Set<String> storedPaths =
        Futures.await(
                objectStore.listObjects(ObjectPaths.getTablePrefix(image.header().storageId())))
            .stream()
            .map(ObjectStore.ObjectInfo::path)
            .collect(Collectors.toSet());
    SnapshotState.fromImage(image.baseSnapshot(), manifestStore)
        .tables()
        .values()
        .forEach(
            table ->
                table.visitObjectPaths(
                    objectPath -> {
                      if (!storedPaths.contains(objectPath)) {
                        throw new LogLakeException(
                            ErrorCode.UNAVAILABLE,
                            "The backup refers to a missing object; start all blob nodes and retry: backup=%s, path=%s"
                                .formatted(path, objectPath));
                      }
                    }));
    return image;
  }
}
