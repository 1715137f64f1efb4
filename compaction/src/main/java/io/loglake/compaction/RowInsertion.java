package io.loglake.compaction;

import io.loglake.core.Futures;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.RowIds;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableWrite;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.format.DataFileWriter;
import io.loglake.format.EncodedFile;
import io.loglake.format.VectorSlice;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Stores the rows that a transaction inserted into one table as level-0 files. */
final class RowInsertion {
  /** The decoded size of the rows that are sorted and encoded at once. */
  private static final long FILE_INPUT_BYTES = 16 << 20;

  /** A source offset is a reserved id, followed by the row's index in this many bits. */
  private static final int ROW_INDEX_BITS =
      Integer.SIZE - Integer.numberOfLeadingZeros(TableWrite.MAX_INSERTED_ROW_COUNT);

  private RowInsertion() {}

  /** Returns files with the {@code rows} that are not in {@code deletedRowIds}. */
  static List<DataFile> storeRows(
      RowWriter.Services services,
      TableDefinition table,
      List<Batch> rows,
      RowIdSet deletedRowIds,
      Runnable cancellationCheck) {
    if (rows.isEmpty()) {
      return List.of();
    }
    TableSchema schema = table.schema();
    long nextOffset = Math.multiplyExact(services.catalog().reserveId(), 1L << ROW_INDEX_BITS);
    List<DataFile> files = new ArrayList<>();
    List<Batch> fileRows = new ArrayList<>();
    long inputBytes = 0;
    for (Batch batch : rows) {
      cancellationCheck.run();
      Batch ids = RowIds.computeIds(schema, schema.columns(), batch);
      int[] positions =
          IntStream.range(0, batch.rowCount())
              .filter(row -> !deletedRowIds.containsId(ids, row))
              .toArray();
      if (positions.length == 0) {
        continue;
      }
      List<ColumnVector> columns =
          new ArrayList<>(batch.gather(positions, positions.length).columns());
      columns.set(
          schema.getColumnIndex(Column.SOURCE_OFFSET.fieldId()),
          new LongVector(
              LongStream.range(nextOffset, nextOffset + positions.length).toArray(),
              null,
              positions.length));
      nextOffset += positions.length;
      fileRows.add(new Batch(columns, positions.length));
      inputBytes += VectorSlice.estimateFlatBytes(List.of(fileRows.getLast()));
      if (inputBytes >= FILE_INPUT_BYTES) {
        files.add(storeFile(services, table, fileRows));
        fileRows.clear();
        inputBytes = 0;
      }
    }
    if (!fileRows.isEmpty()) {
      files.add(storeFile(services, table, fileRows));
    }
    return files;
  }

  private static DataFile storeFile(
      RowWriter.Services services, TableDefinition table, List<Batch> rows) {
    String path = services.catalog().allocateFilePath(table.tableId());
    EncodedFile encoded = DataFileWriter.writeFile(table.schema(), 0, path, rows);
    Futures.await(services.store().writeObject(path, encoded.content()));
    return encoded.file();
  }
}
