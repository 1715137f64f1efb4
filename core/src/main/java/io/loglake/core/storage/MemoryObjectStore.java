package io.loglake.core.storage;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** An object store on the heap, for tests, simulations and single-process benchmarks. */
public final class MemoryObjectStore implements ObjectStore {
  private final Map<String, byte[]> objects = new ConcurrentHashMap<>();

  @Override
  public CompletableFuture<Void> writeObject(String path, byte[] content) {
    objects.put(path, content);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<List<byte[]>> readRanges(
      String path, List<ByteRange> ranges, ReadPriority priority) {
    return readObject(path)
        .thenApply(
            content ->
                ranges.stream()
                    .map(
                        range ->
                            Arrays.copyOfRange(
                                content,
                                (int) range.offset(),
                                (int) range.offset() + range.length()))
                    .toList());
  }

  @Override
  public CompletableFuture<byte[]> readObject(String path) {
    byte[] content = objects.get(path);
    return content == null
        ? CompletableFuture.failedFuture(
            new LogLakeException(ErrorCode.UNAVAILABLE, "Object does not exist: path=" + path))
        : CompletableFuture.completedFuture(content);
  }

  @Override
  public CompletableFuture<Void> deleteObject(String path) {
    objects.remove(path);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<List<ObjectInfo>> listObjects(String prefix) {
    return CompletableFuture.completedFuture(
        objects.entrySet().stream()
            .filter(entry -> entry.getKey().startsWith(prefix))
            .map(entry -> new ObjectInfo(entry.getKey(), entry.getValue().length))
            .toList());
  }
}
