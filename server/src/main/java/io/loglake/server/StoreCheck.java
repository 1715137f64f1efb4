package io.loglake.server;

import com.google.common.util.concurrent.Uninterruptibles;
import io.loglake.catalog.CatalogSettings;
import io.loglake.catalog.state.Claim;
import io.loglake.catalog.state.ObjectPaths;
import io.loglake.core.DurableFiles;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.core.storage.ObjectStore;
import io.loglake.rpc.RpcMethod;
import io.loglake.rpc.RpcServer;
import io.loglake.s3.S3ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a process's object store with that of the catalog members. Files that it wrote to
 * another store would be committed, and no other node could read them.
 */
final class StoreCheck {
  private static final Logger LOG = LoggerFactory.getLogger(StoreCheck.class);
  private static final RpcMethod DESCRIBE_STORE = new RpcMethod("node.describe_store", false);
  private static final RpcMethod LIST_CLAIMS = new RpcMethod("node.list_claims", false);
  private static final RpcMethod FIND_OBJECT = new RpcMethod("node.find_object", false);
  private static final String PROBE_PREFIX = ObjectStore.CATALOG_PREFIX + "probes/";
  private static final String LAST_STORE_FILE = "object-store.json";
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final ClusterConnection connection;
  private final Location location;

  /** The latest attempt to confirm a store that was full at the start. */
  private @Nullable CompletableFuture<Void> deferredConfirmation;

  private enum Comparison {
    CONFIRMED,
    /** The store has a member's claims, but no space for the probe. */
    STORE_FULL,
    UNANSWERED
  }

  /** The settings that select a store. Both are empty for the blob service. */
  private record Location(String bucket, String endpoint) {
    @Override
    public String toString() {
      return bucket.isEmpty()
          ? "the blob service"
          : "s3.bucket=%s, s3.endpoint=%s".formatted(bucket, endpoint);
    }
  }

  /** {@code location} is null if the member has not answered. */
  private record Reply(String address, @Nullable Location location) {}

  /** The content of a member's {@link #LAST_STORE_FILE}. */
  private record LastStore(Location location, String storageId) {}

  StoreCheck(ClusterConnection connection) {
    this.connection = connection;
    String bucket = connection.getSettings().get(S3ObjectStore.BUCKET);
    location =
        new Location(
            bucket, bucket.isEmpty() ? "" : connection.getSettings().get(S3ObjectStore.ENDPOINT));
  }

  /**
   * Checks a catalog member before it starts. It answers first, so that of two members that start
   * together, at least one sees the other.
   */
  void checkMember(RpcServer server, Path dataDirectory) {
    checkLastStore(dataDirectory.resolve(LAST_STORE_FILE));
    server.registerHandler(
        DESCRIBE_STORE, _ -> CompletableFuture.completedFuture(Json.encode(location)));
    server.registerHandler(LIST_CLAIMS, _ -> listClaims().thenApply(Json::encode));
    server.registerHandler(
        FIND_OBJECT,
        request ->
            connection
                .getObjectStore()
                .listObjects(Json.decode(request, String.class))
                .thenApply(objects -> Json.encode(!objects.isEmpty())));
    var _ = compareWithMembers();
  }

