package io.loglake.ingest.resume;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.HashCode;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.Vectors;
import io.loglake.ingest.SavedRowScan;
import io.loglake.ingest.fetch.BatchDecoder;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A record of the current log, and its comparison with the saved rows that have its offset. */
final class SampledRecord {
  private static final int PAYLOAD_COLUMN_INDEX = 1;

  final int partition;
  final long offset;
  final long timestampMillis;
  final int leaderEpoch;

  /** Whether the broker set the timestamp. Together with the offset, it identifies the record. */
  final boolean hasAppendTime;

  private final HashCode payloadHash;
  private final SetMultimap<Integer, HashCode> valueHashesByFieldId = HashMultimap.create();
  private boolean hasEqualRow;
  private int differentRowCount;

  private enum Comparison {
    EQUAL,
    DIFFERENT,
    UNKNOWN
  }

  SampledRecord(
      int partition,
      long offset,
      long timestampMillis,
      int leaderEpoch,
      boolean hasAppendTime,
      byte @Nullable [] payload) {
    this.partition = partition;
    this.offset = offset;
    this.timestampMillis = timestampMillis;
    this.leaderEpoch = leaderEpoch;
    this.hasAppendTime = hasAppendTime;
    payloadHash = SavedRowScan.hashValue(payload);
  }

  /** Adds a row that a writer may have derived from this record. */
  void addConversion(TableSchema schema, Batch rows, int row) {
    for (int index = 0; index < schema.columns().size(); index++) {
      Column column = schema.columns().get(index);
      if (Vectors.getValue(rows.getColumn(index), column.type(), row) instanceof Object value) {
        valueHashesByFieldId.put(column.fieldId(), SavedRowScan.hashValue(value));
      }
    }
  }

  /** {@code schema} is the table's, or {@link TableSchema#REJECTED_RECORDS}. */
  synchronized void addSavedRow(TableSchema schema, Batch rows, int row) {
    Comparison comparison = compareRow(schema, rows, row);
    hasEqualRow |= comparison == Comparison.EQUAL;
    differentRowCount += comparison == Comparison.DIFFERENT ? 1 : 0;
  }

  synchronized boolean hasEqualRow() {
    return hasEqualRow;
  }

  synchronized int getDifferentRowCount() {
    return differentRowCount;
  }

  private Comparison compareRow(TableSchema schema, Batch rows, int row) {
    boolean isRejected = schema.equals(TableSchema.REJECTED_RECORDS);
    if (BatchDecoder.isValidTimestamp(timestampMillis)) {
      long arrivalMillis = SavedRowScan.getNumber(schema, rows, Column.ARRIVAL_TIME, row);
      if (isRejected && !hasAppendTime && arrivalMillis < timestampMillis) {
        // The row has the writer's time: the record is newer, or its producer's clock was ahead.
        return hasEqualPayload(schema, rows, row) ? Comparison.UNKNOWN : Comparison.DIFFERENT;
      }
      // Writers raise a producer's timestamp to their own time if retention depends on it.
      boolean mayBeRaised = !hasAppendTime && schema.timeFieldId() == Column.ARRIVAL_TIME.fieldId();
      if (mayBeRaised ? arrivalMillis < timestampMillis : arrivalMillis != timestampMillis) {
        return Comparison.DIFFERENT;
      }
      if (hasAppendTime) {
        return Comparison.EQUAL;
      }
    }
    if (!isRejected) {
      return compareValues(schema, rows, row);
    }
    return hasEqualPayload(schema, rows, row) ? Comparison.EQUAL : Comparison.DIFFERENT;
  }

  private boolean hasEqualPayload(TableSchema schema, Batch rows, int row) {
    Object payload =
        Vectors.getValue(
            rows.getColumn(PAYLOAD_COLUMN_INDEX),
            schema.columns().get(PAYLOAD_COLUMN_INDEX).type(),
            row);
    return payloadHash.equals(SavedRowScan.hashValue(payload));
  }

  /**
   * The definition may have changed since the row was saved. An added column is NULL in the row,
   * and can reject the record or take another column's field. A dropped column gets no value from
   * the record, and a renamed one can get that of another field.
   */
  private Comparison compareValues(TableSchema schema, Batch rows, int row) {
    boolean hasEqualValue = false;
    boolean hasUnknownValue = false;
    for (int index = 0; index < schema.columns().size(); index++) {
      Column column = schema.columns().get(index);
      if (column.fieldId() >= Column.FIRST_USER_FIELD_ID
          && Vectors.getValue(rows.getColumn(index), column.type(), row) instanceof Object value) {
        Set<HashCode> hashes = valueHashesByFieldId.get(column.fieldId());
        if (hashes.contains(SavedRowScan.hashValue(value))) {
          hasEqualValue = true;
        } else if (hashes.isEmpty() || !column.formerNames().isEmpty()) {
          hasUnknownValue = true;
        } else {
          return Comparison.DIFFERENT;
        }
      }
    }
    return hasEqualValue && !hasUnknownValue ? Comparison.EQUAL : Comparison.UNKNOWN;
  }
}
