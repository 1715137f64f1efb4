package io.loglake.blob;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.loglake.rpc.RpcClient;
import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog's record of one node's disk, and the operator's acceptance of lost objects. {@link
 * ReplicaBackfill} is the only writer. See journal/design/blob-disk-admission.md.
 */
final class DiskAdmission {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskAdmission.class);

  private final BlobDisk disk;
  private final DiskCatalog catalog;
  private final Placement placement;
  private final RpcClient client;
  private final String diskKey;
  private final String overrideKey;
  private final @Nullable String overrideToken;
  private boolean isStartRecorded;
  private boolean acceptsDataLoss;
  private volatile boolean isAdmitted;

  /** {@code overrideToken} is the text of {@code blob.accept_data_loss}, if that is enabled. */
  DiskAdmission(
      BlobDisk disk,
      DiskCatalog catalog,
      Placement placement,
      RpcClient client,
      @Nullable String overrideToken) {
    this.disk = disk;
    this.catalog = catalog;
    this.placement = placement;
    this.client = client;
    this.overrideToken = overrideToken;
    diskKey = "blob/disks/" + disk.getState().nodeId();
    overrideKey = "blob/overrides/" + disk.getState().nodeId();
  }

  /** Returns whether writes may rely on the disk. */
  boolean isAdmitted() {
    return isAdmitted;
  }

  /** It lasts for this start: a disk that later loses files is still the right disk. */
  void markAdmitted() {
    isAdmitted = true;
  }

  boolean isCatalogSuspended() {
    return catalog.isSuspended();
  }

  String getCatalogIncarnationId() {
    return catalog.getIncarnationId();
  }

  Optional<DiskCatalog.Position> findCatalogPosition() {
    return catalog.findPosition();
  }

  /** Returns the id of the disk that the catalog admitted last for this node. */
  Optional<String> findAdmittedDiskId() {
    return catalog.findProperty(diskKey);
  }

  /** Returns what the disk lacks, except the objects whose loss was accepted. */
  MissingReplicas findMissingReplicas(boolean isPending) throws IOException {
    MissingReplicas missing =
        new MissingReplicas.Finder(disk, placement, client, isPending).findMissingReplicas(catalog);
    recordStart();
    Set<String> lostPaths = disk.getLostPaths();
    Set<String> unavailablePaths = Sets.difference(missing.unavailablePaths(), lostPaths);
    if (acceptsDataLoss && !unavailablePaths.isEmpty()) {
      disk.writeLostPaths(Sets.union(lostPaths, unavailablePaths));
      LOGGER.warn(
          "Accepted the loss of objects: objectCount={}, paths={}",
          unavailablePaths.size(),
          Iterables.limit(unavailablePaths, 10));
      unavailablePaths = Set.of();
    }
    return new MissingReplicas(
        missing.underReplicatedPaths(),
        unavailablePaths,
        missing.readinessOnlyPaths(),
        missing.requiredCount());
  }

  /** Returns whether the catalog records this start and this disk, which it cannot if suspended. */
  boolean recordDisk() {
    recordStart();
    acceptsDataLoss = false;
    return isStartRecorded
        && (findAdmittedDiskId().equals(Optional.of(disk.getDiskId()))
            || catalog.trySetProperty(diskKey, disk.getDiskId()));
  }

  /** The token is in the catalog, because the faults that need it erase the disk. */
  private void recordStart() {
    if (isStartRecorded) {
      return;
    }
    if (catalog.findProperty(overrideKey).equals(Optional.ofNullable(overrideToken))) {
      isStartRecorded = true;
      if (overrideToken != null) {
        LOGGER.warn(
            "Ignoring blob.accept_data_loss={}, because the previous start had it too; to apply it, restart with true:LABEL and a new label",
            overrideToken);
      }
    } else if (catalog.trySetProperty(overrideKey, overrideToken)) {
      isStartRecorded = true;
      acceptsDataLoss = overrideToken != null;
    }
  }
}
