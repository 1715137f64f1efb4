package io.loglake.cache;

import io.loglake.core.vector.ColumnVector;
import io.loglake.format.FetchedRows;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Decodes one column page by page. Each page overwrites the numbers or codes of the one before. */
final class PageIterator implements Iterator<ColumnVector> {
  private final Iterator<FetchedRows> pages;
  private final int columnIndex;
  private @Nullable ColumnVector values;

  PageIterator(Iterator<FetchedRows> pages, int columnIndex) {
    this.pages = pages;
    this.columnIndex = columnIndex;
  }

  @Override
  public boolean hasNext() {
    return pages.hasNext();
  }

  @Override
  public ColumnVector next() {
    values = pages.next().decodeColumn(columnIndex, values);
    return values;
  }
}