  /**
   * Returns once a member has confirmed the store; throws {@code UNAVAILABLE} after the timeout. A
   * full store must still serve reads and drops, so only its writes wait for the confirmation.
   */
  void awaitConfirmation(Duration timeout) {
    long startNanos = System.nanoTime();
    for (Comparison result = compareWithMembers();
        result != Comparison.CONFIRMED;
        result = compareWithMembers()) {
      if (result == Comparison.STORE_FULL
          && connection.getObjectStore() instanceof S3ObjectStore store) {
        LOG.warn("The object store is full, and is confirmed before the first write: {}", location);
        store.setWriteGuard(
            path ->
                path.startsWith(PROBE_PREFIX) ? CompletableFuture.allOf() : confirmBeforeWrite());
        return;
      }
      String problem = formatUnconfirmedMessage();
      if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) >= 0
          || connection.getCatalog().isClosed()) {
        throw new LogLakeException(ErrorCode.UNAVAILABLE, problem);
      }
      LOG.warn("{}", problem);
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    }
  }

  /** Concurrent writes share one attempt. */
  private synchronized CompletableFuture<Void> confirmBeforeWrite() {
    if (deferredConfirmation == null || deferredConfirmation.isCompletedExceptionally()) {
      deferredConfirmation =
          CompletableFuture.runAsync(this::requireConfirmation, Thread::startVirtualThread);
    }
    return deferredConfirmation;
  }

  private void requireConfirmation() {
    Comparison result = compareWithMembers();
    if (result == Comparison.STORE_FULL) {
      throw new LogLakeException(ErrorCode.DISK_FULL, "The object store is full: " + location);
    }
    if (result == Comparison.UNANSWERED) {
      throw new LogLakeException(ErrorCode.UNAVAILABLE, formatUnconfirmedMessage());
    }
  }

  private String formatUnconfirmedMessage() {
    return "No catalog member has confirmed the object store: " + location;
  }

  /** A member calls this once the catalog is ready. */
  void saveLastStore(Path dataDirectory) {
    String incarnationId = connection.getCatalog().getIncarnationId();
    byte[] content =
        Json.encode(
            new LastStore(location, incarnationId.substring(0, incarnationId.indexOf('/'))));
    Path file = dataDirectory.resolve(LAST_STORE_FILE);
    try {
      if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), content)) {
        DurableFiles.writeFile(file, content);
      }
    } catch (IOException exception) {
      // A full disk must not end the node.
      LOG.warn("Writing {} failed", file, exception);
    }
  }

  /** No member can object if all have the same new settings, so a new store must be a copy. */
  private void checkLastStore(Path file) {
    if (!Files.exists(file)) {
      return;
    }
    LastStore last;
    try {
      last = Json.decode(Files.readAllBytes(file), LastStore.class);
    } catch (IOException | UncheckedIOException exception) {
      LOG.warn("Ignoring the unreadable file {}", file, exception);
      return;
    }
    if (!last.location.equals(location)
        && (location.bucket.isEmpty()
            || Futures.await(listClaims()).stream()
                .noneMatch(path -> path.startsWith(Claim.getPrefix(last.storageId))))) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "The object store (%s) is neither that of this catalog (%s) nor a copy of it; correct the settings, or, if this is a new catalog, delete %s"
              .formatted(location, last.location, file));
    }
  }

  /** Throws unless most of the answers name this store. */
  private Comparison compareWithMembers() {
    List<String> addresses = CatalogSettings.getMemberAddresses(connection.getSettings());
    BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
    for (String address : addresses) {
      var _ =
          callMember(address, DESCRIBE_STORE, "", Location.class)
              .whenComplete((result, _) -> replies.add(new Reply(address, result)));
    }
    int equalCount = 0;
    boolean isStoreFull = false;
    List<String> otherAddresses = new ArrayList<>(addresses);
    List<Reply> differentReplies = new ArrayList<>();
    for (int count = 0; count < addresses.size() && 2 * equalCount <= addresses.size(); count++) {
      Reply reply = Uninterruptibles.takeUninterruptibly(replies);
      if (!(reply.location instanceof Location other)) {
        continue;
      }
      try {
        if (other.equals(location)) {
          otherAddresses.remove(reply.address);
          equalCount++;
        } else if (other.bucket.equals(location.bucket)
            && hasClaimsOf(reply.address)
            && isProbeVisibleTo(reply.address)) {
          equalCount++;
        } else {
          differentReplies.add(reply);
        }
      } catch (LogLakeException failure) {
        if (failure.getErrorCode() == ErrorCode.DISK_FULL) {
          isStoreFull = true;
        } else {
          LOG.warn("Comparing the object store with that of {} failed", reply.address, failure);
        }
      }
    }
    if (!differentReplies.isEmpty() && differentReplies.size() >= equalCount) {
      throw new LogLakeException(
          ErrorCode.INVALID_CONFIGURATION,
          "This process's object store (%s) is not that of the catalog member %s (%s)"
              .formatted(
                  location,
                  differentReplies.getFirst().address,
                  differentReplies.getFirst().location));
    }
    boolean reliesOnProbe = equalCount > addresses.size() - otherAddresses.size();
    if (reliesOnProbe && connection.getObjectStore() instanceof S3ObjectStore store) {
      store.setWriteVerifier(
          path ->
              path.startsWith(PROBE_PREFIX)
                  ? CompletableFuture.allOf()
                  : awaitVisibility(path, otherAddresses));
    }
    if (equalCount > 0) {
      return Comparison.CONFIRMED;
    }
    return isStoreFull ? Comparison.STORE_FULL : Comparison.UNANSWERED;
  }

  /**
   * One bucket may have several endpoints. The leader adds a claim every few seconds, so a copy of
   * the bucket lacks the latest one. The first listing has those that it deletes meanwhile.
   */
  private boolean hasClaimsOf(String address) {
    Set<String> ownPaths = new HashSet<>(Futures.await(listClaims()));
    List<String> paths =
        List.of(Futures.await(callMember(address, LIST_CLAIMS, "", String[].class)));
    ownPaths.addAll(Futures.await(listClaims()));
    return ownPaths.containsAll(paths);
  }

  /**
   * A recent or continuously updated copy has all claims, but what is written to it does not reach
   * the member. Throws if this process's store refuses the write.
   */
  private boolean isProbeVisibleTo(String address) {
    ObjectStore store = connection.getObjectStore();
    String path = PROBE_PREFIX + UUID.randomUUID();
    Futures.await(store.writeObject(path, new byte[1]));
    try {
      return Futures.await(callMember(address, FIND_OBJECT, path, Boolean.class));
    } finally {
      Futures.await(store.deleteObject(path).exceptionally(_ -> null));
    }
  }

  /**
   * Succeeds once a member at one of {@code addresses} lists {@code path}. Two buckets that
   * replicate to each other pass the probe, but their replication can later fall behind.
   */
  private CompletableFuture<Void> awaitVisibility(String path, List<String> addresses) {
    var result = new CompletableFuture<Boolean>();
    CompletableFuture<?>[] calls =
        addresses.stream()
            .map(
                address ->
                    callMember(address, FIND_OBJECT, path, Boolean.class)
                        .thenApply(isListed -> isListed && result.complete(true)))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(calls).whenComplete((_, _) -> result.complete(false));
    return result.thenAcceptAsync(
        isListed -> {
          if (!isListed) {
            throw new LogLakeException(
                ErrorCode.UNAVAILABLE,
                "No catalog member at another s3.endpoint has listed an object that this process wrote: path=%s, %s"
                    .formatted(path, location));
          }
        },
        Thread::startVirtualThread);
  }

  private CompletableFuture<List<String>> listClaims() {
    return connection
        .getObjectStore()
        .listObjects(ObjectPaths.CLAIM_PREFIX)
        .thenApply(objects -> objects.stream().map(ObjectStore.ObjectInfo::path).toList());
  }

  private <T> CompletableFuture<T> callMember(
      String address, RpcMethod method, String argument, Class<T> type) {
    return connection
        .getRpcClient()
        .call(address, method, Json.encode(argument), CALL_TIMEOUT)
        .thenApply(reply -> Json.decode(reply, type));
  }
}
