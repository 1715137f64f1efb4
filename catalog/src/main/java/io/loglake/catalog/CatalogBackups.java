package io.loglake.catalog;

import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Writes and finds images of the latest snapshot and the properties in the object store. */
final class CatalogBackups {
  private static final int RETAINED_BACKUP_COUNT = 2;
  private static final Pattern PATH =
      Pattern.compile(ObjectPaths.BACKUP_PREFIX + "(\\w+)/00(\\d{18})-\\w+\\.backup");

  private final ObjectStore objectStore;

  CatalogBackups(ObjectStore objectStore) {
    this.objectStore = objectStore;
  }

  static String parseStorageId(String path) {
    return matchPath(path).group(1);
  }

  static long parseSequence(String path) {
    return Long.parseLong(matchPath(path).group(2));
  }

  private static Matcher matchPath(String path) {
    Matcher matcher = PATH.matcher(path);
    if (!matcher.matches()) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          "Expected a path of the form %s<storage id>/<sequence>-<random>.backup: path=%s"
              .formatted(ObjectPaths.BACKUP_PREFIX, path));
    }
    return matcher;
  }

  /**
   * Writes {@code image}, deletes older backups, and returns the command that allows expiry and
   * topic trimming up to it. Ownership is checked after the write: a concurrent restore either
   * fails that check or finds this backup.
   */
  Command writeBackup(CatalogState.Image image, StoreOwnership ownership) {
    String prefix = getPrefix(image.header().storageId());
    // A backup of a superseded history must not become the newest one.
    ownership.renewClaim();
    String backupPath =
        prefix
            + String.format(
                Locale.ROOT,
                "%020d-%s.backup",
                image.sequence(),
                ObjectPaths.createRandomId(ThreadLocalRandom.current()));
    Futures.await(objectStore.writeObject(backupPath, CatalogCodec.encodeWithChecksum(image)));
    List<String> paths = listBackups(prefix);
    ownership.checkOwnership();
    // A failed deletion is repeated after the next backup.
    paths.reversed().stream()
        .skip(RETAINED_BACKUP_COUNT)
        .forEach(path -> Futures.await(objectStore.deleteObject(path).exceptionally(_ -> null)));
    return new Command.RecordBackup(
        image.header().catalogId(), image.baseSnapshot().snapshotId(), backupPath);
  }

  Optional<String> findNewestBackup(String storageId) {
    return listBackups(getPrefix(storageId)).reversed().stream().findFirst();
  }

  /** Returns the sequence of the newest backup of {@code storageId}, or 0 if it has none. */
  long findNewestSequence(String storageId) {
    return findNewestBackup(storageId).map(CatalogBackups::parseSequence).orElse(0L);
  }

  /** Returns the newest backup of each storage id other than {@code storageId}. */
  List<String> findBackupsOfOtherCatalogs(String storageId) {
    Map<String, String> newestByStorageId = new TreeMap<>();
    listBackups(ObjectPaths.BACKUP_PREFIX)
        .forEach(path -> newestByStorageId.put(parseStorageId(path), path));
    newestByStorageId.remove(storageId);
    return List.copyOf(newestByStorageId.values());
  }

  private static String getPrefix(String storageId) {
    return ObjectPaths.BACKUP_PREFIX + storageId + "/";
  }

  /** Returns paths in ascending order of storage id and sequence. */
  private List<String> listBackups(String prefix) {
    return Futures.await(objectStore.listObjectsFromQuorum(prefix)).stream()
        .map(ObjectStore.ObjectInfo::path)
        .filter(PATH.asMatchPredicate())
        .sorted()
        .toList();
  }

  CatalogState.Image readBackup(String path) {
    return CatalogCodec.decode(
        Futures.await(objectStore.readObject(path)), CatalogState.Image.class);
  }

  /** Throws {@code UNAVAILABLE} unless every object that {@code image} refers to exists. */
  void checkObjectsExist(CatalogState.Image image, ManifestStore manifestStore) {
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
                            "The backup refers to a missing object; start all blob nodes and retry: snapshotId=%d, path=%s"
                                .formatted(image.baseSnapshot().snapshotId(), objectPath));
                      }
                    }));
  }
}
