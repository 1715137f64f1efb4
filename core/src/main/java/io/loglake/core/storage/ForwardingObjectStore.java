package io.loglake.core.storage;

import io.loglake.core.storage.ObjectStore.ObjectInfo;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Forwards every call to {@code delegate}. A decorator overrides the calls that it changes. */
public abstract class ForwardingObjectStore implements ObjectStore {
  private final ObjectStore delegate;

  protected ForwardingObjectStore(ObjectStore delegate) {
    this.delegate = delegate;
  }

  @Override
  public CompletableFuture<Void> writeObject(String path, byte[] content) {
    return delegate.writeObject(path, content);
  }

  @Override
  public CompletableFuture<List<byte[]>> readRanges(
      String path, List<ByteRange> ranges, ReadPriority priority) {
    return delegate.readRanges(path, ranges, priority);
  }

  @Override
  public CompletableFuture<byte[]> readObject(String path) {
    return delegate.readObject(path);
  }

  @Override
  public CompletableFuture<Long> fetchSpareBytes() {
    return delegate.fetchSpareBytes();
  }

  @Override
  public CompletableFuture<Predicate<String>> fetchSparePathFilter() {
    return delegate.fetchSparePathFilter();
  }

  @Override
  public boolean isLocal(String path) {
    return delegate.isLocal(path);
  }

  @Override
  public CompletableFuture<Void> deleteObject(String path) {
    return delegate.deleteObject(path);
  }

  @Override
  public CompletableFuture<List<ObjectInfo>> listObjects(String prefix) {
    return delegate.listObjects(prefix);
  }

  @Override
  public CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(String prefix) {
    return delegate.listObjectsFromQuorum(prefix);
  }

  @Override
  public CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(
      String prefix, Map<String, String> expectedDiskIdsByNodeId) {
    return delegate.listObjectsFromQuorum(prefix, expectedDiskIdsByNodeId);
  }

  @Override
  public CompletableFuture<Set<String>> findDeletedObjects(Set<String> paths) {
    return delegate.findDeletedObjects(paths);
  }

  @Override
  public CompletableFuture<Void> writeReplacement(String path, byte[] content) {
    return delegate.writeReplacement(path, content);
  }
}
