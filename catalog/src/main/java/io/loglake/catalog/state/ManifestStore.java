package io.loglake.catalog.state;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Lists;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Writes manifests and reads them through a bounded cache. Thread-safe. */
public final class ManifestStore {
  private static final int HEAP_BYTES_PER_FILE = 256;
  private static final int LISTING_SHARE_DIVISOR = 4;

  private final Supplier<ObjectStore> objectStore;
  private final AsyncLoadingCache<String, List<DataFile>> cache;
  private final Cache<ListingKey, ManifestFiles> listings;

  private record ListingKey(long tableId, BucketRange buckets) {}

  public ManifestStore(Supplier<ObjectStore> objectStore, long cacheBytes) {
    this(objectStore, cacheBytes, ForkJoinPool.commonPool());
  }

  public ManifestStore(
      Supplier<ObjectStore> objectStore, long cacheBytes, Executor decodeExecutor) {
    this.objectStore = objectStore;
    this.listings =
        Caffeine.newBuilder()
            .executor(decodeExecutor)
            .maximumWeight(cacheBytes / LISTING_SHARE_DIVISOR / HEAP_BYTES_PER_FILE)
            .weigher((ListingKey _, ManifestFiles listing) -> 1 + listing.files().size())
            .build();
    this.cache =
        Caffeine.newBuilder()
            .executor(decodeExecutor)
            .maximumWeight(cacheBytes / HEAP_BYTES_PER_FILE)
            .weigher((String _, List<DataFile> files) -> files.size())
            .buildAsync(
                (path, executor) ->
                    objectStore
                        .get()
                        .readObject(path)
                        .thenApplyAsync(
                            bytes -> CatalogCodec.decode(bytes, Manifest.class).files(), executor));
  }

  /** The stored form. */
  record Manifest(List<DataFile> files) {}

  public ManifestReference writeManifest(String path, List<DataFile> files) {
    Futures.await(
        objectStore.get().writeObject(path, CatalogCodec.encodeWithChecksum(new Manifest(files))));
    return ManifestReference.describeFiles(path, files);
  }

  /** Returns the live files of a table's {@code manifests} that overlap {@code buckets}. */
  List<DataFile> listFiles(
      long tableId, Map<String, ManifestReference> manifests, BucketRange buckets) {
    ListingKey key = new ListingKey(tableId, buckets);
    ManifestFiles listing =
        Objects.requireNonNullElse(listings.getIfPresent(key), ManifestFiles.EMPTY)
            .updateFiles(manifests, buckets, this);
    listings.put(key, listing);
    return listing.files();
  }

  /** Passes each manifest with all its entries to {@code consumer}, reading a few ahead. */
  void readManifests(
      List<ManifestReference> manifests, BiConsumer<ManifestReference, List<DataFile>> consumer) {
    for (List<ManifestReference> group : Lists.partition(manifests, 32)) {
      List<CompletableFuture<List<DataFile>>> reads =
          group.stream().map(manifest -> cache.get(manifest.path())).toList();
      for (int index = 0; index < group.size(); index++) {
        consumer.accept(group.get(index), Futures.await(reads.get(index)));
      }
    }
  }
}
