package io.loglake.catalog;

import java.util.HashSet;
import java.util.Set;

/** Lists the objects that a query or a restore of a catalog can still need. */
public final class RequiredObjects {
  private RequiredObjects() {}

  /** Returns the objects of {@code latest}, of the retained snapshots and of the newest backup. */
  public static Set<String> listPaths(CatalogClient catalog, CatalogSnapshot latest) {
    Set<String> paths = new HashSet<>(latest.listObjectPaths());
    paths.addAll(catalog.listReplacedPaths());
    // A full store or a full heap expires the snapshot of the newest backup.
    var backups = new CatalogBackups(catalog.getObjectStore());
    catalog
        .findBackupPath()
        .map(path -> backups.listObjectPaths(path, catalog.state.getManifestStore()))
        .ifPresent(paths::addAll);
    return paths;
  }
}
