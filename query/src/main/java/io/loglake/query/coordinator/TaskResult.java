package io.loglake.query.coordinator;

import io.loglake.core.vector.Batch;
import io.loglake.query.worker.Protocol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The output of one task: rows on the coordinator, or the location of rows that a worker holds. */
record TaskResult(List<Batch> rows, Protocol.@Nullable OutputLocation location) {
  long getSizeBytes() {
    return location == null ? Protocol.computeSizeBytes(rows) : location.sizeBytes();
  }
}
