package io.loglake.server.http;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import com.google.common.base.Suppliers;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.Json;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.config.Units;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.ingest.IngestAdmin;
import io.loglake.ingest.IngestAdmin.PartitionStatus;
import io.loglake.ingest.SourceTopics;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/tables} and {@code GET /v1/status}, which the console displays. */
public final class StatusEndpoint {
  private static final Duration KAFKA_TIMEOUT = Duration.ofSeconds(3);
  private static final List<Duration> FRESHNESS_BOUNDS =
      Stream.of("2s", "5s", "10s", "15s", "30s", "1m", "2m", "5m", "15m", "1h", "6h", "1d", "7d")
          .map(Units::parseDuration)
          .toList();

  private final Catalog catalog;
  private final SourceTopics topics;
  private final NodeContext context;

  /**
   * A table's ingest and layout. A null value is unknown. docs/operations.md defines the fields.
   */
  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  record TableStatus(
      String name,
      long rowCount,
      @Nullable Long fileCount,
      @Nullable Long freshnessMs,
      @Nullable Long lagRecords,
      @Nullable Double partitionSkew,
      @Nullable Double hottestBucketShare,
      @Nullable String problem) {}

  public StatusEndpoint(NodeContext context, Catalog catalog, SourceTopics topics) {
    this.context = context;
    this.catalog = catalog;
    this.topics = topics;
  }

  public void register(HttpListener listener, HttpAuthenticator authenticator) {
    // However many consoles are open, the cluster sees one poll.
    Supplier<Object> status =
        Suppliers.memoizeWithExpiration(this::describeCluster, Duration.ofSeconds(2));
    listener.addHandler(
        "/v1/status",
        authenticator.requireUser(
            exchange ->
        "/v1/tables",
        authenticator.requireUser(
  }

  private Object describeTables() {
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      return Map.of(
          "tables",
          snapshot.getTables().stream()
              .map(TableSnapshot::getDefinition)
              .sorted(Comparator.comparing(TableDefinition::name))
              .map(
                  table ->
                      Map.of(
                          "name",
                          table.name(),
                          "columns",
                          table.schema().columns().stream()
                              .filter(column -> !column.isHidden())
                              .map(
                                  column ->
                                      Map.of(
                                          "name", column.name(), "type", column.type().toString()))
                              .toList()))
              .toList());
    }
  }

  private Object describeCluster() {
    Map<String, List<PartitionStatus>> partitionsByTable =
        new IngestAdmin(catalog, topics)
            .listPartitions().stream().collect(Collectors.groupingBy(PartitionStatus::tableName));
    Map<String, Long> fileCountsByTable = new HashMap<>();
    catalog
        .listSnapshots()
        .forEach(summary -> fileCountsByTable.put(summary.tableName(), summary.fileCount()));
    Map<String, Object> status = new LinkedHashMap<>();
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      status.put(
          "tables",
          snapshot.getTables().stream()
              .map(
                  table ->
                      describeTable(
                          table,
                          partitionsByTable.getOrDefault(table.getDefinition().name(), List.of()),
                          fileCountsByTable.get(table.getDefinition().name())))
              .sorted(Comparator.comparing(TableStatus::name))
              .toList());
    }
    status.put(
        "nodes",
        catalog.getNodes().stream()
            .map(
                node ->
                    Map.of(
                        "id",
                        node.nodeId(),
                        "roles",
                        node.roles().stream()
                            .sorted()
                            .map(role -> role.name().toLowerCase(Locale.ROOT))
                            .toList(),
                        "state",
                        node.state().name().toLowerCase(Locale.ROOT),
                        "zone",
                        node.zone(),
                        "address",
                        node.rpcAddress(),
                        "cores",
                        node.coreCount()))
            .toList());
    return status;
  }

  private TableStatus describeTable(
      TableSnapshot table, List<PartitionStatus> partitions, @Nullable Long fileCount) {
    boolean areOffsetsKnown =
        !partitions.isEmpty()
            && partitions.stream().allMatch(partition -> partition.endOffset() != null);
    var endOffsets =
        partitions.stream()
            .mapToLong(partition -> Objects.requireNonNullElse(partition.endOffset(), 0L))
            .summaryStatistics();
    return new TableStatus(
        table.getDefinition().name(),
        table.getRowCount(),
        fileCount == null
            ? (Long) (long) table.findFiles(BucketRange.ALL, TimeRange.ALL).size()
            : fileCount,
        areOffsetsKnown ? findFreshnessMillis(table.getDefinition(), partitions) : null,
        areOffsetsKnown ? partitions.stream().mapToLong(StatusEndpoint::getLag).sum() : null,
        areOffsetsKnown && endOffsets.getSum() > 0
            ? endOffsets.getMax() / endOffsets.getAverage()
            : null,
        findHottestBucketShare(table),
        partitions.stream()
            .filter(partition -> partition.error() != null)
            .findFirst()
            .map(
                partition ->
                    "partition %d is %s: %s"
                        .formatted(partition.partition(), partition.state(), partition.error()))
            .orElse(null));
  }

  private static long getLag(PartitionStatus partition) {
    return Math.max(
        0, Objects.requireNonNullElse(partition.endOffset(), 0L) - getNextOffset(partition));
  }

  private static long getNextOffset(PartitionStatus partition) {
    return Objects.requireNonNullElse(partition.nextOffset(), 0L);
  }

  /** Returns an upper bound of the age of the oldest record that is not yet saved. */
  private @Nullable Long findFreshnessMillis(
      TableDefinition table, List<PartitionStatus> partitions) {
    List<PartitionStatus> lagging =
        partitions.stream().filter(partition -> getLag(partition) > 0).toList();
    if (lagging.isEmpty()) {
      return 0L;
    }
    long nowMillis = context.clock().millis();
    return topics
        .findTopic(SourceTopics.getTopicName(table), KAFKA_TIMEOUT)
        .flatMap(
            topic ->
                FRESHNESS_BOUNDS.stream()
                    .map(Duration::toMillis)
                    .filter(
                        boundMillis -> {
                          Map<Integer, Long> firstOffsets =
                              topics.listUncommittedOffsets(
                                  topic,
                                  OffsetSpec.forTimestamp(nowMillis - boundMillis),
                                  KAFKA_TIMEOUT);
                          return lagging.stream()
                              .allMatch(
                                  partition -> {
                                    long firstOffset =
                                        firstOffsets.getOrDefault(partition.partition(), -1L);
                                    return firstOffset >= 0
                                        && firstOffset <= getNextOffset(partition);
                                  });
                        })
                    .findFirst())
        .orElse(null);
  }

  /**
   * Returns the largest bucket's share of the rows in the files of the last hour, if a bucket
   * stands out.
   */
  private @Nullable Double findHottestBucketShare(TableSnapshot table) {
    List<DataFile> files =
        table.findFiles(
            BucketRange.ALL,
            new TimeRange(
                context.clock().millis() - Duration.ofHours(1).toMillis(), Long.MAX_VALUE));
    Map<Integer, Long> rowCountsByBucket = new HashMap<>();
    files.forEach(
        file ->
            file.hotBucketRowCounts()
                .forEach(
                    (bucket, rowCount) -> rowCountsByBucket.merge(bucket, rowCount, Long::sum)));
    return rowCountsByBucket.isEmpty()
        ? null
        : (double) Collections.max(rowCountsByBucket.values())
            / files.stream().mapToLong(DataFile::rowCount).sum();
  }
}
