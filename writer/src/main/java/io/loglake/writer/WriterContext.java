package io.loglake.writer;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.cluster.NodeContext;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.CheckpointWriter;
import io.loglake.ingest.SourceTopics;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutorService;

/**
 * What the tables of one writer share.
 *
 * @param encodingExecutor runs the sort and the encoding of checkpoints
 * @param checkpointBytes the in-memory size of rows that triggers a checkpoint
 */
record WriterContext(
    NodeContext node,
    Catalog catalog,
    SourceTopics topics,
    CheckpointWriter checkpointWriter,
    ExecutorService encodingExecutor,
    MemoryBudget memory,
    ReadBufferPool readBuffers,
    long checkpointBytes,
    Duration checkpointInterval) {
  Counter getCounter(String name, TableDefinition table) {
    return node.meterRegistry().counter("loglake.ingest." + name, Tags.of("table", table.name()));
  }

  /** Returns the table in the local replica of the catalog. Only its metadata may be read. */
  Optional<TableSnapshot> findLocalTable(long tableId) {
    try (CatalogSnapshot snapshot = catalog.openLocalSnapshot()) {
      return snapshot.findTable(tableId);
    }
  }

  /** Returns the table as of the latest commit. Only its metadata may be read. */
  Optional<TableSnapshot> findLatestTable(long tableId) {
    try (CatalogSnapshot snapshot =
        CheckpointWriter.retryWhileUnavailable("catalog read", catalog::openLatestSnapshot)) {
      return snapshot.findTable(tableId);
    }
  }
}
