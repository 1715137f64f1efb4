import java.time.Duration;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.TableEnvironment;

/**
 * Loads JSON Lines into a Paimon table with Flink and compacts it, for `loglake bench ingest`.
 * Arguments: input directory, warehouse directory, parallelism, round count. Each round prints a
 * line: "result", ingest CPU seconds, ingest wall seconds, compaction CPU seconds, rows, bytes.
 */
public final class PaimonIngest {
  private static final String COLUMNS =
      "event_id BIGINT, event_time %s, event_type STRING, user_id BIGINT, session_id BIGINT,"
          + " campaign_id INT, channel STRING, page STRING, url STRING, item_id BIGINT, shop_id INT,"
          + " category_id INT, platform STRING, app_version STRING, region STRING, duration_ms INT,"
          + " amount DECIMAL(12, 2), properties MAP<STRING, STRING>";

  public static void main(String[] arguments) throws Exception {
    for (int round = 0; round < Integer.parseInt(arguments[3]); round++) {
      TableEnvironment streaming = createEnvironment("streaming", arguments);
      streaming.executeSql(
          "CREATE TEMPORARY TABLE source (%s) WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = '%s')"
              .formatted(COLUMNS.formatted("BIGINT"), arguments[0]));
      // Partitioning by event_type is far slower, so the table only has buckets.
      streaming.executeSql(
          "CREATE TABLE events (%s) WITH ('bucket' = '16', 'bucket-key' = 'user_id', 'write-only' = 'true')"
              .formatted(COLUMNS.formatted("TIMESTAMP_LTZ(3)")));
      double startCpuSeconds = getCpuSeconds();
      long startNanos = System.nanoTime();
      String values = COLUMNS.replaceAll(" (BIGINT|STRING|INT|DECIMAL\\(.*?\\)|MAP<.*>)(,|$)", "$2");
      streaming
          .executeSql(
              "INSERT INTO events SELECT %s FROM source"
                  .formatted(values.replace("event_time %s", "TO_TIMESTAMP_LTZ(event_time, 3)")))
          .await();
      double wallSeconds = (System.nanoTime() - startNanos) / 1e9;
      double ingestEndCpuSeconds = getCpuSeconds();
      TableEnvironment batch = createEnvironment("batch", arguments);
      batch.executeSql("CALL sys.compact(`table` => 'default.events')").await();
      double compactionCpuSeconds = getCpuSeconds() - ingestEndCpuSeconds;
      var totals =
          batch
              .executeSql("SELECT sum(record_count), sum(file_size_in_bytes) FROM `events$files`")
              .collect()
              .next();
      System.out.printf(
          "result %s %s %s %s %s%n",
          ingestEndCpuSeconds - startCpuSeconds,
          wallSeconds,
          compactionCpuSeconds,
          totals.getField(0),
          totals.getField(1));
      batch.executeSql("DROP TABLE events");
    }
    System.exit(0);
  }

  private static TableEnvironment createEnvironment(String mode, String[] arguments) {
    Configuration configuration = new Configuration();
    configuration.setString("execution.runtime-mode", mode);
    configuration.setString("parallelism.default", arguments[2]);
    configuration.setString("pipeline.object-reuse", "true");
    configuration.setString("table.dml-sync", "true");
    configuration.setString("rest.bind-address", "127.0.0.1");
    configuration.setString("jobmanager.bind-host", "127.0.0.1");
    configuration.setString("taskmanager.bind-host", "127.0.0.1");
    if (mode.equals("streaming")) {
      configuration.setString("execution.checkpointing.interval", "10s");
    }
    TableEnvironment environment = TableEnvironment.create(configuration);
    environment.executeSql(
        "CREATE CATALOG paimon WITH ('type' = 'paimon', 'warehouse' = '%s')".formatted(arguments[1]));
    environment.useCatalog("paimon");
    return environment;
  }

  private static double getCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }
}
