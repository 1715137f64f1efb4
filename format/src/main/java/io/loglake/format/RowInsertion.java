package io.loglake.format;

import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Stores any number of rows that come from no topic as level-0 files of one table, in bounded
 * memory. The caller commits the files; those that no commit references are collected as orphans.
 *
 * <p>Each row gets the source partition -1 and a source offset that is unique in the catalog and
 * ascends in the order of addition. Not thread-safe, and not usable after an exception.
 */
public final class RowInsertion {
  /** The decoded size at which buffered rows are sorted, encoded and uploaded. */
  public static final long FILE_INPUT_BYTES = 16 << 20;

  /** A source offset is a reserved id, followed by a row index of this many bits. */
  private static final int ROW_INDEX_BITS = 23;

  private static final long ROWS_PER_ID = 1L << ROW_INDEX_BITS;

  private final ObjectStore store;
  private final LongSupplier idReserver;
  private final Supplier<String> pathAllocator;
  private final FileBuffer rowBuffer;
  private final FileBuffer rejectedBuffer = new FileBuffer(TableSchema.REJECTED_RECORDS);
  private long nextOffset;

  /** Stored files that await their commit. */
  public record Files(List<DataFile> dataFiles, List<DataFile> rejectedFiles) {}

  /**
   * Nothing is reserved or allocated before the first row.
   *
   * @param idReserver returns ascending ids that the catalog never returns again
   * @param pathAllocator returns the path of a new file of the table
   */
  public RowInsertion(
      TableSchema schema,
      ObjectStore store,
      LongSupplier idReserver,
      Supplier<String> pathAllocator) {
    this.store = store;
    this.idReserver = idReserver;
    this.pathAllocator = pathAllocator;
    rowBuffer = new FileBuffer(schema);
  }

  /**
   * Adds a batch with every column of the schema. Its source partitions and offsets are ignored.
   */
  public void addRows(Batch rows) {
    rowBuffer.addBatch(rows);
  }

  /** As {@link #addRows}, for a batch of {@link TableSchema#REJECTED_RECORDS}. */
  public void addRejectedRows(Batch rejectedRows) {
    rejectedBuffer.addBatch(rejectedRows);
  }

  /** Returns the decoded size of the rows that are not yet in a file. */
  public long getBufferedBytes() {
    return rowBuffer.bufferedBytes + rejectedBuffer.bufferedBytes;
  }

  /** Stores the buffered rows, and returns the files of all rows that were added so far. */
  public Files finishFiles() {
    rowBuffer.storeFile();
    rejectedBuffer.storeFile();
    return new Files(List.copyOf(rowBuffer.files), List.copyOf(rejectedBuffer.files));
  }

  private long allocateOffset() {
    if (nextOffset % ROWS_PER_ID == 0) {
      nextOffset = Math.multiplyExact(idReserver.getAsLong(), ROWS_PER_ID);
    }
    return nextOffset++;
  }

  /** The stored files and the buffered rows of one schema. */
  private final class FileBuffer {
    private final TableSchema schema;
    private final List<Batch> batches = new ArrayList<>();
    private final List<DataFile> files = new ArrayList<>();
    private long bufferedBytes;

    FileBuffer(TableSchema schema) {
      this.schema = schema;
    }

    void addBatch(Batch batch) {
      if (batch.rowCount() == 0) {
        return;
      }
      batches.add(assignSourcePositions(batch));
      bufferedBytes += VectorSlice.estimateFlatBytes(List.of(batches.getLast()));
      if (bufferedBytes >= FILE_INPUT_BYTES) {
        storeFile();
      }
    }

    void storeFile() {
      if (batches.isEmpty()) {
        return;
      }
      String path = pathAllocator.get();
      EncodedFile encoded = DataFileWriter.writeFile(schema, 0, path, batches);
      Futures.await(store.writeObject(path, encoded.content()));
      files.add(encoded.file());
      batches.clear();
      bufferedBytes = 0;
    }

    private Batch assignSourcePositions(Batch batch) {
      int rowCount = batch.rowCount();
      long[] partitions = new long[rowCount];
      Arrays.fill(partitions, Column.INSERTED_PARTITION);
      long[] offsets = new long[rowCount];
      for (int row = 0; row < rowCount; row++) {
        offsets[row] = allocateOffset();
      }
      List<ColumnVector> columns = new ArrayList<>(batch.columns());
      columns.set(
          schema.getColumnIndex(Column.SOURCE_PARTITION.fieldId()),
          new LongVector(partitions, null, rowCount));
      columns.set(
          schema.getColumnIndex(Column.SOURCE_OFFSET.fieldId()),
          new LongVector(offsets, null, rowCount));
      return new Batch(columns, rowCount);
    }
  }
}
