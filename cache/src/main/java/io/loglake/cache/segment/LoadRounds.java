package io.loglake.cache.segment;

import io.loglake.core.CpuAccount;
import java.util.HashMap;
import java.util.Map;

/**
 * Orders the loads of one queue round-robin by share, so that the many loads of one user delay
 * those of another by one each. Thread-safe.
 */
final class LoadRounds {
  private final Map<Object, Long> lastRoundByShare = new HashMap<>();
  private long currentRound;

  /** Returns the round in which a new load of {@code account} should start. */
  synchronized long assignRound(CpuAccount account) {
    return lastRoundByShare.merge(
        account.getShareIdentity(), currentRound, (lastRound, _) -> lastRound + 1);
  }

  synchronized void recordStart(long round) {
    if (round > currentRound) {
      currentRound = round;
      lastRoundByShare.values().removeIf(lastRound -> lastRound < round);
    }
  }
}
