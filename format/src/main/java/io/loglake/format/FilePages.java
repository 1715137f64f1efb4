package io.loglake.format;

import io.loglake.core.storage.ObjectStore.ReadPriority;
import io.loglake.core.table.Column;
import io.loglake.core.table.TableSchema;
import java.util.List;

/** The pages of one data file, whether it is being written or stored. Not thread-safe. */
public interface FilePages {
  TableSchema schema();

  /** Returns the rows of each page. */
  List<RowRange> pages();

  /** Returns one page, with only {@code column}. Ascending calls are the quickest. */
  FetchedRows fetchPage(Column column, int page);

  default int getRowCount() {
    return pages().getLast().end();
  }

  /** Returns the pages of a stored file. Reading them blocks the calling thread. */
  static FilePages open(DataFileReader reader, TableSchema schema, ReadPriority priority) {
    return new WindowedPages(reader, schema, priority);
  }
}
