package io.loglake.bench.fresh;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.loglake.bench.common.MarkdownTable;
import io.loglake.bench.query.Dataset;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.Settings;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.core.vector.Batch;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import io.loglake.workload.EventBatchBuilder;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventSchema;
import io.loglake.workload.Session;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code loglake bench fresh-files}: what many query nodes read from each new file. */
@Command(
    name = "fresh-files",
    description =
        "Measure how many lightweight query nodes in this process get their rows of a new file: from three blob replicas, or pushed by the writer.")
public final class FreshFilesCommand implements Callable<Integer> {
  private static final int ROUND_COUNT = 8;
  private static final int WRITER_COUNT = 50;
  private static final int COMPACTION_OUTPUT_COUNT = 16;
  private static final Set<String> UNSCANNED_COLUMNS =
      Set.of("event_id", "url", "item_id", "shop_id", "duration_ms", "properties");

  @Spec private @Nullable CommandSpec specification;

  @Option(names = "--count", description = "Number of query nodes. Default: ${DEFAULT-VALUE}.")
  private int nodeCount = 850;

  @Option(
      names = "--cache-duration",
      description = "How long one node's cache then loads five files a second. Default: 60s.")
  private Duration cacheDuration = Duration.ofSeconds(60);

  @Option(names = "--standbys", description = "Give each node four scattered standby shards too.")
  private boolean hasStandbys;

  @Option(
      names = "--files-per-commit",
      description = "Files that share a snapshot in the cache's test. Default: ${DEFAULT-VALUE}.")
  private int filesPerCommit = 5;

  @Override
  public Integer call() throws IOException {
    PrintWriter output = Objects.requireNonNull(specification).commandLine().getOut();
    List<Column> columns =
        EventSchema.TABLE_SCHEMA.columns().stream()
            .filter(column -> !column.isHidden() && !UNSCANNED_COLUMNS.contains(column.name()))
            .toList();
    List<Batch> freshRows =
        generateRows(10_000, session -> Math.floorMod(session.getUserId(), WRITER_COUNT) == 7);
    EncodedFile fullPages =
        DataFileWriter.writeFile(EventSchema.TABLE_SCHEMA, 0, "unnamed", freshRows);
    EncodedFile fresh =
        DataFileWriter.writeLevel0File(
            EventSchema.TABLE_SCHEMA, nodeCount, 1, "unnamed", freshRows);
    EncodedFile compacted =
        DataFileWriter.writeFile(
            EventSchema.TABLE_SCHEMA,
            1,
            "unnamed",
            generateRows(
                25_000,
                session ->
                    Buckets.computeBucket(session.getUserId())
                            * COMPACTION_OUTPUT_COUNT
                            / Buckets.BUCKET_COUNT
                        == 1));
    var table =
        new MarkdownTable(
            "File",
            "Rows",
            "MB",
            "Delivery",
            "Readers",
            "Calls",
            "MB sent",
            "Sender CPU (ms)",
            "CPU a reader (ms)",
            "Last reader after the commit (ms)");
    Path directory = Files.createTempDirectory("loglake-fresh-files-");
    try {
      try (var cluster =
          new ReaderCluster(
              directory,
              IntStream.range(0, nodeCount).mapToObj(this::listShards).toList(),
              columns)) {
        table.addRow(measureDelivery(cluster, "level 0, full pages", fullPages, false));
        table.addRow(measureDelivery(cluster, "level 0, full pages", fullPages, true));
        table.addRow(measureDelivery(cluster, "level 0", fresh, true));
        table.addRow(measureDelivery(cluster, "level 1", compacted, false));
      }
      output.print(table);
      if (cacheDuration.isPositive()) {
        output.printf(
            Locale.ROOT,
            "One node's cache: %.1f ms of CPU a file%n",
            CacheLoad.measureMillisPerFile(
                directory.resolve("cache"),
                fresh,
                listShards(nodeCount / 2),
                columns,
                cacheDuration,
                filesPerCommit));
      }
      output.flush();
      return 0;
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Returns the table row of the round with the median delay. */
  private static Object[] measureDelivery(
      ReaderCluster cluster, String name, EncodedFile file, boolean isPushed) {
    ReaderCluster.Cost cost =
        Stream.generate(() -> cluster.deliverFile(file, isPushed))
            .limit(ROUND_COUNT)
            .toList()
            .stream()
            .sorted(Comparator.comparingLong(ReaderCluster.Cost::delayNanos))
            .toList()
            .get(ROUND_COUNT / 2);
    return new Object[] {
      name,
      file.file().rowCount(),
      formatMillions(file.file().sizeBytes()),
      isPushed ? "push" : "pull",
      cost.readerCount(),
      cost.callCount(),
      formatMillions(cost.sentBytes()),
      formatMillions(cost.senderNanos()),
      formatMillions(cost.readerNanos() / cost.readerCount()),
      formatMillions(cost.delayNanos())
    };
  }

  private static String formatMillions(long value) {
    return String.format(Locale.ROOT, "%.1f", value / 1e6);
  }

  /** Returns the reference traffic of the sessions that pass {@code filter}, without bots. */
  private static List<Batch> generateRows(long durationMillis, Predicate<Session> filter) {
    long startMillis = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
    var batch = new EventBatchBuilder(4_000_000);
    new EventGenerator(
            1, Dataset.FULL_SCALE_RECORDS_PER_SECOND, EventGenerator.DEFAULT_USER_COUNT, false, 0)
        .generateEvents(
            startMillis,
            startMillis + durationMillis,
            filter,
            event -> batch.appendEvent(event, 0, batch.getRowCount()));
    return List.of(batch.build());
  }

  /** Returns the catalog entry of a copy of {@code file} at {@code path}. */
  static DataFile renameFile(DataFile file, String path) {
    return new DataFile(
        path,
        file.level(),
        file.rowCount(),
        file.sizeBytes(),
        file.footerBytes(),
        file.buckets(),
        file.times(),
        file.rowChecksum(),
        file.hotBucketRowCounts(),
        file.widestColumnBytes());
  }

  /** Returns the four adjacent shards of one node, and one standby shard of four other nodes. */
  private List<Shard> listShards(int nodeIndex) {
    int shardCount = 4 * nodeCount;
    IntStream standbys =
        IntStream.range(0, hasStandbys ? 4 : 0)
            .map(index -> 4 * ((nodeIndex + (index + 1) * nodeCount / 5) % nodeCount) + index);
    return IntStream.concat(IntStream.range(4 * nodeIndex, 4 * nodeIndex + 4), standbys)
        .sorted()
        .mapToObj(
            index ->
                Shard.of(
                    new BucketRange(
                        index * Buckets.BUCKET_COUNT / shardCount,
                        (index + 1) * Buckets.BUCKET_COUNT / shardCount)))
        .toList();
  }

  static NodeContext createContext(String nodeId, Path directory) {
    return new NodeContext(
        nodeId,
        directory,
        Settings.DEFAULTS,
        1,
        1L << 30,
        1L << 30,
        Clock.systemUTC(),
        new CompositeMeterRegistry());
  }
}
