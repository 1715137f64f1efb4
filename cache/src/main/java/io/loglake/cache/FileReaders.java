package io.loglake.cache;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.loglake.cache.block.BlockCache;
import io.loglake.cache.block.BlockGroup;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.DataFile;
import io.loglake.format.DataFileReader;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Keeps data files open, so that footers, indexes and dictionaries are read once. Thread-safe. */
final class FileReaders {
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  private final ObjectStore store;
  private final BlockCache blocks;
  private final AsyncCache<String, OpenFile> openFiles;

  private record OpenFile(DataFileReader reader, BlockGroup pages) {}

  FileReaders(ObjectStore store, BlockCache blocks, long heapBytes) {
    this.store = store;
    this.blocks = blocks;
    openFiles =
        Caffeine.newBuilder()
            .maximumWeight(heapBytes)
            .expireAfterAccess(IDLE_TIMEOUT)
            .<String, OpenFile>weigher(
                (_, file) -> (int) Math.min(Integer.MAX_VALUE, file.reader.getSizeBytes()))
            .<String, OpenFile>evictionListener(
                (_, file, _) -> blocks.dropGroup(Objects.requireNonNull(file).pages))
            .buildAsync();
  }

  CompletableFuture<DataFileReader> openReader(DataFile file, ReadPriority priority) {
    return openFiles
        .get(
            file.path(),
            (_, _) -> {
              BlockGroup pages = new BlockGroup();
              return DataFileReader.open(
                      new PageCache(store, blocks, pages, file.level() == 0), file, priority)
                  .thenApply(reader -> new OpenFile(reader, pages));
            })
        .thenApply(OpenFile::reader);
  }

  /** Weighs the readers again; they grow as they read indexes and dictionaries. */
  void updateWeights() {
    openFiles
        .synchronous()
        .policy()
        .eviction()
        .orElseThrow()
        .coldest(Integer.MAX_VALUE)
        .forEach(
            (path, file) -> {
              int weight =
                  openFiles
                      .synchronous()
                      .policy()
                      .eviction()
                      .orElseThrow()
                      .weightOf(path)
                      .orElse(Integer.MAX_VALUE);
              if (file.reader.getSizeBytes() > 1.25 * weight) {
                openFiles.synchronous().asMap().replace(path, file, file);
              }
            });
  }

  void closeReader(DataFile file) {
    CompletableFuture<OpenFile> openFile = openFiles.asMap().remove(file.path());
    if (openFile != null) {
      var _ = openFile.thenAccept(removed -> blocks.dropGroup(removed.pages));
    }
  }
}
