package io.loglake.importer;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.ingest.SavedRowScan;
import io.loglake.ingest.json.RecordConverter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;

/**
 * Compares the records that an earlier version's import sent to Kafka with the table's rows.
 * Offsets do not show that they were saved, because Kafka reuses those of the records that it
 * loses.
 */
final class SentRecordCheck {
  private final TableSnapshot table;
  private final TableSchema schema;
  private final LongSummaryStatistics timeStatistics = new LongSummaryStatistics();
  private final long[] sortedHashes;

  /** The records without a row, at the index that a binary search returns for their hash. */
  private final int[] missingCounts;

  /** The partitions whose row at the last sent offset equals one of the records. */
  private final Set<Integer> completePartitions = new HashSet<>();

  /** {@code recordIndexes} selects the records of {@code file} that must have become rows. */
  SentRecordCheck(TableSnapshot table, CheckedFile file, BitSet recordIndexes) {
    this.table = table;
    schema = table.getDefinition().schema();
    // The sent records were canonical and had no values of directories.
    RecordConverter converter =
        file.getInput()
            .findLayout(table.getDefinition(), Map.of())
            .createConverter(table.getDefinition());
    LongStream.Builder hashes = LongStream.builder();
    AtomicInteger nextIndex = new AtomicInteger();
    file.getInput()
        .readRecords(
            table.getDefinition(),
            (_, canonicalRecord, _) -> {
              if (recordIndexes.get(nextIndex.getAndIncrement())) {
                converter.addRecord(canonicalRecord, 0, canonicalRecord.length, 0, 0, 0);
              }
              if (converter.isFull()) {
                addRecords(converter.takeBatches().rows(), hashes);
              }
            },
            _ -> {},
            _ -> {});
    addRecords(converter.takeBatches().rows(), hashes);
    sortedHashes = hashes.build().sorted().toArray();
    missingCounts = new int[sortedHashes.length];
    for (long hash : sortedHashes) {
      missingCounts[Arrays.binarySearch(sortedHashes, hash)]++;
    }
  }

  /** Matches the records with the rows below the {@code endOffsets} of their partitions. */
  void scanRows(ObjectStore store, Map<Integer, Long> endOffsets) {
    TimeRange timeRange =
        schema.timeFieldId() == Column.ARRIVAL_TIME.fieldId()
            ? TimeRange.ALL
            : new TimeRange(timeStatistics.getMin(), timeStatistics.getMax());
    new SavedRowScan(
            store,
            key -> key.offset() < endOffsets.getOrDefault(key.partition(), 0L),
            (key, _, rows, row) ->
                addSavedRow(
                    hashRow(rows, row),
                    key.partition(),
                    key.offset() + 1 == endOffsets.getOrDefault(key.partition(), 0L)),
            () -> {})
        .scanFiles(schema, table.findFiles(BucketRange.ALL, timeRange));
  }

  synchronized int countMissingRecords() {
    return Arrays.stream(missingCounts).sum();
  }

  synchronized int countCompletePartitions() {
    return completePartitions.size();
  }

  private void addRecords(Batch rows, LongStream.Builder hashes) {
    int timeIndex = schema.getColumnIndex(schema.timeFieldId());
    for (int row = 0; row < rows.rowCount(); row++) {
      hashes.add(hashRow(rows, row));
      timeStatistics.accept(
          rows.getColumn(timeIndex).isNull(row)
              ? Long.MIN_VALUE
              : SavedRowScan.getNumber(schema, rows, schema.columns().get(timeIndex), row));
    }
  }

  private synchronized void addSavedRow(long hash, int partition, boolean hasLastOffset) {
    int index = Arrays.binarySearch(sortedHashes, hash);
    if (index >= 0) {
      missingCounts[index] = Math.max(0, missingCounts[index] - 1);
      if (hasLastOffset) {
        completePartitions.add(partition);
      }
    }
  }

  private long hashRow(Batch rows, int row) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    for (int index = 0; index < schema.columns().size(); index++) {
      Column column = schema.columns().get(index);
      if (column.fieldId() >= Column.FIRST_USER_FIELD_ID) {
        Object value = Vectors.getValue(rows.getColumn(index), column.type(), row);
        hasher.putBytes(SavedRowScan.hashValue(value).asBytes());
      }
    }
    return hasher.hash().asLong();
  }
}
