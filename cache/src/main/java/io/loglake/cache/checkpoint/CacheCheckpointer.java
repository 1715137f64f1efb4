package io.loglake.cache.checkpoint;

import io.loglake.cache.block.BlockCache;
import io.loglake.cache.block.BlockKey;
import io.loglake.cache.block.StoredBlock;
import io.loglake.cache.segment.Segment;
import io.loglake.cache.shard.TableCache;
import io.loglake.core.table.Column;
import java.nio.file.Path;
import java.time.Clock;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Copies compacted segments to the disk tier and records them in a manifest, so that a restarted
 * node fetches only what is new. Thread-safe.
 */
public final class CacheCheckpointer {
  /** Bounds the disk bandwidth that copies take. */
  private static final long MAX_BYTES_PER_ROUND = 128 << 20;

  private static final long MANIFEST_INTERVAL_MILLIS = 30_000;

  /** How long the files of an earlier process wait for their table to be opened. */
  private static final long RESTORE_TIMEOUT_MILLIS = 60_000;

  /** A manifest must fit one array. */
  private static final long MAX_MANIFEST_BYTES = 1 << 30;

  private final ManifestFile manifestFile;
  private final long maxManifestBytes;
  private final Clock clock;
  private final long startMillis;
  private final Map<Long, TableManifest> restorableTables = new ConcurrentHashMap<>();
  private final ReentrantLock roundLock = new ReentrantLock();
  private boolean isFinished;
  private long lastManifestMillis;
  private Set<String> lastFileNames = Set.of();
  private Map<Long, Long> lastErasedVersions;

  public CacheCheckpointer(Path manifestPath, long heapBytes, Clock clock) {
    this.clock = clock;
    // Encoding or decoding a manifest takes up to four times its size in the heap.
    maxManifestBytes = Math.min(heapBytes / 8, MAX_MANIFEST_BYTES);
    manifestFile = new ManifestFile(manifestPath, maxManifestBytes);
    startMillis = clock.millis();
    lastManifestMillis = startMillis;
    manifestFile.readTables().forEach(table -> restorableTables.put(table.tableId(), table));
    lastErasedVersions = listErasedVersions(restorableTables.values());
  }

  public Set<String> getRestorableFileNames() {
    return listFileNames(restorableTables.values());
  }

  /** Must be called before the new {@code table} is used. */
  public void restoreTable(TableCache table) {
    TableManifest manifest = restorableTables.remove(table.getLatest().getDefinition().tableId());
    if (manifest != null) {
      manifest.restoreTable(table);
    }
  }

  /** Does a bounded amount of work, or none if another round is running. */
  public void runRound(Collection<TableCache> tables, BlockCache blocks, boolean isWarm) {
    if (!roundLock.tryLock()) {
      return;
    }
    try {
      if (isFinished) {
        return;
      }
      if (clock.millis() - startMillis > RESTORE_TIMEOUT_MILLIS) {
        restorableTables.clear();
        blocks.deleteUnclaimedFiles();
      }
      // Copies would take disk bandwidth and CPU from the loads that scans are waiting for.
      if (isWarm) {
        storeBlocks(tables, blocks);
      }
      if (clock.millis() - lastManifestMillis >= MANIFEST_INTERVAL_MILLIS) {
        writeManifest(tables);
      }
    } finally {
      roundLock.unlock();
    }
  }

  /** Writes the last manifest; later rounds do nothing. */
  public void finishRounds(Collection<TableCache> tables) {
    roundLock.lock();
    try {
      if (!isFinished) {
        writeManifest(tables);
      }
      isFinished = true;
    } finally {
      roundLock.unlock();
    }
  }

  private void writeManifest(Collection<TableCache> tables) {
    lastManifestMillis = clock.millis();
    ManifestBudget budget = new ManifestBudget(maxManifestBytes);
    List<TableManifest> manifests =
        Stream.concat(
                restorableTables.values().stream()
                    .filter(table -> budget.tryAdmitTable(table.listColumns()))
                    .map(table -> table.limitSize(budget)),
                TableCache.sortByLastQuery(tables).stream()
                    .filter(table -> !table.getShards().isEmpty())
                    .filter(table -> budget.tryAdmitTable(table.getSchema().columns()))
                    .map(table -> TableManifest.describeTable(table, budget)))
            .toList();
    Set<String> fileNames = listFileNames(manifests);
    Map<Long, Long> erasedVersions = listErasedVersions(manifests);
    if (!fileNames.equals(lastFileNames) || !erasedVersions.equals(lastErasedVersions)) {
      manifestFile.writeTables(manifests);
      lastFileNames = fileNames;
      lastErasedVersions = erasedVersions;
    }
  }

  private static void storeBlocks(Collection<TableCache> tables, BlockCache blocks) {
    long writtenBytes = 0;
    for (TableCache table : tables) {
      List<Segment> segments =
          table.getShards().values().stream()
              .filter(shard -> table.getOwnedShards().contains(shard.getShard()))
              .flatMap(shard -> shard.listCompactedSets().stream())
              .flatMap(set -> set.getSegments().stream())
              .toList();
      List<Column> columns = table.getColumnUsage().getColumnsInUse(table.getClock().millis());
      for (Segment segment : segments) {
        Segment.Origin origin = segment.getOrigin();
        for (BlockKey blockKey :
            segment.listBlockKeys(
                Stream.concat(
                        columns.stream(),
                        Stream.ofNullable(origin == null ? null : origin.clusterColumn()))
                    .toList())) {
          if (writtenBytes < MAX_BYTES_PER_ROUND
              && blocks.findStoredBlock(segment.getBlocks(), blockKey) == null) {
            StoredBlock stored = blocks.storeBlock(segment.getBlocks(), blockKey);
            writtenBytes += stored == null ? 0 : stored.getSizeBytes();
          }
        }
      }
    }
  }

  private static Map<Long, Long> listErasedVersions(Collection<TableManifest> manifests) {
    return manifests.stream()
        .collect(Collectors.toMap(TableManifest::tableId, TableManifest::erasedVersion, Math::min));
  }

  private static Set<String> listFileNames(Collection<TableManifest> manifests) {
    return manifests.stream().flatMap(TableManifest::listFileNames).collect(Collectors.toSet());
  }
}
