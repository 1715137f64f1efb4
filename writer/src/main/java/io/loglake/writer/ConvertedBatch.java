package io.loglake.writer;

import io.loglake.core.table.Column;
import io.loglake.core.table.PrimaryKey;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.LongVector;
import io.loglake.ingest.json.RecordConverter;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The converted records of one reader over a short time, with one range per partition. */
record ConvertedBatch(RecordConverter.Batches batches, List<ReadSession.Range> ranges) {
  /** Returns the rows and ranges of the given sessions. */
  ConvertedBatch retainSessions(TableDefinition table, Set<ReadSession> sessions) {
    List<ReadSession.Range> retained =
        ranges.stream().filter(range -> sessions.contains(range.session())).toList();
    if (retained.size() == ranges.size()) {
      return this;
    }
    BitSet partitions = new BitSet();
    retained.forEach(range -> partitions.set(range.getPartition()));
    return new ConvertedBatch(
        new RecordConverter.Batches(
            retainPartitions(batches.rows(), table.schema(), partitions),
            retainPartitions(batches.rejectedRows(), TableSchema.REJECTED_RECORDS, partitions),
            batches.tombstones().rowCount() > 0
                    && PrimaryKey.findKey(table).orElse(null) instanceof PrimaryKey key
                ? retainPartitions(
                    batches.tombstones(), key.createTombstoneSchema(table.schema()), partitions)
                : batches.tombstones()),
        retained);
  }

  private static Batch retainPartitions(Batch batch, TableSchema schema, BitSet partitions) {
    LongVector partitionColumn =
        (LongVector) batch.getColumn(schema.getColumnIndex(Column.SOURCE_PARTITION.fieldId()));
    int[] rows =
        IntStream.range(0, batch.rowCount())
            .filter(row -> partitions.get((int) partitionColumn.values()[row]))
            .toArray();
    return batch.gather(rows, rows.length);
  }
}
