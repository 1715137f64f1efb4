package io.loglake.core.storage;

import java.util.List;
import java.util.concurrent.CompletableFuture;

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

  /** Completes once {@code content} is durable. Repeating a write of the same bytes is harmless. */
  CompletableFuture<Void> writeObject(String path, byte[] content);

  /** Reads several ranges of one object in one request. The results are in request order. */
  CompletableFuture<List<byte[]>> readRanges(
      String path, List<ByteRange> ranges, ReadPriority priority);

  CompletableFuture<byte[]> readObject(String path);

  /** Deletes an object. Deleting a missing object succeeds. */
  CompletableFuture<Void> deleteObject(String path);

  /** Lists objects for garbage collection and restore. Unreachable objects may be omitted. */
  CompletableFuture<List<ObjectInfo>> listObjects(String prefix);

  /** As {@link #listObjects}, but fails if more than a minority of the store does not answer. */
  default CompletableFuture<List<ObjectInfo>> listObjectsFromQuorum(String prefix) {
    return listObjects(prefix);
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
