package io.loglake.workload.profile;

import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.VectorBuilder;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Collects rows into column batches, and fills in the hidden columns. */
final class BatchCollector {
  private static final int BATCH_ROW_COUNT = 16_384;

  private final List<Column> columns;
  private final int sourcePartition;
  private final List<Batch> batches = new ArrayList<>();
  private List<VectorBuilder> builders = List.of();
  private long nextOffset;

  BatchCollector(TableSchema schema, int sourcePartition, long firstOffset) {
    columns = schema.columns();
    this.sourcePartition = sourcePartition;
    nextOffset = firstOffset;
  }

  void appendRow(RowCursor row) {
    if (builders.isEmpty()) {
      builders = columns.stream().map(column -> new VectorBuilder(column.type())).toList();
    }
    int visibleCount = columns.size() - Column.HIDDEN_COLUMNS.size();
    for (int index = 0; index < visibleCount; index++) {
      VectorBuilder builder = builders.get(index);
      switch (row.getValue(columns.get(index).name())) {
        case null -> builder.appendNull();
        case Instant time -> builder.appendLong(time.toEpochMilli());
        case BigDecimal decimal -> builder.appendLong(decimal.unscaledValue().longValueExact());
        case Object value -> builder.appendValue(value);
      }
    }
    builders.get(visibleCount).appendLong(sourcePartition);
    builders.get(visibleCount + 1).appendLong(nextOffset++);
    builders.get(visibleCount + 2).appendLong(row.getArrivalMillis());
    if (builders.getFirst().size() == BATCH_ROW_COUNT) {
      flushBatch();
    }
  }

  List<Batch> finishBatches() {
    if (!builders.isEmpty()) {
      flushBatch();
    }
    return batches;
  }

  private void flushBatch() {
    int rowCount = builders.getFirst().size();
    batches.add(new Batch(builders.stream().map(VectorBuilder::build).toList(), rowCount));
    builders = List.of();
  }
}
