package io.loglake.sql;

import io.loglake.core.ErrorCode;
import io.loglake.core.table.TableWrite;
import io.loglake.core.vector.Batch;
import io.loglake.sql.parser.SqlException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The amounts that the limits of a transaction's row changes apply to.
 *
 * @param insertedBytes counts dictionary-encoded text at its decoded size
 * @param heapBytes the heap of the inserted rows and the deleted row ids
 */
record WriteSize(long insertedRowCount, long insertedBytes, long deletedRowCount, long heapBytes) {
  static final WriteSize ZERO = new WriteSize(0, 0, 0, 0);
  private static final int MAX_DELETED_ROW_COUNT = 10_000_000;
  private static final long MAX_INSERTED_BYTES = 256 << 20;

  /** The heap of a vector besides its values, which dominates in batches of one row. */
  private static final int VECTOR_OVERHEAD_BYTES = 96;

  private static final int WRITE_OVERHEAD_BYTES = 256;

  /** The hash index over the row ids, and the positions of the rows in their files. */
  private static final int COMMIT_BYTES_PER_DELETED_ROW = 20;

  /** Inserted rows are copied, sorted and encoded one file at a time. */
  private static final int ENCODING_FACTOR = 4;

  private static final long MAX_ENCODING_BYTES = 64 << 20;

  /** Returns the size with more rows, or throws past a limit. */
  WriteSize addRows(List<Batch> insertedRows, List<Batch> deletedRowIds) {
    WriteSize sum =
        new WriteSize(
            insertedRowCount + countRows(insertedRows),
            insertedBytes + Math.max(measureBytes(insertedRows), measureTextBytes(insertedRows)),
            deletedRowCount + countRows(deletedRowIds),
            heapBytes
                + WRITE_OVERHEAD_BYTES
                + measureBytes(insertedRows)
                + measureBytes(deletedRowIds));
    if (sum.insertedRowCount > TableWrite.MAX_INSERTED_ROW_COUNT
        || sum.insertedBytes > MAX_INSERTED_BYTES) {
      throw new SqlException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can insert at most %d rows and %d MiB"
              .formatted(TableWrite.MAX_INSERTED_ROW_COUNT, MAX_INSERTED_BYTES >> 20),
          0,
          "Insert the rows in several transactions, or send them through the table's topic.");
    }
    if (sum.deletedRowCount > MAX_DELETED_ROW_COUNT) {
      throw new SqlException(
          ErrorCode.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can delete at most %d rows".formatted(MAX_DELETED_ROW_COUNT),
          0,
          "Delete one time range at a time, or use TRUNCATE.");
    }
    return sum;
  }

  /** Returns the heap that the commit needs in addition to {@code heapBytes}. */
  long estimateCommitBytes() {
    return COMMIT_BYTES_PER_DELETED_ROW * deletedRowCount
        + Math.min(MAX_ENCODING_BYTES, ENCODING_FACTOR * insertedBytes);
  }

  static long countRows(List<Batch> batches) {
    return batches.stream().mapToLong(Batch::rowCount).sum();
  }

  private static long measureBytes(List<Batch> batches) {
    return batches.stream()
        .mapToLong(
            batch -> batch.getSizeBytes() + (long) VECTOR_OVERHEAD_BYTES * batch.columns().size())
        .sum();
  }

  private static long measureTextBytes(List<Batch> batches) {
    return batches.stream()
        .mapToLong(
            batch ->
                IntStream.range(0, batch.rowCount())
                    .mapToLong(row -> InsertedRows.measureTextBytes(batch, row))
                    .sum())
        .sum();
  }
}
