package io.loglake.blob;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.loglake.blob.BlobProtocol.ReplicaState;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.rpc.RpcClient;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The objects that the catalog needs, one disk lacks and too few live nodes hold.
 *
 * @param underReplicatedPaths those with fewer replicas than {@code blob.min_replicas}, but one
 * @param unavailablePaths those without a live, intact replica, unless a live node has accepted
 *     their loss
 * @param readinessOnlyPaths the unavailable ones that need not keep writes from a disk that is not
 *     pending
 * @param requiredCount the number of objects that the catalog needs, missing or not
 */
record MissingReplicas(
    List<String> underReplicatedPaths,
    Set<String> unavailablePaths,
    Set<String> readinessOnlyPaths,
    long requiredCount) {
  /** Checks the paths in batches, because all of a large store's would not fit in the heap. */
  static final class Finder {
    private final BlobDisk disk;
    private final Placement placement;
    private final ReplicaCensus census;
    private final boolean isPending;
    private final List<String> batch = new ArrayList<>();
    private final List<String> underReplicatedPaths = new ArrayList<>();
    private final Set<String> unavailablePaths = new TreeSet<>();
    private final Set<String> readinessOnlyPaths = new HashSet<>();

    /** The unavailable paths that would be in an outage if a peer were admitted. */
    private final Set<String> unconfirmedOutagePaths = new HashSet<>();

    private final boolean mayBeRolledBack;
    private long requiredCount;

    Finder(BlobDisk disk, Placement placement, RpcClient client, boolean isPending) {
      this.isPending = isPending;
      this.disk = disk;
      mayBeRolledBack = !disk.getVolatileFingerprint().isCurrent();
      this.placement = placement.createSnapshot();
      census = new ReplicaCensus(this.placement, client);
    }

    /** Checks every path: the disk's share can be complete although all disks are rolled back. */
    MissingReplicas findMissingReplicas(DiskCatalog catalog) {
      unavailablePaths.addAll(
          catalog.visitRequiredPaths(
              path -> {
                requiredCount++;
                addIfMissing(path);
              }));
      checkBatch();
      confirmOutageByPosition(catalog);
      if (isPending || mayBeRolledBack) {
        checkReplacedPaths(catalog);
      }
      unavailablePaths.removeAll(census.getLostPaths());
      return new MissingReplicas(
          underReplicatedPaths, unavailablePaths, readinessOnlyPaths, requiredCount);
    }

    /**
     * After a cold start no peer is admitted. An object is then no sign of a rollback if the disk
     * was still in service after its commit. A minority of the nodes waits for the others instead.
     */
    private void confirmOutageByPosition(DiskCatalog catalog) {
      if (!unconfirmedOutagePaths.isEmpty()
          && census.isMajorityReachable()
          && disk.readCatalogPosition().orElse(null) instanceof DiskCatalog.Position position) {
        catalog.visitPathsAt(
            position,
            path -> {
              if (unconfirmedOutagePaths.remove(path)) {
                unavailablePaths.remove(path);
                addOutagePath(path);
              }
            });
      }
    }

    /** A rolled-back disk may have held the object by handoff. */
    private void addOutagePath(String path) {
      if (mayBeRolledBack) {
        unavailablePaths.add(path);
        readinessOnlyPaths.add(path);
      }
    }

    /**
     * Omits those that no node can have, so that dropping a table with lost files ends the wait.
     */
    private void checkReplacedPaths(DiskCatalog catalog) {
      Set<String> latestUnavailablePaths = Set.copyOf(unavailablePaths);
      unavailablePaths.addAll(catalog.visitReplacedPaths(this::addIfMissing));
      checkBatch();
      if (!census.hasUnreachableNode()) {
        unavailablePaths.retainAll(latestUnavailablePaths);
      }
      readinessOnlyPaths.addAll(Sets.difference(unavailablePaths, latestUnavailablePaths));
    }

    private void addIfMissing(String path) {
      if (disk.getStore().getState(path) == ReplicaState.MISSING) {
        batch.add(path);
        if (batch.size() == BlobObjectStore.STAT_BATCH_SIZE) {
          checkBatch();
        }
      }
    }

    private void checkBatch() {
      int minCount = placement.getMinReplicaCount();
      SetMultimap<String, NodeInfo> holders = census.findHolders(batch, minCount);
      for (String path : batch) {
        if (!holders.containsKey(path)) {
          if (!isInOutage(path)) {
            unavailablePaths.add(path);
          } else if (census.hasAdmittedNode()) {
            // An admitted peer rules out that all disks were rolled back.
            addOutagePath(path);
          } else {
            unavailablePaths.add(path);
            unconfirmedOutagePaths.add(path);
          }
        } else if (holders.get(path).size() < minCount
            && needsCopy(path, holders.get(path).size())) {
          underReplicatedPaths.add(path);
        }
      }
      batch.clear();
    }

    /** Returns whether {@code path} may be unavailable only because its targets are down. */
    private boolean isInOutage(String path) {
      return !isPending
          && placement.selectTargets(path, _ -> true).stream().allMatch(census::isUnreachable);
    }

    /**
     * Outside the share of a disk that is not pending, an unreachable target counts as a holder.
     * Otherwise the first nodes of a cold start would copy each other's objects.
     */
    private boolean needsCopy(String path, int holderCount) {
      if (isPending || placement.isPrimaryTarget(path, disk.getState().nodeId())) {
        return true;
      }
      long unreachableCount =
          placement.selectTargets(path, _ -> true).stream().filter(census::isUnreachable).count();
      return holderCount + unreachableCount < placement.getMinReplicaCount();
    }
  }
}
