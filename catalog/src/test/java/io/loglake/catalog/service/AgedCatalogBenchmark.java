package io.loglake.catalog.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSettings;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.Checkpoint.SourceRange;
import io.loglake.catalog.CommitResult;
import io.loglake.catalog.TestCluster;
import io.loglake.catalog.TestTables;
import io.loglake.catalog.backup.StoreOwnership;
import io.loglake.catalog.client.CatalogClient;
import io.loglake.catalog.state.CatalogCodec;
import io.loglake.catalog.state.CatalogState;
import io.loglake.catalog.state.CatalogStateMachine;
import io.loglake.catalog.state.Command;
import io.loglake.catalog.state.LocalCatalog;
import io.loglake.catalog.state.ManifestStore;
import io.loglake.catalog.state.OpenSnapshots;
import io.loglake.catalog.state.TableState;
import io.loglake.core.config.Settings;
import io.loglake.core.storage.MemoryObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableChange.Operation;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares a new table with one that has had a commit a second for 30 days and holds 5 million
 * files. Run it with {@code mvn -pl catalog -am test -Dtest=AgedCatalogBenchmark}; the figures are
 * in its Surefire output.
 */
class AgedCatalogBenchmark {
  private static final int DAY_COUNT = Integer.getInteger("benchmark.days", 30);
  private static final int PARTITION_COUNT = 256;
  private static final int COMMITS_PER_COMPACTION = 33;
  private static final int FILES_PER_COMPACTION = 64;
  private static final int COMMITS_PER_HOUR = 3600;

  @TempDir Path directory;

  @Test
  void measureNewAndAgedTable() throws IOException {
    var objectStore = new MemoryObjectStore();
    CatalogState.Image agedImage = simulateCommits(objectStore, DAY_COUNT * 24 * COMMITS_PER_HOUR);
    CatalogState.Image newImage = simulateCommits(objectStore, 0);
    for (int round = 0; round < 3; round++) {
      measureTable("new", newImage, 0, objectStore);
      measureTable("aged", agedImage, DAY_COUNT * 24 * COMMITS_PER_HOUR, objectStore);
    }
  }

  /** Runs the state machine, expiry and settlement in simulated time. */
  private static CatalogState.Image simulateCommits(
      MemoryObjectStore objectStore, int commitCount) {
    var stateMachine = new CatalogStateMachine(new ManifestStore(() -> objectStore, 0));
    CatalogState state = stateMachine.getState();
    var nowMillis = new AtomicLong();
    var catalog =
        new LocalCatalog(
            "writer",
            stateMachine,
            ((InstantSource) () -> Instant.ofEpochMilli(nowMillis.get())).withZone(ZoneOffset.UTC));
    catalog.submitCommand(new Command.Initialize("aged" + commitCount));
    var writer = new Writer(catalog, TestTables.createTable(catalog, "events"));
    var collector =
        new GarbageCollector(
            state,
            objectStore,
            catalog::submitCommand,
            new StoreOwnership(stateMachine, objectStore, catalog::submitCommand, new Random(1)));
    var manifestWriter =
        new ManifestWriter(
            state,
            catalog::submitCommand,
            Settings.DEFAULTS.get(CatalogSettings.INLINE_FILE_LIMIT),
            new Random(1));
    for (int second = 0; second < commitCount; second++) {
      nowMillis.set(second * 1000L);
      writer.commitSecond(second);
      if (second % 600 == 0) {
        manifestWriter.writeManifests();
        collector.expireSnapshots(
            nowMillis.get() - COMMITS_PER_HOUR * 1000L, Long.MAX_VALUE, OpenSnapshots.Usage.NONE);
        collector.collectReplacedObjects(OpenSnapshots.Usage.NONE);
      }
      if (second % (5 * 24 * COMMITS_PER_HOUR) == 24 * COMMITS_PER_HOUR) {
        System.out.printf(
            "day=%d files=%d raftStateKiB=%d%n",
            second / 86_400,
            state.getLatestSnapshot().getTable(1).getFileCount(),
            CatalogCodec.encode(stateMachine.createImage()).length >> 10);
      }
    }
    return state.createImage(false);
  }

