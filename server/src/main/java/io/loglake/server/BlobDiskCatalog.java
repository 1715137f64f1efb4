package io.loglake.server;

import io.loglake.blob.BlobObjectStore;
import io.loglake.blob.DiskCatalog;
import io.loglake.catalog.Catalog.Property;
import io.loglake.catalog.client.CatalogClient;
import io.loglake.catalog.client.RequiredObjects;
import io.loglake.catalog.state.SnapshotState;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects the blob role to the catalog, on which its module does not depend. */
record BlobDiskCatalog(CatalogClient catalog) implements DiskCatalog {
  @Override
  public Optional<Position> findPosition() {
    if (!usesBlobNodes() || catalog.isSuspended() || catalog.needsRestore()) {
      return Optional.empty();
    }
    SnapshotState latest = catalog.getState().getLatestSnapshot();
    return Optional.of(
        new Position(
            catalog.getIncarnationId(),
            latest.snapshotId(),
            latest.getCommitMillis(),
            catalog.findBackupPath().orElse("")));
  }

  /** Another incarnation, or a rolled-back catalog, can have other files under a snapshot id. */
  @Override
  public void visitPathsAt(Position position, Consumer<String> visitor) {
    if (!catalog.isSuspended() && position.incarnationId().equals(catalog.getIncarnationId())) {
      if (!position.backupPath().isEmpty()) {
        visitor.accept(position.backupPath());
      }
      RequiredObjects.visitSnapshotPaths(
          catalog, position.snapshotId(), position.commitMillis(), visitor);
    }
  }

  @Override
  public Set<String> visitRequiredPaths(Consumer<String> visitor) {
    return usesBlobNodes() ? RequiredObjects.visitKnownPaths(catalog, visitor) : Set.of();
  }

  @Override
  public Set<String> visitReplacedPaths(Consumer<String> visitor) {
    return usesBlobNodes() ? RequiredObjects.visitReplacedPaths(catalog, visitor) : Set.of();
  }

  /** The blob nodes of a cluster that stores its data in S3 hold nothing. */
  private boolean usesBlobNodes() {
    return catalog.getObjectStore() instanceof BlobObjectStore;
  }

  @Override
  public boolean isSuspended() {
    return catalog.isSuspended();
  }

  @Override
  public String getIncarnationId() {
    return catalog.getIncarnationId();
  }

  @Override
  public Optional<String> findProperty(String key) {
    return findVersionedProperty(key).map(Property::value);
  }

  @Override
  public boolean trySetProperty(String key, @Nullable String value) {
    return !catalog.isSuspended()
        && catalog.compareAndSetProperty(
            key, findVersionedProperty(key).map(Property::version).orElse(0L), value);
  }

  private Optional<Property> findVersionedProperty(String key) {
    return Optional.ofNullable(catalog.getProperties(key).get(key));
  }
}
