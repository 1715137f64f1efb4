package io.loglake.scan;

import io.loglake.core.cluster.NodeContext;
import io.loglake.scan.covering.CoveringScan;
import io.loglake.scan.filter.UsageTracker;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/** What the scans of one node share. Thread-safe. */
final class ScanResources {
  /** Working memory larger than this is left to the garbage collector. */
  private static final long MAX_POOLED_BYTES = 32 << 20;

  final boolean usesKernels;
  final UsageTracker usage;
  private final BlockingQueue<FunnelScan> funnelScans;
  private final BlockingQueue<DistinctKeyCount.Buffers> distinctBuffers;
  private final BlockingQueue<CoveringScan> coveringScans;

  ScanResources(NodeContext node) {
    usesKernels = node.settings().get(ScanService.KERNELS);
    usage = new UsageTracker(node.settings().get(ScanService.ADAPTIVE_INDEXES));
    funnelScans = new ArrayBlockingQueue<>(node.coreCount());
    coveringScans = new ArrayBlockingQueue<>(node.coreCount());
    distinctBuffers = new ArrayBlockingQueue<>(node.coreCount());
  }

  FunnelScan takeFunnelScan() {
    return Objects.requireNonNullElseGet(funnelScans.poll(), FunnelScan::new);
  }

  /** Only a kernel that succeeds returns its memory, which is then in a consistent state. */
  void returnFunnelScan(FunnelScan scan) {
    var _ = scan.getSizeBytes() < MAX_POOLED_BYTES && funnelScans.offer(scan);
  }

  CoveringScan takeCoveringScan() {
    return Objects.requireNonNullElseGet(coveringScans.poll(), CoveringScan::new);
  }

  void returnCoveringScan(CoveringScan scan) {
    var _ = scan.getSizeBytes() < MAX_POOLED_BYTES && coveringScans.offer(scan);
  }

  DistinctKeyCount.Buffers takeDistinctBuffers() {
    return Objects.requireNonNullElseGet(distinctBuffers.poll(), DistinctKeyCount.Buffers::new);
  }

  void returnDistinctBuffers(DistinctKeyCount.Buffers buffers) {
    var _ = buffers.getSizeBytes() < MAX_POOLED_BYTES && distinctBuffers.offer(buffers);
  }
}
