package io.loglake.bench.fresh;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.loglake.bench.TextTable;
import io.loglake.bench.query.Dataset;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.Settings;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.Shard;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import io.loglake.workload.EventBatchBuilder;
import io.loglake.workload.EventGenerator;
import io.loglake.workload.EventSchema;
import io.loglake.workload.Session;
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

  @Override
  public Integer call() throws IOException {
    PrintWriter output = Objects.requireNonNull(specification).commandLine().getOut();
    List<Column> columns =
        EventSchema.TABLE_SCHEMA.columns().stream()
            .filter(column -> !column.isHidden() && !UNSCANNED_COLUMNS.contains(column.name()))
            .toList();
    EncodedFile fresh =
        generateFile(0, 10_000, session -> Math.floorMod(session.getUserId(), WRITER_COUNT) == 7);
    EncodedFile compacted =
        generateFile(
            1,
            25_000,
            session ->
                Buckets.computeBucket(session.getUserId())
                        * COMPACTION_OUTPUT_COUNT
                        / Buckets.BUCKET_COUNT
                    == 1);
    var table =
        new TextTable(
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
      try (var cluster = new ReaderCluster(directory, nodeCount, columns)) {
        table.addRow(measureDelivery(cluster, fresh, false));
        table.addRow(measureDelivery(cluster, fresh, true));
        table.addRow(measureDelivery(cluster, compacted, false));
      }
      output.print(table);
      if (cacheDuration.isPositive()) {
        output.printf(
            Locale.ROOT,
            "One node's cache: %.1f ms of CPU a file%n",
            CacheLoad.measureMillisPerFile(
                directory.resolve("cache"), fresh, nodeCount, columns, cacheDuration));
      }
      output.flush();
      return 0;
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Returns the table row of the round with the median delay. */
  private static Object[] measureDelivery(
      ReaderCluster cluster, EncodedFile file, boolean isPushed) {
    ReaderCluster.Cost cost =
        Stream.generate(() -> cluster.deliverFile(file, isPushed))
            .limit(ROUND_COUNT)
            .toList()
            .stream()
            .sorted(Comparator.comparingLong(ReaderCluster.Cost::delayNanos))
            .toList()
            .get(ROUND_COUNT / 2);
    return new Object[] {
      "level " + file.file().level(),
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

  /** Encodes the reference traffic of the sessions that pass {@code filter}, without bots. */
  private static EncodedFile generateFile(
      int level, long durationMillis, Predicate<Session> filter) {
    long startMillis = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
    var batch = new EventBatchBuilder(4_000_000);
    new EventGenerator(
            1, Dataset.FULL_SCALE_RECORDS_PER_SECOND, EventGenerator.DEFAULT_USER_COUNT, false, 0)
        .generateEvents(
            startMillis,
            startMillis + durationMillis,
            filter,
            event -> batch.appendEvent(event, 0, batch.getRowCount()));
    return DataFileWriter.writeFile(
        EventSchema.TABLE_SCHEMA, level, "unnamed", List.of(batch.build()));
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

  /** Returns the four adjacent shards of one node. */
  static List<Shard> listShards(int nodeIndex, int nodeCount) {
    int shardCount = 4 * nodeCount;
    return IntStream.range(4 * nodeIndex, 4 * nodeIndex + 4)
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
        new io.micrometer.core.instrument.composite.CompositeMeterRegistry());
  }
}
