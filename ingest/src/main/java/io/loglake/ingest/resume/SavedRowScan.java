package io.loglake.ingest.resume;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.table.TableSnapshot;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.LongVector;
import io.loglake.format.DataFileReader;
import io.loglake.format.FetchedRows;
import io.loglake.format.RowRange;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;

/**
 * Passes sampled records the rows and rejected records that have their offsets. No index covers
 * source offsets, so it reads those two columns of every file.
 */
final class SavedRowScan {
  private static final List<Column> KEY_COLUMNS =
      List.of(Column.SOURCE_PARTITION, Column.SOURCE_OFFSET);
  private static final int MAX_CONCURRENT_FILES = 4;
  private static final int PAGES_PER_REQUEST = 64;

  private final ObjectStore store;
  private final Map<SourceKey, SampledRecord> recordsByKey;
  private final Runnable cancellationCheck;

  private record SourceKey(long partition, long offset) {}

  SavedRowScan(ObjectStore store, List<SampledRecord> records, Runnable cancellationCheck) {
    this.store = store;
    this.cancellationCheck = cancellationCheck;
    recordsByKey =
        Maps.uniqueIndex(records, record -> new SourceKey(record.partition, record.offset));
  }

  void scanTable(TableSnapshot table) {
    if (!recordsByKey.isEmpty()) {
      scanFiles(table.getDefinition().schema(), table.findFiles(BucketRange.ALL, TimeRange.ALL));
      scanFiles(TableSchema.REJECTED_RECORDS, table.getRejectedFiles());
    }
  }

  private void scanFiles(TableSchema schema, List<DataFile> files) {
    files.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_FILES,
                file -> {
                  scanFile(schema, file);
                  return file;
                }))
        .forEach(_ -> cancellationCheck.run());
  }

  private void scanFile(TableSchema schema, DataFile file) {
    DataFileReader reader = Futures.await(DataFileReader.open(store, file, ReadPriority.SCAN));
    List<RowRange> allPages = Futures.await(reader.findPages(BucketRange.ALL, ReadPriority.SCAN));
    for (List<RowRange> pages : Lists.partition(allPages, PAGES_PER_REQUEST)) {
      List<FetchedRows> keyPages = fetchRows(reader, KEY_COLUMNS, pages).splitByPage();
      for (int index = 0; index < pages.size(); index++) {
        scanPage(schema, reader, pages.get(index), keyPages.get(index).decodeBatch());
      }
    }
  }

  private void scanPage(TableSchema schema, DataFileReader reader, RowRange page, Batch keys) {
    long[] partitions = ((LongVector) keys.getColumn(0)).values();
    long[] offsets = ((LongVector) keys.getColumn(1)).values();
    Batch rows = null;
    for (int row = 0; row < keys.rowCount(); row++) {
      if (recordsByKey.get(new SourceKey(partitions[row], offsets[row]))
          instanceof SampledRecord record) {
        if (rows == null) {
          rows = fetchRows(reader, schema.columns(), List.of(page)).decodeBatch();
        }
        record.addSavedRow(schema, rows, row);
      }
    }
  }

  private static FetchedRows fetchRows(
      DataFileReader reader, List<Column> columns, List<RowRange> pages) {
    return Futures.await(reader.fetchRows(columns, pages, ReadPriority.SCAN));
  }
}
