package io.loglake.bench.peers;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Loads JSON Lines files into ClickHouse, and into Paimon with Flink. Both skip Kafka and
 * replication.
 */
public final class IngestPeers {
  private static final String PAIMON_POM = "paimon-pom.xml";
  private static final String PAIMON_PROGRAM = "PaimonIngest.java";

  private final Path toolDirectory;
  private final Path inputDirectory;
  private final int coreCount;
  private final long memoryBytes;

  /** One load of all records. {@code totalCpuSeconds} includes compaction. */
  public record Round(
      double ingestCpuSeconds,
      double ingestWallSeconds,
      double totalCpuSeconds,
      long rowCount,
      long storedBytes) {}

  public IngestPeers(Path toolDirectory, Path inputDirectory, int coreCount, long memoryBytes) {
    this.toolDirectory = toolDirectory.toAbsolutePath();
    this.inputDirectory = inputDirectory.toAbsolutePath();
    this.coreCount = coreCount;
    this.memoryBytes = memoryBytes;
  }

  /** Each round inserts with merges stopped, then merges all parts once. */
  public List<Round> runClickHouse(int roundCount) throws IOException, InterruptedException {
    PeerRunner.installPeers(toolDirectory, List.of(PeerSystem.CLICKHOUSE));
    List<Round> rounds = new ArrayList<>();
    try (PeerRunner runner =
        new PeerRunner(
            PeerSystem.CLICKHOUSE,
            toolDirectory,
            Objects.requireNonNull(inputDirectory.getParent()),
            coreCount,
            memoryBytes)) {
      runner.executeStatements(PeerSystem.CLICKHOUSE.getSessionStatements(coreCount, memoryBytes));
      for (int round = 0; round < roundCount; round++) {
        runner.executeStatements(
            List.of(
                """
            CREATE TABLE events (event_id Int64, event_time Int64, event_type LowCardinality(String), user_id Int64, session_id Int64, campaign_id Int32,
              channel LowCardinality(String), page LowCardinality(String), url String CODEC(ZSTD(1)), item_id Int64, shop_id Int32, category_id Int32, platform LowCardinality(String),
              app_version LowCardinality(String), region LowCardinality(String), duration_ms Int32, amount Decimal(12, 2), properties Map(LowCardinality(String), LowCardinality(String)))
            ENGINE = MergeTree ORDER BY (user_id, event_time) SETTINGS old_parts_lifetime = 0""",
                "SYSTEM STOP MERGES events"));
        long startNanos = System.nanoTime();
        double ingestCpuSeconds =
            runner.executeStatements(
                List.of(
                    "INSERT INTO events SELECT * FROM file('%s/*.jsonl', JSONEachRow) SETTINGS use_structure_from_insertion_table_in_table_functions = 1, max_parsing_threads = %d"
                        .formatted(inputDirectory, coreCount)));
        double wallSeconds = (System.nanoTime() - startNanos) / 1e9;
        double mergeCpuSeconds =
            runner.executeStatements(
                List.of(
                    "SYSTEM START MERGES events",
                    "OPTIMIZE TABLE events FINAL SETTINGS optimize_skip_merged_partitions = 1"));
        List<String> totals =
            runner
                .queryRows(
                    "SELECT sum(rows), sum(bytes_on_disk) FROM system.parts WHERE active AND table = 'events'")
                .getFirst();
        rounds.add(
            new Round(
                ingestCpuSeconds,
                wallSeconds,
                ingestCpuSeconds + mergeCpuSeconds,
                Long.parseLong(totals.get(0)),
                Long.parseLong(totals.get(1))));
        runner.executeStatements(List.of("DROP TABLE events SYNC"));
      }
    }
    return rounds;
  }

  /** {@code javaCommand} starts a JDK 17, which this version of Flink needs. */
  public List<Round> runPaimon(int roundCount, String javaCommand)
      throws IOException, InterruptedException {
    Path directory = Files.createDirectories(toolDirectory.resolve("paimon"));
    for (String name : List.of(PAIMON_POM, PAIMON_PROGRAM)) {
      try (InputStream resource =
          Objects.requireNonNull(IngestPeers.class.getResourceAsStream(name))) {
        Files.copy(resource, directory.resolve(name), StandardCopyOption.REPLACE_EXISTING);
      }
    }
    runProgram(
        directory,
        "mvn",
        "-B",
        "-q",
        "-f",
        PAIMON_POM,
        "dependency:copy-dependencies",
        "-DoutputDirectory=lib",
        "-DincludeScope=runtime");
    List<String> lines =
        runProgram(
            directory,
            javaCommand,
            "-XX:+UseParallelGC",
            "-XX:ActiveProcessorCount=" + coreCount,
            "-Xmx" + memoryBytes,
            "--add-opens=java.base/java.util=ALL-UNNAMED",
            "--add-opens=java.base/java.lang=ALL-UNNAMED",
            "-cp",
            "lib/*",
            PAIMON_PROGRAM,
            inputDirectory.toString(),
            inputDirectory.resolveSibling("paimon").toString(),
            Integer.toString(coreCount),
            Integer.toString(roundCount));
    return lines.stream()
        .filter(line -> line.startsWith("result "))
        .map(
            line ->
                Arrays.stream(line.split(" ", -1))
                    .skip(1)
                    .mapToDouble(Double::parseDouble)
                    .toArray())
        .map(
            values ->
                new Round(
                    values[0],
                    values[1],
                    values[0] + values[2],
                    (long) values[3],
                    (long) values[4]))
        .toList();
  }

  private static List<String> runProgram(Path directory, String... command)
      throws IOException, InterruptedException {
    Path logFile = directory.resolve("output.log");
    if (new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start()
            .waitFor()
        != 0) {
      throw new LogLakeException(
          ErrorCode.INTERNAL_ERROR, "%s failed; see %s".formatted(command[0], logFile));
    }
    return Files.readAllLines(logFile);
  }
}
