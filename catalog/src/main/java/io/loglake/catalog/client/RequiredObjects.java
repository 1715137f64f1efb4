package io.loglake.catalog.client;

import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.backup.CatalogBackups;
import io.loglake.catalog.state.SnapshotState;
import io.loglake.catalog.state.TableState;
import io.loglake.core.LogLakeException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists the objects that a query or a restore of a catalog can still need. */
public final class RequiredObjects {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequiredObjects.class);
  private static final String REPLACED_FILES_NAME = "the file list of the retained snapshots";

  private RequiredObjects() {}

  /** Returns the objects of {@code latest}, of the retained snapshots and of the newest backup. */
  public static Set<String> listPaths(CatalogClient catalog, CatalogSnapshot latest) {
    Set<String> paths = new HashSet<>(latest.listObjectPaths());
    paths.addAll(catalog.listReplacedPaths());
    // A full store or a full heap expires the snapshot of the newest backup.
    var backups = new CatalogBackups(catalog.getObjectStore());
    catalog
        .findBackupPath()
        .map(path -> backups.listObjectPaths(path, catalog.getState().getManifestStore()))
        .ifPresent(paths::addAll);
    return paths;
  }

  /**
   * Visits the newest backup and the objects of the latest snapshot, also while the catalog is
   * suspended or some metadata is unreadable. A catalog that needs a restore knows none.
   *
   * @return the names of the unreadable metadata objects
   */
  public static Set<String> visitKnownPaths(CatalogClient catalog, Consumer<String> visitor) {
    catalog.synchronizeReplica();
    if (catalog.needsRestore()) {
      return Set.of();
    }
    catalog.findBackupPath().ifPresent(visitor);
    try (CatalogSnapshot latest = catalog.openLocalSnapshot()) {
      return visitReadablePaths(latest, visitor);
    }
  }

  /**
   * Visits the objects of the snapshot {@code snapshotId}, except those in unreadable manifests. It
   * visits none if the snapshot has expired or is unknown, if it was not committed at {@code
   * commitMillis}, or if the catalog is not in service.
   */
  public static void visitSnapshotPaths(
      CatalogClient catalog, long snapshotId, long commitMillis, Consumer<String> visitor) {
    try (CatalogSnapshot snapshot = catalog.openSnapshot(snapshotId)) {
      SnapshotState state =
          Objects.requireNonNullElseGet(
              catalog.getState().findSnapshot(snapshotId), () -> catalog.fetchSnapshot(snapshotId));
      if (state.getCommitMillis() == commitMillis) {
        visitReadablePaths(snapshot, visitor);
      }
    } catch (LogLakeException exception) {
      LOGGER.debug("Cannot list the objects of a snapshot: snapshotId={}", snapshotId, exception);
    }
  }

  private static Set<String> visitReadablePaths(
      CatalogSnapshot snapshot, Consumer<String> visitor) {
    Set<String> unreadableNames = new HashSet<>();
    for (var table : snapshot.getTables()) {
      unreadableNames.addAll(((TableState) table).visitReadableObjectPaths(visitor));
    }
    return unreadableNames;
  }

  /**
   * As {@link #visitKnownPaths}, for the objects that only the retained snapshots use. A suspended
   * catalog lists none.
   */
  public static Set<String> visitReplacedPaths(CatalogClient catalog, Consumer<String> visitor) {
    if (catalog.isSuspended()) {
      return Set.of();
    }
    List<String> replacedPaths;
    try {
      replacedPaths = catalog.listReplacedPaths();
    } catch (LogLakeException _) {
      // The leader reads the manifests of dropped tables for it.
      return Set.of(REPLACED_FILES_NAME);
    }
    replacedPaths.forEach(visitor);
    return Set.of();
  }
}