  /** Loads the image into three members, commits one more hour through Raft, and restarts them. */
  private void measureTable(
      String name, CatalogState.Image image, int firstSecond, MemoryObjectStore objectStore)
      throws IOException {
    try (var cluster =
        new TestCluster(Files.createTempDirectory(directory, name), 3, objectStore)) {
      CatalogClient client = cluster.startAll().startClient("writer");
      client.submitCommand(new Command.Restore("restored", image, null));
      var writer = new Writer(client, 1);
      double[] commitMillis =
          IntStream.range(firstSecond, firstSecond + COMMITS_PER_HOUR)
              .mapToDouble(second -> measureMillis(() -> writer.commitSecond(second)))
              .toArray();
      double[] readMillis =
          IntStream.range(0, 2000)
              .mapToDouble(_ -> measureMillis(() -> client.openLatestSnapshot().close()))
              .toArray();
      long snapshotId = client.getState().getLatestSnapshot().snapshotId();
      double openMicros =
          measureMillis(
                  () ->
                      IntStream.range(0, 1_000_000)
                          .forEach(index -> client.openSnapshot(snapshotId - index % 8).close()))
              / 1000;
      TableSnapshot table = TestTables.readTable(client, 1);
      var lastHour = new TimeRange(firstSecond * 1000L, Long.MAX_VALUE);
      double[] planMillis =
          IntStream.range(0, 20_000)
              .mapToDouble(
                  index ->
                      measureMillis(
                          () ->
                              table.findFiles(
                                  new BucketRange(index % 1024 * 64, index % 1024 * 64 + 64),
                                  lastHour)))
              .toArray();
      Runnable planLookup =
          () -> assertThat(table.findFiles(new BucketRange(777, 778), TimeRange.ALL)).isNotEmpty();
      double coldLookupMillis = measureMillis(planLookup);
      double warmLookupMillis =
          IntStream.range(0, 20)
              .mapToDouble(_ -> measureMillis(planLookup))
              .average()
              .orElseThrow();
      double metadataBytes =
          client.listSnapshots().stream()
              .mapToLong(Catalog.SnapshotSummary::metadataBytes)
              .average()
              .orElseThrow();
      double replicaMillis =
          measureMillis(() -> cluster.startClient("reader").openLatestSnapshot().close());
      cluster.stopAll();
      double restartMillis =
          measureMillis(
              () -> {
                cluster.startAll();
                client.openLatestSnapshot().close();
              });
      System.out.printf(
          Locale.ROOT,
          "table=%s files=%d commitMs=%s readMs=%s openMicros=%.2f planLastHourMs=%s planLookupMs(cold/warm)=%.1f/%.2f metadataBytes=%.0f replicaKiB=%d replicaLoadMs=%.0f restartMs=%.0f%n",
          name,
          ((TableState) table).getFileCount(),
          formatPercentiles(commitMillis),
          formatPercentiles(readMillis),
          openMicros,
          formatPercentiles(planMillis),
          coldLookupMillis,
          warmLookupMillis,
          metadataBytes,
          CatalogCodec.encode(client.getState().createImage(false)).length >> 10,
          replicaMillis,
          restartMillis);
    }
  }

  private static double measureMillis(Runnable operation) {
    long startNanos = System.nanoTime();
    operation.run();
    return (System.nanoTime() - startNanos) / 1e6;
  }

  private static String formatPercentiles(double[] values) {
    return String.format(
        Locale.ROOT,
        "%.3f/%.3f",
        Quantiles.median().compute(values),
        Quantiles.percentiles().index(99).compute(values));
  }

  /**
   * Commits a checkpoint for each second, and compacts the checkpoints into files by bucket range.
   */
  private static final class Writer {
    private final Catalog catalog;
    private final long tableId;
    private final long[] nextOffsets = new long[PARTITION_COUNT];
    private final List<DataFile> uncompactedFiles = new ArrayList<>();

    Writer(Catalog catalog, long tableId) {
      this.catalog = catalog;
      this.tableId = tableId;
      TestTables.readTable(catalog, tableId)
          .getSourcePositions()
          .forEach((partition, position) -> nextOffsets[partition] = position.nextOffset());
    }

    void commitSecond(int second) {
      List<SourceRange> ranges =
          IntStream.range(second * 8, second * 8 + 8)
              .map(index -> index % PARTITION_COUNT)
              .mapToObj(
                  partition ->
                      new SourceRange(
                          partition,
                          nextOffsets[partition],
                          new SourcePosition(
                              TestTables.TOPIC_ID, nextOffsets[partition] += 8000, 0)))
              .toList();
      DataFile file = createFile(0, 64_000, BucketRange.ALL, second, second);
      assertThat(
              catalog.commitCheckpoint(new Checkpoint(tableId, ranges, List.of(file), List.of())))
          .isInstanceOf(CommitResult.Committed.class);
      uncompactedFiles.add(file);
      if (uncompactedFiles.size() == COMMITS_PER_COMPACTION) {
        int width = Buckets.BUCKET_COUNT / FILES_PER_COMPACTION;
        List<DataFile> outputs =
            IntStream.range(0, FILES_PER_COMPACTION)
                .mapToObj(
                    index ->
                        createFile(
                            1,
                            1000L * COMMITS_PER_COMPACTION,
                            new BucketRange(index * width, (index + 1) * width),
                            second - COMMITS_PER_COMPACTION,
                            second))
                .toList();
        assertThat(
                catalog.replaceFiles(
                    tableId, Operation.COMPACT, List.copyOf(uncompactedFiles), outputs))
            .isInstanceOf(CommitResult.Committed.class);
        uncompactedFiles.clear();
      }
    }

    private DataFile createFile(
        int level, long rowCount, BucketRange buckets, int firstSecond, int lastSecond) {
      return new DataFile(
          catalog.allocateFilePath(tableId),
          level,
          rowCount,
          ThreadLocalRandom.current().nextLong(1 << 27),
          50_000,
          buckets,
          new TimeRange(firstSecond * 1000L, lastSecond * 1000L + 999),
          rowCount,
          Map.of());
    }
  }
}
