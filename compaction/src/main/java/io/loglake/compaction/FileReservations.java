package io.loglake.compaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Sets;
import io.loglake.core.Json;
import io.loglake.core.table.DataFile;
import io.loglake.rpc.RpcMethod;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Keeps compaction jobs and DELETE statements off each other's files, so that neither starves the
 * other, and grants each file to one DELETE at a time. Like a lease, it only avoids wasted work.
 * Thread-safe.
 */
final class FileReservations {
  static final RpcMethod RESERVE = new RpcMethod("compaction.reserve", false);

  private static final Duration LIFETIME = Duration.ofSeconds(3);

  private final Cache<String, Boolean> reservedPaths;
  private final Cache<String, Set<String>> grantedPathsByTransactionId;
  private final Set<String> jobInputPaths = ConcurrentHashMap.newKeySet();

  /** The transaction with the lower {@code transactionId} has priority. */
  record Request(String transactionId, List<String> paths) {}

  /**
   * The requested paths whose rewrite would be wasted.
   *
   * @param mergingPaths running jobs will replace them
   * @param deniedPaths another transaction goes first
   */
  record Reply(Set<String> mergingPaths, Set<String> deniedPaths) {
    static final Reply EMPTY = new Reply(Set.of(), Set.of());
  }

  FileReservations(LongSupplier monotonicMillis) {
    var builder =
        Caffeine.newBuilder()
            .ticker(() -> TimeUnit.MILLISECONDS.toNanos(monotonicMillis.getAsLong()))
            .expireAfterWrite(LIFETIME);
    reservedPaths = builder.build();
    grantedPathsByTransactionId = builder.build();
  }

  /** The reply of a writer that does not plan. */
  static byte[] createEmptyReply() {
    return Json.encode(Reply.EMPTY);
  }

  byte[] handleRequest(byte[] bytes) {
    Request request = Json.decode(bytes, Request.class);
    Set<String> paths = Set.copyOf(request.paths());
    paths.forEach(path -> reservedPaths.put(path, true));
    return Json.encode(
        new Reply(
            Sets.intersection(paths, jobInputPaths),
            Sets.difference(paths, grantPaths(request.transactionId(), paths))));
  }

  /** A transaction that waits for one with priority holds no path, so there is no deadlock. */
  private synchronized Set<String> grantPaths(String transactionId, Set<String> paths) {
    grantedPathsByTransactionId.invalidate(transactionId);
    Set<String> grantedPaths = new HashSet<>(paths);
    grantedPathsByTransactionId
        .asMap()
        .forEach(
            (otherId, otherPaths) -> {
              if (grantedPaths.removeAll(otherPaths) && otherId.compareTo(transactionId) < 0) {
                grantedPaths.clear();
              }
            });
    if (!grantedPaths.isEmpty()) {
      grantedPathsByTransactionId.put(transactionId, grantedPaths);
    }
    return grantedPaths;
  }

  boolean isReserved(DataFile file) {
    return reservedPaths.getIfPresent(file.path()) != null;
  }

  boolean isJobInput(DataFile file) {
    return jobInputPaths.contains(file.path());
  }

  /** Returns whether a transaction that has not ended holds {@code path}. */
  boolean isGranted(String path) {
    return grantedPathsByTransactionId.asMap().values().stream()
        .anyMatch(paths -> paths.contains(path));
  }

  void addJobInput(String path) {
    jobInputPaths.add(path);
  }

  void removeJobInput(String path) {
    jobInputPaths.remove(path);
  }
}
