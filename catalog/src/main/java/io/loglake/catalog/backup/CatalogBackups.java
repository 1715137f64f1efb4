package io.loglake.catalog.backup;

import io.loglake.catalog.state.CatalogCodec;
import io.loglake.catalog.state.CatalogState;
import io.loglake.catalog.state.Command;
import io.loglake.catalog.state.Delta;
import io.loglake.catalog.state.ManifestStore;
import io.loglake.catalog.state.ObjectPaths;
import io.loglake.catalog.state.TableState;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.core.cluster.Role;
import io.loglake.core.storage.ObjectStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Writes and finds images of the latest snapshot and the properties in the object store. */
public final class CatalogBackups {
  private static final int RETAINED_BACKUP_COUNT = 2;
  private static final String TOMBSTONE_SUFFIX = ".replaced";
  private static final Pattern PATH =
      Pattern.compile(ObjectPaths.BACKUP_PREFIX + "(\\w+)/00(\\d{18})-\\w+\\.backup");

  private final ObjectStore objectStore;

  public CatalogBackups(ObjectStore objectStore) {
    this.objectStore = objectStore;
  }

  static String parseStorageId(String path) {
    return matchPath(path).group(1);
  }

  public static long parseSequence(String path) {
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
  public Command writeBackup(CatalogState.Image image, StoreOwnership ownership) {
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
    // DDL must not wait for a deletion. A failed one is repeated after the next backup.
    var _ = deleteBackups(paths.reversed().stream().skip(RETAINED_BACKUP_COUNT).toList());
    return new Command.RecordBackup(
        image.header().catalogId(), image.baseSnapshot().snapshotId(), backupPath);
  }

  Optional<String> findNewestBackup(String storageId) {
    return listBackupsOf(storageId).reversed().stream().findFirst();
  }

  /** Returns the sequence of the newest backup of {@code storageId}, or 0 if it has none. */
  long findNewestSequence(String storageId) {
    return findNewestBackup(storageId).map(CatalogBackups::parseSequence).orElse(0L);
  }

  /**
   * Returns the newest backup of each storage id other than {@code storageId}, except those of the
   * catalogs without tables that a restore has replaced.
   */
  public List<String> findBackupsOfOtherCatalogs(String storageId) {
    List<ObjectStore.ObjectInfo> objects =
        Futures.await(objectStore.listObjectsFromQuorum(ObjectPaths.BACKUP_PREFIX));
    Map<String, String> newestByStorageId = new TreeMap<>();
    sortBackupPaths(objects).forEach(path -> newestByStorageId.put(parseStorageId(path), path));
    newestByStorageId.remove(storageId);
    return newestByStorageId.values().stream().filter(path -> !isReplaced(path, objects)).toList();
  }

  /**
   * A backup after the tombstone was either being written during the restore, or comes from a
   * catalog disk that is older than the restore and may have gained tables since.
   */
  private boolean isReplaced(String backupPath, List<ObjectStore.ObjectInfo> objects) {
    String prefix = getPrefix(parseStorageId(backupPath));
    return objects.stream()
        .map(ObjectStore.ObjectInfo::path)
        .filter(path -> path.startsWith(prefix) && path.endsWith(TOMBSTONE_SUFFIX))
        .max(Comparator.naturalOrder())
        .filter(tombstonePath -> backupPath.compareTo(tombstonePath) < 0 || !hasTables(backupPath))
        .isPresent();
  }

  boolean hasTables(String backupPath) {
    return !readBackup(backupPath).baseSnapshot().tables().isEmpty();
  }

  /**
   * Deletes {@code paths}, the ascending backups of a replaced catalog, and ignores failures. A
   * tombstone covers them on the blob nodes that miss the deletion.
   */
  void deleteReplacedBackups(List<String> paths) {
    if (!paths.isEmpty()) {
      Futures.await(
          objectStore
              .writeObject(
                  paths.getLast() + TOMBSTONE_SUFFIX, new byte[] {CatalogCodec.FORMAT_VERSION})
              .exceptionally(_ -> null)
              .thenCompose(_ -> deleteBackups(paths)));
    }
  }

  /** Returns {@code backupPath} and the path of every object that the backup refers to. */
  public List<String> listObjectPaths(String backupPath, ManifestStore manifestStore) {
    List<String> paths = new ArrayList<>(List.of(backupPath));
    for (TableState.Image table : readBackup(backupPath).baseSnapshot().tables()) {
      TableState.fromImage(table, manifestStore).visitObjectPaths(paths::add);
    }
    return paths;
  }

  /** Ignores failures. */
  private CompletableFuture<Void> deleteBackups(List<String> paths) {
    return CompletableFuture.allOf(
            paths.stream().map(objectStore::deleteObject).toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null);
  }

  List<String> listBackupsOf(String storageId) {
    return listBackups(getPrefix(storageId));
  }

  private static String getPrefix(String storageId) {
    return ObjectPaths.BACKUP_PREFIX + storageId + "/";
  }

  /**
   * Throws if {@code image}, the content of {@code path}, is from a version without blob disk ids.
   * Its disks do not record the nodes that were added later, which may have a newer backup.
   */
  static void checkDiskIds(String path, CatalogState.Image image) {
    List<NodeInfo> nodes = listBlobNodes(image);
    if (!nodes.isEmpty() && nodes.stream().allMatch(node -> node.getBlobDiskId().isEmpty())) {
      Delta.Commit commit = image.baseSnapshot().commit();
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE,
          ("The backup is from a version that cannot show whether other blob nodes have a newer one; start all"
                  + " blob nodes and retry. If it is the newest, add --backup %s (lastCommitTime=%s, blobNodeIds=%s)")
              .formatted(
                  path,
                  commit == null ? "unknown" : Instant.ofEpochMilli(commit.committedAtMillis()),
                  nodes.stream().map(NodeInfo::nodeId).toList()));
    }
  }

