package io.loglake.compaction;

import com.google.common.collect.Comparators;
import io.loglake.core.BackgroundThreads;
import io.loglake.core.cluster.Membership;
import io.loglake.core.cluster.NodeInfo;
import io.loglake.rpc.RpcClient;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The median of the local clock and a sample of {@link PeerClocks}. Retention relies on commit
 * times, and a catalog member may share a wrong clock with a Kafka node. Until a majority of the
 * hosts has confirmed the median, a reading may block to sample the nodes that have changed.
 * Thread-safe.
 */
public final class ClusterClock implements InstantSource, AutoCloseable {
  /** A smaller offset may be the latency of the call, and would make this clock jitter. */
  private static final Duration MIN_OFFSET = Duration.ofSeconds(5);

  private final InstantSource localClock;
  private final LongSupplier monotonicMillis;
  private final RpcClient client;
  private final String localAddress;
  private final Membership membership;
  private final LongSupplier lastCommitMillis;
  private final ScheduledExecutorService scheduler =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("cluster-clock").factory());
  private volatile Offsets offsets;
  private volatile List<NodeInfo> sampledNodes = List.of();

  /** The number of hosts at the last sample that their majority confirmed. */
  private volatile int confirmedHostCount = 1;

  /** Whether the cluster has more hosts than {@link #confirmedHostCount}. */
  private volatile boolean isUnconfirmed;

  /** How far the median is ahead of the local wall clock, and of the monotonic clock. */
  private record Offsets(long wallMillis, long monotonicMillis) {}

  ClusterClock(
      InstantSource localClock,
      LongSupplier monotonicMillis,
      RpcClient client,
      String localAddress,
      Membership membership,
      LongSupplier lastCommitMillis) {
    this.lastCommitMillis = lastCommitMillis;
    this.localClock = localClock;
    this.monotonicMillis = monotonicMillis;
    offsets = new Offsets(0, localClock.millis() - monotonicMillis.getAsLong());
    this.client = client;
    this.localAddress = localAddress;
    this.membership = membership;
  }

  /**
   * @param membership the member's own state, because a replica may lack the committing node
   * @param lastCommitMillis the time of the latest commit, or 0
   */
  public static ClusterClock start(
      InstantSource localClock,
      RpcClient client,
      String localAddress,
      Membership membership,
      LongSupplier lastCommitMillis) {
    var clock =
        new ClusterClock(
            localClock,
            () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
            client,
            localAddress,
            membership,
            lastCommitMillis);
    var _ =
        clock.scheduler.scheduleWithFixedDelay(
            BackgroundThreads.reportFailures(clock::updateOffset), 0, 1, TimeUnit.SECONDS);
    return clock;
  }

  synchronized void updateOffset() {
    List<NodeInfo> nodes = membership.getNodes();
    List<Long> samples =
        new ArrayList<>(PeerClocks.readOffsetsMillis(client, localAddress, nodes, monotonicMillis));
    boolean hasOnlySilentPeers =
        samples.isEmpty()
            && nodes.stream().anyMatch(node -> !node.rpcAddress().equals(localAddress));
    long localMillis = localClock.millis() - monotonicMillis.getAsLong();
    samples.add(localMillis);
    Collections.sort(samples);
    int hostCount =
        PeerClocks.hasOneHost(localAddress, nodes)
            ? 1
            : PeerClocks.countHostNames(localAddress, nodes);
    boolean isConfirmed = isMedianConfirmed(samples, hostCount);
    Offsets sampled = computeOffsets(samples, localMillis);
    offsets =
        hasOnlySilentPeers || (!isConfirmed && confirmedHostCount > 1)
            ? new Offsets(sampled.wallMillis(), offsets.monotonicMillis())
            : sampled;
    isUnconfirmed = !isConfirmed && hostCount > confirmedHostCount;
    if (isConfirmed) {
      confirmedHostCount = hostCount;
    }
    sampledNodes = nodes;
  }

  /** Returns whether the hosts that are missing from {@code samples} cannot raise its median. */
  private static boolean isMedianConfirmed(List<Long> samples, int hostCount) {
    return samples.size() > hostCount / 2
        && samples.get(hostCount / 2) - samples.get(samples.size() / 2) < MIN_OFFSET.toMillis();
  }

  /** Of two middle clocks it takes the later one, which can only delay retention. */
  private static Offsets computeOffsets(List<Long> samples, long localMillis) {
    long medianMillis = samples.get(samples.size() / 2);
    return Math.abs(medianMillis - localMillis) < MIN_OFFSET.toMillis()
        ? new Offsets(0, localMillis)
        : new Offsets(medianMillis - localMillis, medianMillis);
  }

  private boolean needsFirstSample() {
    List<NodeInfo> nodes = membership.getNodes();
    return !nodes.equals(sampledNodes)
        && PeerClocks.countHostNames(localAddress, nodes) > confirmedHostCount
        && !PeerClocks.hasOneHost(localAddress, nodes);
  }

  /** Until the median is confirmed, the latest commit bounds the error of slow clocks. */
  @Override
  public Instant instant() {
    if (needsFirstSample()) {
      synchronized (this) {
        if (needsFirstSample()) {
          updateOffset();
        }
      }
    }
    return isUnconfirmed
        ? Comparators.max(computeTime(), Instant.ofEpochMilli(lastCommitMillis.getAsLong()))
        : computeTime();
  }

  /**
   * Since the last sample, the wall clock may have stepped back, and the monotonic clock may have
   * stopped during a suspension of the machine. The later of the two counts.
   */
  private Instant computeTime() {
    Offsets current = offsets;
    Instant wallTime = localClock.instant().plusMillis(current.wallMillis());
    Instant monotonicTime =
        Instant.ofEpochMilli(monotonicMillis.getAsLong() + current.monotonicMillis());
    return monotonicTime.isAfter(wallTime.plus(MIN_OFFSET)) ? monotonicTime : wallTime;
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
  }
}
