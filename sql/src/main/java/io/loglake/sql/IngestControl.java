package io.loglake.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The view of ingest that SQL exposes to operators. */
public interface IngestControl {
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
