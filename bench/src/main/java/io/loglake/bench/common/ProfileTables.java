package io.loglake.bench.common;

import io.loglake.cache.stored.SegmentEncoder;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.catalog.Checkpoint;
import io.loglake.catalog.CommitResult;
import io.loglake.core.ErrorCode;
import io.loglake.core.Futures;
import io.loglake.core.LogLakeException;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.SourcePosition;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.type.DataType;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import io.loglake.format.RowSorter;
import io.loglake.ingest.CheckpointWriter;
import io.loglake.ingest.SourceTopics;
import io.loglake.server.ClusterConnection;
import io.loglake.workload.profile.ColumnRoles;
import io.loglake.workload.profile.TableProfile;
import io.loglake.workload.sql.Select;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Creates and fills the workload's tables directly in the catalog, which needs no query node. */
public final class ProfileTables {
  /** Rows that bypass Kafka belong to this or a later source partition, which no topic has. */
  public static final int FIRST_BACKFILL_PARTITION = 100_000;

  private static final long BACKFILL_END_OFFSET = 1L << 40;

  private ProfileTables() {}

  public static TableDefinition createTable(
      TableProfile profile, Catalog catalog, String name, Map<String, String> kafkaOptions) {
    List<ColumnDefinition> columns =
        profile.getSchema().columns().stream()
            .filter(column -> !column.isHidden())
            .map(column -> new ColumnDefinition(column.name(), column.type(), column.nullable()))
            .toList();
    ColumnRoles roles = profile.getRoles();
    Map<String, String> options = new HashMap<>(kafkaOptions);
    options.putAll(
        Map.of(
            "time_column",
            roles.time().name(),
            "partition_by",
            roles.type().name(),
            "bucket_by",
            roles.user().name()));
    return catalog.createTable(name, columns, options);
  }

  /** Creates and fills the dimension table of {@code eventTable}, unless it has rows. */
  public static void prepareMarkets(ClusterConnection cluster, String eventTable) {
    Select.SmallTable markets = TableProfile.MARKETS;
    String name = markets.getSqlName(eventTable);
    TableDefinition table =
        findDefinition(cluster, name)
            .orElseGet(
                () ->
                    cluster
                        .getCatalog()
                        .createTable(
                            name,
                            markets.columns().stream()
                                .map(
                                    column -> new ColumnDefinition(column, DataType.VARCHAR, false))
                                .toList(),
                            Map.of()));
    if (listFiles(cluster, name).isEmpty()) {
      List<List<@Nullable Object>> rows = new ArrayList<>();
      for (List<Object> values : markets.rows()) {
        List<@Nullable Object> row = new ArrayList<>(values);
        Collections.addAll(
            row, (long) FIRST_BACKFILL_PARTITION, (long) rows.size(), System.currentTimeMillis());
        rows.add(row);
      }
      Batch batch =
          Vectors.createBatch(table.schema().columns().stream().map(Column::type).toList(), rows);
      commitFirstFiles(cluster, table, List.of(writeSortedFile(cluster, table, List.of(batch), 0)));
    }
  }

  public static Optional<TableDefinition> findDefinition(ClusterConnection cluster, String name) {
    try (CatalogSnapshot snapshot = cluster.getCatalog().openLatestSnapshot()) {
      return snapshot.findTable(name).map(TableSnapshot::getDefinition);
    }
  }

  public static List<DataFile> listFiles(ClusterConnection cluster, String name) {
    try (CatalogSnapshot snapshot = cluster.getCatalog().openLatestSnapshot()) {
      return snapshot.findTable(name).orElseThrow().findFiles(BucketRange.ALL, TimeRange.ALL);
    }
  }

  /** Sorts {@code batches} and uploads them as one file of compaction level {@code level}. */
  public static DataFile writeSortedFile(
      ClusterConnection cluster, TableDefinition table, List<Batch> batches, int level) {
    DataFileWriter writer = new DataFileWriter(table.schema(), level);
    writer.appendRows(batches, RowSorter.sortRows(table.schema(), batches));
    EncodedFile encoded =
        writer.finishFile(
            cluster.getCatalog().allocateFilePath(table.tableId()),
            SegmentEncoder.selectEncoder(level));
    Futures.await(cluster.getObjectStore().writeObject(encoded.file().path(), encoded.content()));
    return encoded.file();
  }

  public static SourceTopics.Topic waitForTopic(SourceTopics topics, String name) {
    return CheckpointWriter.retryWhileUnavailable(
        "topic lookup",
        () ->
            topics
                .findTopic(name)
                .orElseThrow(
                    () ->
                        new LogLakeException(
                            ErrorCode.UNAVAILABLE, "The topic does not exist yet: " + name)));
  }

  /** Adds {@code files} to an empty table in one commit. */
  public static void commitFirstFiles(
      ClusterConnection cluster, TableDefinition table, List<DataFile> files) {
    String topicId;
    try (SourceTopics topics = new SourceTopics(cluster.getSettings(), cluster.getCatalog())) {
      topics.createTopicIfMissing(table);
      topicId = waitForTopic(topics, table.name()).topicId();
    }
    var range =
        new Checkpoint.SourceRange(
            FIRST_BACKFILL_PARTITION, 0, new SourcePosition(topicId, BACKFILL_END_OFFSET, -1));
    if (cluster
            .getCatalog()
            .commitCheckpoint(new Checkpoint(table.tableId(), List.of(range), files, List.of()))
        instanceof CommitResult.Conflict conflict) {
      throw new LogLakeException(
          ErrorCode.UNAVAILABLE,
          "Cannot fill table %s: %s".formatted(table.name(), conflict.reason()));
    }
  }
}
