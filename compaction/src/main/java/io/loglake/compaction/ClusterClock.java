package io.loglake.compaction;

import io.loglake.core.BackgroundThreads;
import io.loglake.core.cluster.Membership;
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

/**
 * The median of the local clock and a sample of {@link PeerClocks}. Retention relies on commit
 * times, and a catalog member may share a wrong clock with a Kafka node. Thread-safe.
 */
public final class ClusterClock implements InstantSource, AutoCloseable {
  /** A smaller offset may be the latency of the call, and would make this clock jitter. */
  private static final Duration MIN_OFFSET = Duration.ofSeconds(5);

  private final InstantSource localClock;
  private final RpcClient client;
  private final String localAddress;
  private final Membership membership;
  private final ScheduledExecutorService scheduler =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("cluster-clock").factory());
  private volatile long offsetMillis;

  ClusterClock(
      InstantSource localClock, RpcClient client, String localAddress, Membership membership) {
    this.localClock = localClock;
    this.client = client;
    this.localAddress = localAddress;
    this.membership = membership;
  }

  public static ClusterClock start(
      InstantSource localClock, RpcClient client, String localAddress, Membership membership) {
    var clock = new ClusterClock(localClock, client, localAddress, membership);
    var _ =
        clock.scheduler.scheduleWithFixedDelay(
            BackgroundThreads.reportFailures(clock::updateOffset), 0, 1, TimeUnit.SECONDS);
    return clock;
  }

  /** Of two middle clocks it takes the later one, which can only delay retention. */
  void updateOffset() {
    List<Long> offsets =
        new ArrayList<>(
            PeerClocks.readOffsetsMillis(
                client, localAddress, membership.getNodes(), localClock::millis));
    offsets.add(0L);
    Collections.sort(offsets);
    long medianMillis = offsets.get(offsets.size() / 2);
    offsetMillis = Math.abs(medianMillis) < MIN_OFFSET.toMillis() ? 0 : medianMillis;
  }

  @Override
  public Instant instant() {
    return localClock.instant().plusMillis(offsetMillis);
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
  }
}
