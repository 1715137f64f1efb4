package io.loglake.blob;

import java.util.Comparator;
import java.util.List;

/** Estimates how many bytes of further objects the blob disks can take above their reserves. */
final class SpareCapacity {
  record Disk(String zone, long spareBytes) {}

  private SpareCapacity() {}

  /**
   * Every disk gets an equal share of the replicas, so the fullest one decides. A full disk hands
   * its share off, so a minority is left out if the others have enough disks and zones for {@code
   * replicaCount} replicas.
   */
  static long computeSpareBytes(List<Disk> disks, int replicaCount) {
    List<Disk> sortedDisks =
        disks.stream().sorted(Comparator.comparingLong(Disk::spareBytes)).toList();
    long minDiskCount = Math.max(disks.size() / 2 + 1, Math.min(replicaCount, disks.size()));
    long minZoneCount = Math.min(replicaCount, countZones(disks));
    long spareBytes = 0;
    for (List<Disk> remaining = sortedDisks;
        remaining.size() >= minDiskCount && countZones(remaining) >= minZoneCount;
        remaining = remaining.subList(1, remaining.size())) {
      double replicaBytes = (double) remaining.getFirst().spareBytes() * remaining.size();
      spareBytes = Math.max(spareBytes, (long) (replicaBytes / replicaCount));
    }
    return spareBytes;
  }

  private static long countZones(List<Disk> disks) {
    return disks.stream().map(Disk::zone).distinct().count();
  }
}
