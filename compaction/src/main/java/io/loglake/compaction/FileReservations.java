package io.loglake.compaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.cluster.Membership;
import io.loglake.core.table.DataFile;
import io.loglake.rpc.RpcClient;
import io.loglake.rpc.RpcMethod;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Keeps compaction jobs and DELETE statements off each other's files, so that neither starves the
 * other. Like a lease, it only avoids wasted work. Thread-safe.
 */
final class FileReservations {
  static final RpcMethod RESERVE = new RpcMethod("compaction.reserve", false);

  private static final Duration LIFETIME = Duration.ofSeconds(3);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private final Cache<String, Boolean> reservedPaths;
  private final Set<String> jobInputPaths = ConcurrentHashMap.newKeySet();

  private record PathList(List<String> paths) {}

  FileReservations(LongSupplier monotonicMillis) {
    reservedPaths =
        Caffeine.newBuilder()
            .ticker(() -> TimeUnit.MILLISECONDS.toNanos(monotonicMillis.getAsLong()))
            .expireAfterWrite(LIFETIME)
            .build();
  }

  /**
   * Asks every writer, because any of them may plan, to start no job on {@code files} for a few
   * seconds. Returns the paths of those that running jobs will replace.
   */
  static Set<String> reserveFiles(
      Membership membership, RpcClient client, Collection<DataFile> files) {
    byte[] request = Json.encode(new PathList(files.stream().map(DataFile::path).toList()));
    List<CompletableFuture<List<String>>> replies =
        TaskDispatcher.listWriters(membership).stream()
            .map(
                writer ->
                    client
                        .call(writer.rpcAddress(), RESERVE, request, CALL_TIMEOUT)
                        .thenApply(reply -> Json.decode(reply, PathList.class).paths())
                        .exceptionally(_ -> List.of()))
            .toList();
    return replies.stream()
        .flatMap(reply -> Futures.await(reply).stream())
        .collect(Collectors.toSet());
  }

  /** The reply of a writer that does not plan. */
  static byte[] createEmptyReply() {
    return Json.encode(new PathList(List.of()));
  }

  byte[] handleRequest(byte[] request) {
    List<String> paths = Json.decode(request, PathList.class).paths();
    paths.forEach(path -> reservedPaths.put(path, true));
    return Json.encode(new PathList(paths.stream().filter(jobInputPaths::contains).toList()));
  }

  boolean isReserved(DataFile file) {
    return reservedPaths.getIfPresent(file.path()) != null;
  }

  boolean isJobInput(DataFile file) {
    return jobInputPaths.contains(file.path());
  }

  void addJobInput(DataFile file) {
    jobInputPaths.add(file.path());
  }

  void removeJobInput(DataFile file) {
    jobInputPaths.remove(file.path());
  }
}
