package io.loglake.bench.ingest;

import io.loglake.bench.common.ProfileTables;
import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.Futures;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Buckets;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.KeyChange;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.TableChange;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.VectorBuilder;
import io.loglake.workload.EventSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/**
 * The table of the {@link ChangeBenchmark}: ten orders for each user, whose values follow from the
 * order's id and version.
 */
final class OrderTable {
  private static final int ORDERS_PER_USER = 10;
  private static final long ROWS_PER_FILE = 3_500_000;
  private static final long HEAP_BYTES_PER_THREAD = 1L << 30;
  private static final long TIME_RANGE_MILLIS = Duration.ofHours(12).toMillis();

  /** Above the offsets that statements assign. */
  private static final long FIRST_OFFSET = 1L << 60;

  private static final List<String> STATUSES =
      List.of("created", "created", "created", "paid", "paid", "shipped", "delivered", "returned");
  private static final List<ColumnDefinition> COLUMNS =
      List.of(
          new ColumnDefinition("user_id", DataType.BIGINT, false),
              new ColumnDefinition("order_id", DataType.BIGINT, false),
          new ColumnDefinition("event_time", DataType.TIMESTAMP, false),
              new ColumnDefinition("status", DataType.VARCHAR, false),
          new ColumnDefinition("campaign_id", DataType.INTEGER, false),
              new ColumnDefinition("region", DataType.VARCHAR, false),
          new ColumnDefinition("amount", DataType.BIGINT, false),
              new ColumnDefinition("note", DataType.VARCHAR, false));

  private final IngestCluster cluster;
  private final int keyCount;
  private final long startMillis =
      System.currentTimeMillis() - TIME_RANGE_MILLIS - Duration.ofHours(1).toMillis();

  OrderTable(IngestCluster cluster, int keyCount) {
    this.cluster = cluster;
    this.keyCount = keyCount;
  }

  static long getUserId(int orderId) {
    return orderId / ORDERS_PER_USER;
  }

  static long computeAmount(int orderId, int version) {
    return computeHash(orderId, version) % 100_000;
  }

  /** Returns Debezium's event that stores a positive {@code version}, or that deletes the order. */
  String formatChange(int orderId, int version) {
    StringBuilder json =
        new StringBuilder(
            version < 0
                ? "{\"op\":\"d\",\"before\":{"
                : "{\"op\":\"u\",\"before\":null,\"after\":{");
    List<Object> values = listValues(orderId, version);
    for (int index = 0; index < (version < 0 ? 2 : values.size()); index++) {
      String quote = values.get(index) instanceof String ? "\"" : "";
      json.append(index == 0 ? "\"" : ",\"")
          .append(COLUMNS.get(index).name())
          .append("\":")
          .append(quote)
          .append(values.get(index))
          .append(quote);
    }
    return json.append("}}").toString();
  }

  /** Creates a table with version 0 of all orders, in files as compaction leaves them. */
  long createTable(String name, Map<String, String> extraOptions) {
    Map<String, String> options = new HashMap<>(extraOptions);
    options.putAll(Map.of("time_column", "event_time", "bucket_by", "user_id"));
    TableDefinition table = cluster.getCatalog().createTable(name, COLUMNS, options);
    int fileCount = Integer.highestOneBit((int) (2 * Math.ceilDiv(keyCount, ROWS_PER_FILE) - 1));
    int width = Buckets.BUCKET_COUNT / fileCount;
    List<DataFile> files;
    int threadCount =
        Math.clamp(
            Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD,
            1,
            Runtime.getRuntime().availableProcessors());
    try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      files =
          IntStream.range(0, fileCount)
              .mapToObj(
                  index ->
                      threads.submit(
                          () ->
                              writeFile(
                                  table, new BucketRange(index * width, (index + 1) * width))))
              .toList()
              .stream()
              .map(Futures::await)
              .toList();
    }
    var change =
        new Catalog.FileChange(
            table,
            TableChange.Operation.INSERT,
            List.of(),
            files,
            List.of(),
            List.of(),
            null,
            PrimaryKey.findKey(table).map(_ -> new KeyChange(0, Map.of())).orElse(null));
    cluster.getCatalog().changeDefinitions(batch -> batch.changeFiles(change));
    return table.tableId();
  }

  private DataFile writeFile(TableDefinition table, BucketRange buckets) {
    List<VectorBuilder> builders =
        table.schema().columns().stream().map(column -> new VectorBuilder(column.type())).toList();
    int rowCount = 0;
    for (int first = 0; first < keyCount; first += ORDERS_PER_USER) {
      int end =
          buckets.contains(Buckets.computeBucket(getUserId(first)))
              ? Math.min(keyCount, first + ORDERS_PER_USER)
              : first;
      for (int orderId = first; orderId < end; orderId++, rowCount++) {
        List<Object> values = new ArrayList<>(listValues(orderId, 0));
        Collections.addAll(
            values, (long) Column.INSERTED_PARTITION, FIRST_OFFSET + orderId, startMillis);
        for (int column = 0; column < values.size(); column++) {
          builders.get(column).appendValue(values.get(column));
        }
      }
    }
    return ProfileTables.writeSortedFile(
        cluster.getConnection(),
        table,
        List.of(new Batch(builders.stream().map(VectorBuilder::build).toList(), rowCount)),
        SegmentEncoder.MIN_LEVEL);
  }

  private List<Object> listValues(int orderId, int version) {
    long userHash = computeHash(getUserId(orderId), -1);
    long hash = computeHash(orderId, version);
    return List.of(
        getUserId(orderId),
        (long) orderId,
        startMillis
            + userHash % TIME_RANGE_MILLIS
            + (hash >>> 20) % Duration.ofMinutes(15).toMillis(),
        STATUSES.get((int) (hash >>> 45) % STATUSES.size()),
        (userHash >>> 30) % 2000,
        EventSchema.REGIONS.get((int) (userHash >>> 45) % EventSchema.REGIONS.size()),
        computeAmount(orderId, version),
        Long.toHexString(hash));
  }

  private static long computeHash(long id, int version) {
    return new SplittableRandom(id << Integer.SIZE ^ version).nextLong() >>> 1;
  }
}
