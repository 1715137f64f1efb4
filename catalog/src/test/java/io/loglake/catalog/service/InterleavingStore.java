package io.loglake.catalog.service;

import io.loglake.core.storage.ForwardingObjectStore;
import io.loglake.core.storage.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lets the other actors of a simulation run around each write, deletion and listing. */
final class InterleavingStore extends ForwardingObjectStore {
  private final Runnable interleaveSteps;

  /** Runs {@code interleaveSteps} before and after the call to {@code delegate}. It may throw. */
  InterleavingStore(ObjectStore delegate, Runnable interleaveSteps) {
    super(delegate);
    this.interleaveSteps = interleaveSteps;
  }

  @Override
  public CompletableFuture<Void> writeObject(String path, byte[] content) {
    return runInterleaved(() -> super.writeObject(path, content));
  }

  @Override
  public CompletableFuture<Void> deleteObject(String path) {
    return runInterleaved(() -> super.deleteObject(path));
  }

  @Override
  public CompletableFuture<List<ObjectInfo>> listObjects(String prefix) {
    return runInterleaved(() -> super.listObjects(prefix));
  }

  @Override
  public CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(String prefix) {
    return listObjects(prefix);
  }

  @Override
  public CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(
      String prefix, Map<String, String> expectedDiskIdsByNodeId) {
    return listObjects(prefix);
  }

  private <T> CompletableFuture<T> runInterleaved(Supplier<CompletableFuture<T>> operation) {
    interleaveSteps.run();
    CompletableFuture<T> result = operation.get();
    interleaveSteps.run();
    return result;
  }
}
