package io.loglake.catalog.raft;

import java.io.IOException;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits {@code catalog.trust_local_state} to one start. A value applies only if the previous start
 * since the machine's boot had another one or none. Any other value may be older than the reboot,
 * and a rollback of the disk would have erased a record of its use. Thread-safe.
 */
final class TrustOverride {
  private static final Logger LOGGER = LoggerFactory.getLogger(TrustOverride.class);

  private volatile boolean isEnabled;

  /** Records this start. */
  TrustOverride(RaftOptions options) {
    String token = Objects.requireNonNullElse(options.trustToken(), "");
    try (var witness =
        new VolatileProgressFile(
            options.witnessDirectory(), options.dataDirectory(), options.getSelfAddress())) {
      boolean hasChanged = !witness.replaceTrustToken(token).orElse(token).equals(token);
      isEnabled = hasChanged && !token.isEmpty();
    } catch (IOException exception) {
      LOGGER.warn(
          "Cannot record this start in catalog.witness_directory: {}", exception.toString());
    }
    if (!isEnabled && !token.isEmpty()) {
      LOGGER.warn(
          "Ignoring catalog.trust_local_state={}, because the previous start had it too or this is the first start since a reboot; to apply it, restart with true:LABEL and a new label",
          token);
    }
  }

  boolean isEnabled() {
    return isEnabled;
  }

  /** Ends the override, so that a later restart of Ratis in this process does not have it. */
  void disable() {
    isEnabled = false;
  }
}