  /** Returns whether both lists have a node with the same id and address. */
  public static boolean shareNode(List<NodeInfo> backupNodes, List<NodeInfo> currentNodes) {
    return shareKey(backupNodes, currentNodes, node -> node.nodeId() + "@" + node.rpcAddress());
  }

  /** Returns whether both lists have a node with the same blob disk, or a copy of it. */
  public static boolean shareDisk(List<NodeInfo> backupNodes, List<NodeInfo> currentNodes) {
    return shareKey(backupNodes, currentNodes, NodeInfo::getBlobDiskId);
  }

  private static boolean shareKey(
      List<NodeInfo> left, List<NodeInfo> right, Function<NodeInfo, String> keyFunction) {
    Set<String> keys = left.stream().map(keyFunction).collect(Collectors.toSet());
    return right.stream().map(keyFunction).anyMatch(key -> !key.isEmpty() && keys.contains(key));
  }

  private static List<NodeInfo> listBlobNodes(CatalogState.Image image) {
    return image.nodes().stream().filter(node -> node.roles().contains(Role.BLOB)).toList();
  }

  /**
   * Throws {@code UNAVAILABLE} unless the blob disks in {@code diskIdsByNodeId} confirm that no
   * backup is newer than {@code path}. Neither an empty catalog nor the disks of an earlier version
   * record which blob nodes exist.
   */
  void checkNewestBackup(String path, Map<String, String> diskIdsByNodeId) {
    if (diskIdsByNodeId.isEmpty()) {
      return;
    }
    List<ObjectStore.ObjectInfo> objects;
    try {
      objects =
          Futures.await(
              objectStore.listObjectsFromQuorum(getPrefix(parseStorageId(path)), diskIdsByNodeId));
    } catch (LogLakeException failure) {
      throw new LogLakeException(
          failure.getErrorCode(),
          ("A newer backup may exist; start all blob nodes and retry. If their disks are lost or have other node ids,"
                  + " add --backup %s (%s)")
              .formatted(path, failure.getMessage()),
          failure);
    }
    if (sortBackupPaths(objects).stream().anyMatch(other -> other.compareTo(path) > 0)) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "A newer backup became reachable during the restore; retry: path=" + path);
    }
  }

  private List<String> listBackups(String prefix) {
    return sortBackupPaths(Futures.await(objectStore.listObjectsFromQuorum(prefix)));
  }

  /** Returns the paths of the backups in ascending order of storage id and sequence. */
  private static List<String> sortBackupPaths(List<ObjectStore.ObjectInfo> objects) {
    return objects.stream()
        .map(ObjectStore.ObjectInfo::path)
        .filter(PATH.asMatchPredicate())
        .sorted()
        .toList();
  }

  public CatalogState.Image readBackup(String path) {
    return CatalogCodec.decode(
        Futures.await(objectStore.readObject(path)), CatalogState.Image.class);
  }
}
