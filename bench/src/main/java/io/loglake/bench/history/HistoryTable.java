package io.loglake.bench.history;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import io.loglake.bench.common.Benchmarks;
import io.loglake.bench.common.Part;
import io.loglake.bench.common.ProfileTables;
import io.loglake.bench.query.Dataset;
import io.loglake.bench.table.BackfillOptions;
import io.loglake.bench.table.BackfillWriter;
import io.loglake.bench.table.BenchmarkTable;
import io.loglake.bench.table.DatasetOptions;
import io.loglake.bench.table.EventChunk;
import io.loglake.bench.table.EventOrder;
import io.loglake.bench.table.TableOption;
import io.loglake.catalog.Catalog;
import io.loglake.core.cluster.BucketRing;
import io.loglake.core.table.DataFile;
import io.loglake.core.vector.Batch;
import io.loglake.server.ClusterConnection;
import io.loglake.workload.Session;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.DoubleFunction;
import java.util.stream.Collectors;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags of the history benchmark's table, and the writing of its starting rows. */
final class HistoryTable {
  private static final double MEMORY_CACHE_SHARE = 0.10;
  private static final double DISK_CACHE_SHARE = 0.15;

  @Mixin private TableOption table = new TableOption();

  @Mixin
  private DatasetOptions dataset = new DatasetOptions(TableSize.SMALL.scale, Duration.ofDays(30));

  @Mixin private BackfillOptions backfill = new BackfillOptions();

  @Option(
      names = "--ingest-rate",
      paramLabel = "N",
      description = "Live records a second. Default: ${DEFAULT-VALUE}.")
  private int liveRecordsPerSecond = 10_000;

  @Option(
      names = "--missing-day",
      description =
          "Omit one day of the starting rows, for --events backfill. On one machine that event implies it.")
  boolean hasMissingDay;

  Dataset createDataset(long liveStartMillis) {
    Benchmarks.requireValid(
        liveRecordsPerSecond > 0, "Expected --ingest-rate > 0, got " + liveRecordsPerSecond);
    Benchmarks.requireValid(
        backfill.getLevel() == new BackfillOptions().getLevel(),
        "Expected no --backfill-level: the compaction policy sets the levels");
    return dataset.createHistoryDataset(
        table.getName(), liveStartMillis, liveRecordsPerSecond, hasMissingDay);
  }

  BenchmarkTable createTable(ClusterConnection cluster, Part part) {
    return BenchmarkTable.create(cluster, this::createDataset, backfill, part);
  }

  /**
   * Writes the files of {@code part}, unless that is done: another version may plan other files.
   */
  void writeRows(BenchmarkTable target, Part part) {
    Catalog catalog = target.getCluster().getCatalog();
    String completionKey =
        "bench/backfill/%d/%d".formatted(target.getDefinition().tableId(), part.index);
    if (catalog.getProperties(completionKey).containsKey(completionKey)) {
      return;
    }
    List<PlannedFile> files =
        LayoutSimulation.planFiles(
            target.getDataset(),
            target.getCluster().getSettings(),
            BucketRing.listBlobMembers(catalog.getNodes()).size());
    Benchmarks.printProgress(
        "Files that compaction would have left, by level: "
            + files.stream()
                .collect(
                    Collectors.groupingBy(
                        file -> file.metadata().level(), TreeMap::new, Collectors.counting())));
    try (BackfillWriter writer = target.openWriter(backfill, part)) {
      for (int index = part.index; index < files.size(); index += part.count) {
        PlannedFile file = files.get(index);
        writer.submitCompactedFile(
            file.metadata().level(),
            file.metadata().buckets(),
            (chunk, consumer) -> {
              file.generateBuckets(
                  target.getDataset(), events -> appendBucket(events, chunk, consumer));
              chunk.flushRows(consumer);
            });
        writer.commitCheckpoints(2 * backfill.getThreadCount());
      }
      writer.finishFiles();
    }
    catalog.compareAndSetProperty(completionKey, 0, "");
  }

  /** A chunk can end within a bucket only if the bucket is sorted. */
  private static void appendBucket(
      List<Session> events, EventChunk chunk, Consumer<List<Batch>> consumer) {
    if (events.size() > EventChunk.CHUNK_ROWS) {
      events.sort(EventOrder::compareEvents);
    }
    for (List<Session> slice : Lists.partition(events, EventChunk.CHUNK_ROWS)) {
      slice.forEach(chunk::appendEvent);
      chunk.flushIfFull(consumer);
    }
  }

  /** Returns the cache settings of each of {@code nodeCount} query nodes, from the stored bytes. */
  static Map<String, String> computeCacheSettings(BenchmarkTable target, int nodeCount) {
    long storedBytes =
        ProfileTables.listFiles(target.getCluster(), target.getDataset().table()).stream()
            .mapToLong(DataFile::sizeBytes)
            .sum();
    DoubleFunction<String> formatShare =
        share -> (long) Math.ceil(share * storedBytes / nodeCount / 1024) + "KiB";
    return ImmutableMap.of(
        "cache.memory_size",
        formatShare.apply(MEMORY_CACHE_SHARE),
        "cache.disk_size",
        formatShare.apply(DISK_CACHE_SHARE));
  }
}
