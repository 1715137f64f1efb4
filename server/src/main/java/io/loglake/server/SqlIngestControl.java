package io.loglake.server;

import io.loglake.catalog.Catalog;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSnapshot;
import io.loglake.ingest.IngestAdmin;
import io.loglake.ingest.SourceTopics;
import io.loglake.ingest.TopicLifecycle;
import io.loglake.sql.IngestControl;
import java.util.List;
import java.util.function.Consumer;

/** Gives the SQL layer access to ingest, on which it does not depend. */
record SqlIngestControl(IngestAdmin admin, TopicLifecycle lifecycle) implements IngestControl {
  SqlIngestControl(Catalog catalog, SourceTopics topics) {
    this(new IngestAdmin(catalog, topics), new TopicLifecycle(catalog, topics));
  }

  @Override
  public List<PartitionState> listPartitions() {
    return admin.listPartitions().stream()
        .map(
            status ->
                new PartitionState(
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
  public void resumePartitions(String tableName) {
    admin.resumePartitions(tableName);
  }

  @Override
  }

  @Override
  public void resizeTopic(TableDefinition table) {
    lifecycle.resizeTopic(table);
  }

  @Override
  public void prepareDrop(TableSnapshot table) {
    lifecycle.prepareDrop(table);
  }
}
