package io.loglake.server;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.DefinitionBatch;
import io.loglake.catalog.TopicEnd;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.IngestAdmin;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.TableProperties;
import io.loglake.ingest.TopicLifecycle;
import io.loglake.ingest.resume.IngestResumer;
import io.loglake.sql.IngestControl;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives the SQL layer access to ingest, on which it does not depend. */
record SqlIngestControl(IngestAdmin admin, IngestResumer resumer, TopicLifecycle lifecycle)
    implements IngestControl {
  SqlIngestControl(Catalog catalog, SourceTopics topics, ObjectStore store) {
    this(
        new IngestAdmin(catalog, topics),
        new IngestResumer(catalog, topics, store),
        new TopicLifecycle(catalog, topics));
  }

  @Override
  public List<PartitionState> listPartitions() {
    return admin.listPartitions().stream()
        .map(
            status ->
                new PartitionState(
                    status.tableId(),
                    status.tableName(),
                    status.partition(),
                    status.writerIds(),
                    status.nextOffset(),
                    status.endOffset(),
                    status.lagRecords(),
                    status.state(),
                    status.error()))
        .toList();
  }

  @Override
  public void resumePartitions(
      String tableName,
      Map<Integer, Long> statedOffsets,
      Consumer<DefinitionBatch> precondition,
      Runnable cancellationCheck) {
    resumer.resumePartitions(tableName, statedOffsets, precondition, cancellationCheck);
  }

  @Override
  public Optional<TopicEnd> resolveLatestStart(TableDefinition table) {
    return lifecycle.resolveLatestStart(table);
  }

  @Override
  public void prepareCreate(
      TableDefinition table,
      @Nullable TopicEnd statementEnd,
      DefinitionBatch batch,
      Consumer<String> noticeConsumer) {
    lifecycle.prepareCreate(table, statementEnd, batch, noticeConsumer);
  }

  @Override
  public void resizeTopic(TableDefinition table) {
    lifecycle.resizeTopic(table);
  }

  @Override
  public void prepareRename(TableDefinition table, String newName, DefinitionBatch batch) {
    lifecycle.prepareRename(table, newName, batch);
  }

  @Override
  public void prepareTruncate(TableDefinition table, DefinitionBatch batch) {
    TableProperties.recordTruncation(batch, table.tableId());
  }

  @Override
  public void prepareDrop(TableSnapshot table, TableDefinition dropped, DefinitionBatch batch) {
    lifecycle.prepareDrop(table, dropped, batch);
  }
}
