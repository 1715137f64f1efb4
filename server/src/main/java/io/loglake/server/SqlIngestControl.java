package io.loglake.server;

import io.loglake.ingest.IngestAdmin;
import io.loglake.sql.IngestControl;
import java.util.List;

/** Gives the SQL layer access to ingest, on which it does not depend. */
record SqlIngestControl(IngestAdmin admin) implements IngestControl {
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
}
