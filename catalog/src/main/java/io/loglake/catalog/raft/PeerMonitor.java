package io.loglake.catalog.raft;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Finds the peers that this member cannot call. A leader that can send but accepts no connection
 * would otherwise stay in office while no client reaches it. Thread-safe.
 */
final class PeerMonitor {
  private final long timeoutNanos;
  private final Function<String, CompletableFuture<?>> prober;
  private final Set<String> probedAddresses = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> failingSinceNanos = new ConcurrentHashMap<>();
  private final Set<String> unreachableAddresses = ConcurrentHashMap.newKeySet();

  PeerMonitor(Duration timeout, Function<String, CompletableFuture<?>> prober) {
    this.timeoutNanos = timeout.toNanos();
    this.prober = prober;
  }

  /**
   * Returns whether calls to {@code address} have failed for the timeout, and starts the next
   * probe. Only peers that send messages are probed, once per message at most and a few times per
   * timeout.
   */
  boolean isUnreachable(String address) {
    if (probedAddresses.add(address)) {
      long startNanos = System.nanoTime();
      var _ =
          prober
              .apply(address)
              .whenComplete(
                  (_, failure) -> {
                    if (failure == null) {
                      failingSinceNanos.remove(address);
                      unreachableAddresses.remove(address);
                    } else if (System.nanoTime()
                            - failingSinceNanos.computeIfAbsent(address, _ -> startNanos)
                        >= timeoutNanos) {
                      unreachableAddresses.add(address);
                    }
                    CompletableFuture.delayedExecutor(
                            timeoutNanos / 4, TimeUnit.NANOSECONDS, Runnable::run)
                        .execute(() -> probedAddresses.remove(address));
                  });
    }
    return unreachableAddresses.contains(address);
  }
}
