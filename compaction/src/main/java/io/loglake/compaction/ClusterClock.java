package io.loglake.compaction;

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
 * times, and a catalog member may share a wrong clock with a Kafka node. Thread-safe.
 */
public final class ClusterClock implements InstantSource, AutoCloseable {
  /** A smaller offset may be the latency of the call, and would make this clock jitter. */
  private static final Duration MIN_OFFSET = Duration.ofSeconds(5);

  private final InstantSource localClock;
  private final LongSupplier monotonicMillis;
  private final RpcClient client;
  private final String localAddress;
  private final Membership membership;
  private final ScheduledExecutorService scheduler =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("cluster-clock").factory());
  private volatile Offsets offsets;

  /** How far the median is ahead of the local wall clock, and of the monotonic clock. */
  private record Offsets(long wallMillis, long monotonicMillis) {}

  ClusterClock(
      InstantSource localClock,
      LongSupplier monotonicMillis,
      RpcClient client,
      String localAddress,
      Membership membership) {
    this.localClock = localClock;
    this.monotonicMillis = monotonicMillis;
    offsets = new Offsets(0, localClock.millis() - monotonicMillis.getAsLong());
    this.client = client;
    this.localAddress = localAddress;
    this.membership = membership;
  }

  public static ClusterClock start(
      InstantSource localClock, RpcClient client, String localAddress, Membership membership) {
    var clock =
        new ClusterClock(
            localClock,
            () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
            client,
            localAddress,
            membership);
    var _ =
        clock.scheduler.scheduleWithFixedDelay(
            BackgroundThreads.reportFailures(clock::updateOffset), 0, 1, TimeUnit.SECONDS);
    return clock;
  }

  /** Of two middle clocks it takes the later one, which can only delay retention. */
  void updateOffset() {
    List<NodeInfo> nodes = membership.getNodes();
    List<Long> samples =
        new ArrayList<>(PeerClocks.readOffsetsMillis(client, localAddress, nodes, monotonicMillis));
    if (samples.isEmpty()
        && nodes.stream().anyMatch(node -> !node.rpcAddress().equals(localAddress))) {
      offsets = new Offsets(0, offsets.monotonicMillis());
      return;
    }
    long localMillis = localClock.millis() - monotonicMillis.getAsLong();
    samples.add(localMillis);
    Collections.sort(samples);
    long medianMillis = samples.get(samples.size() / 2);
    offsets =
        Math.abs(medianMillis - localMillis) < MIN_OFFSET.toMillis()
            ? new Offsets(0, localMillis)
            : new Offsets(medianMillis - localMillis, medianMillis);
  }

  /**
   * Since the last sample, the wall clock may have stepped back, and the monotonic clock may have
   * stopped during a suspension of the machine. The later of the two counts.
   */
  @Override
  public Instant instant() {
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
