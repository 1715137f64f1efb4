package io.loglake.format;

import io.loglake.core.Futures;
import io.loglake.core.storage.ObjectStore;
import io.loglake.core.table.BucketRange;
import io.loglake.core.table.Column;
import io.loglake.core.table.DataFile;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the files of a {@link RowInsertion} before their commit. It holds one file at a time. */
public final class InsertedFileStream implements BatchStream {
  private final ObjectStore store;
  private final Iterator<DataFile> files;
  private final List<Column> columns;
  private Iterator<FetchedRows> pages = Collections.emptyIterator();

  public InsertedFileStream(ObjectStore store, List<DataFile> files, List<Column> columns) {
    this.store = store;
    this.files = files.iterator();
    this.columns = columns;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (!pages.hasNext() && files.hasNext()) {
      DataFile file = files.next();
      if (columns.isEmpty()) {
        return new Batch(List.of(), Math.toIntExact(file.rowCount()));
      }
      DataFileReader reader =
          Futures.await(DataFileReader.open(store, file, ObjectStore.ReadPriority.SCAN));
      pages =
          Futures.await(
                  reader.fetchBuckets(
                      columns, BucketRange.ALL, TimeRange.ALL, ObjectStore.ReadPriority.SCAN))
              .splitByPage()
              .iterator();
    }
    return pages.hasNext() ? pages.next().decodeBatch() : null;
  }
}
