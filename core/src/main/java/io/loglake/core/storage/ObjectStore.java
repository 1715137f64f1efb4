package io.loglake.core.storage;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Immutable, uniquely named objects. Thread-safe. Futures fail with {@code UNAVAILABLE} when no
 * replica answers, and never complete with corrupted bytes.
 */
public interface ObjectStore {
  /**
   * The prefix of the catalog's own few objects. They may use a store's reserved space, because no
   * data file can be deleted until a newer backup exists.
   */
  String CATALOG_PREFIX = "catalog-";

  /** The suffix of lists of data files, of which a store may keep more replicas. */
  String MANIFEST_SUFFIX = ".manifest";

  /** Completes once {@code content} is durable. Repeating a write of the same bytes is harmless. */
  CompletableFuture<Void> writeObject(String path, byte[] content);

  /**
   * As {@link #writeObject}, for an object whose commit frees a larger one. It may use space that a
   * full store has reserved.
   */
  default CompletableFuture<Void> writeReplacement(String path, byte[] content) {
    return writeObject(path, content);
  }

  /** Reads several ranges of one object in one request. The results are in request order. */
  CompletableFuture<List<byte[]>> readRanges(
      String path, List<ByteRange> ranges, ReadPriority priority);

  CompletableFuture<byte[]> readObject(String path);

  /** Returns whether reads of {@code path} are expected not to cross the network. Does no I/O. */
  default boolean isLocal(String path) {
    return false;
  }

  /** Returns the total size of further objects that would leave the store a safe margin. */
  default CompletableFuture<Long> fetchSpareBytes() {
    return CompletableFuture.completedFuture(Long.MAX_VALUE);
  }

  /**
   * Returns a test for the paths at which objects use the space of {@link #fetchSpareBytes}. Other
   * paths have a replica on a nearly full disk.
   */
  default CompletableFuture<Predicate<String>> fetchSparePathFilter() {
    return CompletableFuture.completedFuture(_ -> true);
  }

  /** Deletes an object. Deleting a missing object succeeds. */
  CompletableFuture<Void> deleteObject(String path);

  /** Lists objects for garbage collection and restore. Unreachable objects may be omitted. */
  CompletableFuture<List<ObjectInfo>> listObjects(String prefix);

  /** As {@link #listObjects}, but fails if more than a minority of the store does not answer. */
  default CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(String prefix) {
    return listObjects(prefix);
  }

  /**
   * As {@link #listObjectsFromQuorum(String)}, for a restore or a suspended catalog. A store of
   * blob nodes also counts the keys of {@code expectedDiskIdsByNodeId} among its nodes, except
   * those that it knows to be decommissioned, and allows for rolled-back and replaced disks. An
   * empty disk id matches every disk.
   */
  default CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(
      String prefix, Map<String, String> expectedDiskIdsByNodeId) {
    return listObjectsFromQuorum(prefix);
  }

  /**
   * Returns those of {@code paths} whose deletion a reachable node remembers. Listings include such
   * an object until the nodes that missed the deletion have removed their replicas.
   */
  default CompletableFuture<Set<String>> findDeletedObjects(Set<String> paths) {
    return CompletableFuture.completedFuture(Set.of());
  }

  /** The order in which queued reads are served, most urgent first. */
  enum ReadPriority {
    LOOKUP,
    SCAN,
    BACKGROUND
  }

  /** One entry of a listing. */
  record ObjectInfo(String path, long sizeBytes) {}
}
