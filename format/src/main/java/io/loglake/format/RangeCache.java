package io.loglake.format;

import io.loglake.core.storage.ByteRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Parts of a file that are read on first use. Concurrent misses share one read; a failed read is
 * forgotten.
 */
final class RangeCache<T> {
  private final Map<Integer, CompletableFuture<T>> values = new HashMap<>();
  private final Function<Integer, ByteRange> locator;
  private final BiFunction<Integer, byte[], T> decoder;

  RangeCache(Function<Integer, ByteRange> locator, BiFunction<Integer, byte[], T> decoder) {
    this.locator = locator;
    this.decoder = decoder;
  }

  /** Returns the parts with the given ids; {@code reader} is called once for all missing ones. */
  CompletableFuture<Map<Integer, T>> loadAll(
      Collection<Integer> ids, Function<List<ByteRange>, CompletableFuture<List<byte[]>>> reader) {
    Map<Integer, CompletableFuture<T>> futures = new HashMap<>();
    List<Integer> missingIds = new ArrayList<>();
    CompletableFuture<List<byte[]>> contents = new CompletableFuture<>();
    synchronized (this) {
      for (int id : ids) {
        CompletableFuture<T> future = values.get(id);
        if (future == null || future.isCompletedExceptionally()) {
          int index = missingIds.size();
          missingIds.add(id);
          future = contents.thenApply(parts -> decoder.apply(id, parts.get(index)));
          values.put(id, future);
        }
        futures.put(id, future);
      }
    }
    if (!missingIds.isEmpty()) {
      var _ =
          CompletableFuture.completedFuture(missingIds.stream().map(locator).toList())
              .thenCompose(reader)
              .handle(
                  (parts, failure) ->
                      failure == null
                          ? contents.complete(parts)
                          : contents.completeExceptionally(failure));
    }
    return CompletableFuture.allOf(futures.values().toArray(CompletableFuture[]::new))
        .thenApply(
            _ ->
                futures.entrySet().stream()
                    .collect(
                        Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().join())));
  }
}
