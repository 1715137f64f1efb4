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
 * times, and a catalog member may share a wrong clock with a Kafka node. Until another host has
 * answered, a reading may block to sample the nodes that have changed. Thread-safe.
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
  private volatile boolean hasSampledOtherHost;
  private volatile List<NodeInfo> sampledNodes = List.of();

  /** Whether the cluster has other hosts, none of which has answered since the start. */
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
    List<Long> samples = PeerClocks.readOffsetsMillis(client, localAddress, nodes, monotonicMillis);
    offsets =
        samples.isEmpty()
                && nodes.stream().anyMatch(node -> !node.rpcAddress().equals(localAddress))
            ? new Offsets(0, offsets.monotonicMillis())
            : computeOffsets(samples);
    if (!hasSampledOtherHost) {
      boolean hasOtherHost = !PeerClocks.hasOneHost(localAddress, nodes);
      isUnconfirmed = hasOtherHost && samples.isEmpty();
      hasSampledOtherHost = hasOtherHost && !samples.isEmpty();
      sampledNodes = nodes;
    }
  }

  /** Of two middle clocks it takes the later one, which can only delay retention. */
  private Offsets computeOffsets(List<Long> peerSamples) {
    List<Long> samples = new ArrayList<>(peerSamples);
    long localMillis = localClock.millis() - monotonicMillis.getAsLong();
    samples.add(localMillis);
    Collections.sort(samples);
    long medianMillis = samples.get(samples.size() / 2);
    return Math.abs(medianMillis - localMillis) < MIN_OFFSET.toMillis()
        ? new Offsets(0, localMillis)
        : new Offsets(medianMillis - localMillis, medianMillis);
  }

  private boolean needsFirstSample() {
    if (hasSampledOtherHost) {
      return false;
    }
    List<NodeInfo> nodes = membership.getNodes();
    return !nodes.equals(sampledNodes) && !PeerClocks.hasOneHost(localAddress, nodes);
  }

  /** While no other host answers, the latest commit bounds the error of a slow local clock. */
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
