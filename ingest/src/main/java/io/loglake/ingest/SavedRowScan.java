package io.loglake.ingest;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TableSchema;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.LongVector;
import io.loglake.format.DataFileReader;
import io.loglake.format.FetchedRows;
import io.loglake.format.RowRange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Finds saved rows by their source offsets. No index covers those, so it reads the two source
 * columns of every file.
 */
public final class SavedRowScan {
  private static final List<Column> KEY_COLUMNS =
      List.of(Column.SOURCE_PARTITION, Column.SOURCE_OFFSET);
  private static final int MAX_CONCURRENT_FILES = 4;
  private static final int PAGES_PER_REQUEST = 64;

  private final ObjectStore store;
  private final Predicate<SourceKey> filter;
  private final RowConsumer consumer;
  private final Runnable cancellationCheck;

  /** The source partition and offset of a row. */
  public record SourceKey(int partition, long offset) {}

  /** Is called by several threads. */
  @FunctionalInterface
  public interface RowConsumer {
    void acceptRow(SourceKey key, TableSchema schema, Batch rows, int row);
  }

  public SavedRowScan(
      ObjectStore store,
      Predicate<SourceKey> filter,
      RowConsumer consumer,
      Runnable cancellationCheck) {
    this.store = store;
    this.filter = filter;
    this.consumer = consumer;
    this.cancellationCheck = cancellationCheck;
  }

  public static long getNumber(TableSchema schema, Batch rows, Column column, int row) {
    return ((LongVector) rows.getColumn(schema.getColumnIndex(column.fieldId()))).values()[row];
  }

  /** Returns the same hash for a converted value and for its saved copy. */
  public static HashCode hashValue(@Nullable Object value) {
    return switch (value) {
      case null -> HashCode.fromInt(0);
      case byte[] bytes -> Hashing.murmur3_128().hashBytes(bytes);
      case Map<?, ?> entries -> hashValue(new TreeMap<>(entries).toString());
      default -> Hashing.murmur3_128().hashUnencodedChars(value.toString());
    };
  }

  public void scanFiles(TableSchema schema, List<DataFile> files) {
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
      SourceKey key = new SourceKey((int) partitions[row], offsets[row]);
      if (filter.test(key)) {
        if (rows == null) {
          rows = fetchRows(reader, schema.columns(), List.of(page)).decodeBatch();
        }
        consumer.acceptRow(key, schema, rows, row);
      }
    }
  }

  private static FetchedRows fetchRows(
      DataFileReader reader, List<Column> columns, List<RowRange> pages) {
    return Futures.await(reader.fetchRows(columns, pages, ReadPriority.SCAN));
  }
}
