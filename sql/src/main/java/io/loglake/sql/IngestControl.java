package io.loglake.sql;

import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.TopicEnd;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The part of table definitions that concerns Kafka, and the state of ingest. */
public interface IngestControl {
  /** Returns nothing unless {@code table} has {@code kafka_start = 'latest'}. */
  Optional<TopicEnd> resolveLatestStart(TableDefinition table);

  /**
   * Creates or checks the topic of a table that {@code batch} is about to create. The table has no
   * id yet. {@code statementEnd} is an earlier result of {@link #resolveLatestStart}, if there is
   * one.
   */
  void prepareCreate(
      TableDefinition table,
      @Nullable TopicEnd statementEnd,
      DefinitionBatch batch,
      Consumer<String> noticeConsumer);

  /** Adds partitions to the topic of {@code table} until it has {@code kafka_partitions}. */
  void resizeTopic(TableDefinition table);

  /** Moves what is stored under the name of {@code table}, which {@code batch} renames. */
  void prepareRename(TableDefinition table, String newName, DefinitionBatch batch);

  /** Discards the import history of {@code table}, which {@code batch} truncates. */
  void prepareTruncate(TableDefinition table, DefinitionBatch batch);

  /**
   * Called before {@code batch} drops {@code table}, which it may have renamed to {@code dropped}.
   */
  void prepareDrop(TableSnapshot table, TableDefinition dropped, DefinitionBatch batch);

  /** Returns the rows of {@code system.ingest_partitions}. */
  List<PartitionState> listPartitions();

  /**
   * Restarts the stopped source partitions of a table, unless {@code precondition} or {@code
   * cancellationCheck} throws. Those in {@code statedOffsets} continue at that offset.
   */
  void resumePartitions(
      String tableName,
      Map<Integer, Long> statedOffsets,
      Consumer<DefinitionBatch> precondition,
      Runnable cancellationCheck);

  /** The progress of one source partition. Offsets are null while they are unknown. */
  record PartitionState(
      long tableId,
      String tableName,
      int partition,
      List<String> writerIds,
      @Nullable Long nextOffset,
      @Nullable Long endOffset,
      @Nullable Long lagRecords,
      String state,
      @Nullable String error) {}
}
