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
 * hosts has confirmed the median, a reading may block to sample the nodes that have changed. A
 * sample that is too small for a majority cannot set the clock back; all hosts are then sampled.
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

  /** {@link #countCappedHosts} at the last sample that a majority of the hosts confirmed. */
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

  void updateOffset() {
    if (!sampleSomeHosts()) {
      sampleAllHosts();
    }
  }

  /** Returns whether the sample is confirmed, or agrees with an earlier one that was. */
  private synchronized boolean sampleSomeHosts() {
    List<NodeInfo> nodes = membership.getNodes();
    List<Long> peerOffsets =
        PeerClocks.readOffsetsMillis(
            client, localAddress, nodes, PeerClocks.MAX_PEER_COUNT, monotonicMillis);
    int hostCount =
        PeerClocks.hasOneHost(localAddress, nodes)
            ? 1
            : PeerClocks.countHostNames(localAddress, nodes, Integer.MAX_VALUE);
    return applySample(nodes, peerOffsets, hostCount, false);
  }

  /** Waits without the lock, so that no reading waits for the lookups of a large cluster. */
  private void sampleAllHosts() {
    List<NodeInfo> nodes = membership.getNodes();
    int hostCount = PeerClocks.countResolvedHosts(localAddress, nodes);
    if (hostCount > 1) {
      applySample(
          nodes,
          PeerClocks.readOffsetsMillis(client, localAddress, nodes, nodes.size(), monotonicMillis),
          hostCount,
          true);
    }
  }

  /** Returns the result of {@link #sampleSomeHosts}. */
  private synchronized boolean applySample(
      List<NodeInfo> nodes, List<Long> peerOffsets, int hostCount, boolean hasCalledAllHosts) {
    List<Long> samples = new ArrayList<>(peerOffsets);
    boolean hasOnlySilentPeers =
        samples.isEmpty()
            && nodes.stream().anyMatch(node -> !node.rpcAddress().equals(localAddress));
    long localMillis = localClock.millis() - monotonicMillis.getAsLong();
    samples.add(localMillis);
    Collections.sort(samples);
    int cappedHostCount = hostCount == 1 ? 1 : countCappedHosts(nodes);
    boolean hasNewHosts = cappedHostCount > confirmedHostCount;
    // Writes must not wait for a minority. If the majority disagrees, the highest median that the
    // missing hosts could cause counts. Like the later of two middle clocks, it only delays
    // retention.
    boolean usesUpperBound = hasCalledAllHosts && hasNewHosts && samples.size() > hostCount / 2;
    boolean isConfirmed = usesUpperBound || isMedianConfirmed(samples, hostCount);
    Offsets sampled =
        computeOffsets(samples.get((usesUpperBound ? hostCount : samples.size()) / 2), localMillis);
    offsets =
        hasOnlySilentPeers || (!isConfirmed && confirmedHostCount > 1)
            ? new Offsets(sampled.wallMillis(), offsets.monotonicMillis())
            : sampled;
    isUnconfirmed = !isConfirmed && hasNewHosts;
    if (isConfirmed) {
      confirmedHostCount = cappedHostCount;
    }
    sampledNodes = nodes;
    long deviationMillis = Math.abs(sampled.monotonicMillis() - offsets.monotonicMillis());
    return isConfirmed || (!hasNewHosts && deviationMillis < MIN_OFFSET.toMillis());
  }

  /** The cap keeps a host that joins a large cluster from ending the confirmation. */
  private int countCappedHosts(List<NodeInfo> nodes) {
    return PeerClocks.countHostNames(localAddress, nodes, PeerClocks.MAX_PEER_COUNT + 1);
  }

  /** Returns whether the hosts that are missing from {@code samples} cannot raise its median. */
  private static boolean isMedianConfirmed(List<Long> samples, int hostCount) {
    return samples.size() > hostCount / 2
        && samples.get(hostCount / 2) - samples.get(samples.size() / 2) < MIN_OFFSET.toMillis();
  }

  private static Offsets computeOffsets(long medianMillis, long localMillis) {
    return Math.abs(medianMillis - localMillis) < MIN_OFFSET.toMillis()
        ? new Offsets(0, localMillis)
        : new Offsets(medianMillis - localMillis, medianMillis);
  }

  private boolean needsFirstSample() {
    List<NodeInfo> nodes = membership.getNodes();
    return !nodes.equals(sampledNodes) && !isConfirmed(nodes);
  }

  /**
   * Returns whether the answering hosts' time precedes the latest commit, and no majority has
   * confirmed it. A missing majority alone is no sign of a slow clock: hosts may be gone for good.
   * It calls no peer.
   */
  public boolean isBehindLastCommit() {
    return computeTime().plus(MIN_OFFSET).toEpochMilli() < lastCommitMillis.getAsLong()
        && !isConfirmed();
  }

  /** Returns whether a majority of the hosts has confirmed this clock. */
  boolean isConfirmed() {
    return isConfirmed(membership.getNodes());
  }

  private boolean isConfirmed(List<NodeInfo> nodes) {
    return countCappedHosts(nodes) <= confirmedHostCount
        || PeerClocks.hasOneHost(localAddress, nodes);
  }

  /** Until the median is confirmed, the latest commit bounds the error of slow clocks. */
  @Override
  public Instant instant() {
    if (needsFirstSample()) {
      synchronized (this) {
        if (needsFirstSample()) {
          sampleSomeHosts();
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
