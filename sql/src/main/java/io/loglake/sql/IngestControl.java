package io.loglake.sql;

import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The part of table definitions that concerns Kafka, and the state of ingest. */
public interface IngestControl {
  /**
   */

  /** Adds partitions to the topic of {@code table} until it has {@code kafka_partitions}. */
  void resizeTopic(TableDefinition table);

  /** Called before {@code table} is dropped. */
  void prepareDrop(TableSnapshot table);

  /** Returns the rows of {@code system.ingest_partitions}. */
  List<PartitionState> listPartitions();

  /** Restarts the stopped source partitions of a table. */
  void resumePartitions(String tableName);

  /** The progress of one source partition. Offsets are null while they are unknown. */
  record PartitionState(
      String tableName,
      int partition,
      List<String> writerIds,
      @Nullable Long nextOffset,
      @Nullable Long endOffset,
      @Nullable Long lagRecords,
      String state,
      @Nullable String error) {}
}
