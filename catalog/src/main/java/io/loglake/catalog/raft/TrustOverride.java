package io.loglake.catalog.raft;

import com.google.common.util.concurrent.RateLimiter;
import io.loglake.core.Json;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits {@code catalog.trust_local_state} to one start. Every member records the token of each
 * member's last start, because a rollback of a disk also rolls back its own record. Thread-safe.
 */
final class TrustOverride {
  static final RpcMethod ANNOUNCE_START = new RpcMethod("catalog.raft.announce_start", false);
  private static final Logger LOGGER = LoggerFactory.getLogger(TrustOverride.class);
  private static final Duration ANNOUNCEMENT_TIMEOUT = Duration.ofSeconds(2);

  private final RaftOptions options;
  private final RpcClient rpcClient;
  private final Start localStart;
  private final Set<String> pendingAddresses = ConcurrentHashMap.newKeySet();
  private final RateLimiter announcementLimiter = RateLimiter.create(1);
  private volatile boolean isEnabled;

  /** One start of a member's process. {@code token} is null without the setting. */
  record Start(int memberIndex, String startId, @Nullable String token) {}

  TrustOverride(RaftOptions options, RpcClient rpcClient) {
    this.options = options;
    this.rpcClient = rpcClient;
    this.localStart =
        new Start(options.selfIndex(), UUID.randomUUID().toString(), options.trustToken());
    this.isEnabled = options.trustToken() != null;
    pendingAddresses.addAll(options.addresses());
    pendingAddresses.remove(options.getSelfAddress());
  }

  /** Returns whether the member's previous start had the same token. Idempotent. */
  synchronized boolean recordStart(Start start) throws IOException {
    Path path = options.dataDirectory().resolve("trust-token-" + start.memberIndex());
    if (start.token() == null) {
      Files.deleteIfExists(path);
      return false;
    }
    String stored =
        Files.exists(path) ? new String(Files.readAllBytes(path), StandardCharsets.UTF_8) : "";
    if (stored.endsWith("\n" + start.token())) {
      return !stored.startsWith(start.startId());
    }
    RatisDirectory.replaceFile(
        path.toFile(), (start.startId() + "\n" + start.token()).getBytes(StandardCharsets.UTF_8));
    return false;
  }

  void recordLocalStart() throws IOException {
    disableIfRepeated(recordStart(localStart));
  }

  /** Sends this start to the peers that have not recorded it, without waiting. */
  void announceStartIfDue() {
    if (announcementLimiter.tryAcquire()) {
      var _ = announceStart();
    }
  }

  /** Returns whether the setting is on, and a majority has recorded its token as new. */
  boolean confirmFirstUse() {
    if (isEnabled) {
      announceStart().forEach(CompletableFuture::join);
    }
    return pendingAddresses.size() <= options.addresses().size() / 2 && isEnabled;
  }

  /** Ends the override, so that a later restart of Ratis in this process does not have it. */
  void disable() {
    isEnabled = false;
  }

  private List<CompletableFuture<Void>> announceStart() {
    return pendingAddresses.stream()
        .map(
            address ->
                rpcClient
                    .call(address, ANNOUNCE_START, Json.encode(localStart), ANNOUNCEMENT_TIMEOUT)
                    .thenAccept(
                        reply -> {
                          disableIfRepeated(Json.decode(reply, Boolean.class));
                          pendingAddresses.remove(address);
                        })
                    .exceptionally(_ -> null))
        .toList();
  }

  private void disableIfRepeated(boolean isRepeated) {
    if (isRepeated && isEnabled) {
      disable();
      LOGGER.warn(
          "Ignoring catalog.trust_local_state={}, because the previous start had it too; true:LABEL with a new label applies it again",
          localStart.token());
    }
  }
}
