package io.loglake.format;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The dictionaries of any number of {@link DataFileReader readers}, within one limit of heap.
 * Concurrent misses share one read; a failed read is forgotten. Thread-safe.
 */
public final class DictionaryCache {
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  /** The heap of an entry's objects. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** Keys are compared by identity, so each reader has its own. */
  private final AsyncCache<FileDirectory.Chunk, DictionaryPage> pages;

  public DictionaryCache(long heapBytes) {
    pages =
        Caffeine.newBuilder()
            .weakKeys()
            .executor(Runnable::run)
            .maximumWeight(heapBytes)
            .expireAfterAccess(IDLE_TIMEOUT)
            .<FileDirectory.Chunk, DictionaryPage>weigher(
                (_, page) ->
                    Math.clamp(ENTRY_OVERHEAD_BYTES + page.getSizeBytes(), 1, Integer.MAX_VALUE))
            .removalListener((_, page, _) -> Objects.requireNonNull(page).releaseEntries())
            .buildAsync();
  }

  public long getSizeBytes() {
    return getEviction().weightedSize().orElseThrow();
  }

  public void setLimitBytes(long heapBytes) {
    getEviction().setMaximum(heapBytes);
  }

  private Policy.Eviction<?, ?> getEviction() {
    return pages.synchronous().policy().eviction().orElseThrow();
  }

  boolean containsPage(FileDirectory.Chunk chunk) {
    return pages.synchronous().policy().getIfPresentQuietly(chunk) != null;
  }

  /**
   * Returns the dictionaries of {@code chunks}, which are of the file of {@code decoder}. {@code
   * reader} is called once for all missing ones.
   */
  CompletableFuture<Map<FileDirectory.Chunk, DictionaryPage>> loadPages(
      List<FileDirectory.Chunk> chunks,
      FileDecoder decoder,
      Function<List<FileDirectory.Chunk>, CompletableFuture<List<byte[]>>> reader) {
    if (decoder.hasFailed()) {
      pages.synchronous().invalidateAll(chunks);
    }
    return pages.getAll(
        chunks,
        (missingSet, _) -> {
          List<FileDirectory.Chunk> missing = chunks.stream().filter(missingSet::contains).toList();
          return CompletableFuture.completedFuture(missing)
              .thenCompose(reader)
              .thenApply(
                  parts -> {
                    Map<FileDirectory.Chunk, DictionaryPage> loaded = new HashMap<>();
                    for (int index = 0; index < parts.size(); index++) {
                      loaded.put(missing.get(index), new DictionaryPage(decoder, parts.get(index)));
                    }
                    return loaded;
                  });
        });
  }
}
