package io.loglake.cache.stored;

import io.loglake.core.table.Column;
import io.loglake.core.vector.ColumnVector;
import io.loglake.format.DensePage;
import io.loglake.format.FetchedRows;
import io.loglake.format.FilePages;
import io.loglake.format.MapPage;
import io.loglake.format.RowRange;
import io.loglake.format.VectorSlice;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Reads ranges of rows from the pages of one field, and decodes consecutive pages once each. */
final class PageReader<T> {
  private final List<RowRange> pages;
  private final IntFunction<T> decoder;
  private int pageIndex;
  private @Nullable T page;

  /** Receives the rows {@code from..to} of a page, which start at {@code position} of a range. */
  interface PartConsumer<T> {
    void acceptPart(T page, int from, int to, int position);
  }

  /** Thrown for a map that has a key twice, whose value only the engine defines. */
  static final class DuplicateKeyException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    DuplicateKeyException(StoredField field) {
      super("A map has a key twice: fieldId=" + field.fieldId());
    }
  }

  private PageReader(List<RowRange> pages, IntFunction<T> decoder) {
    this.pages = pages;
    this.decoder = decoder;
  }

  /** {@code converter} must not keep the arrays of its argument. */
  static <T> PageReader<T> create(
      FilePages file, StoredField field, Function<DensePage, T> converter) {
    Column column = file.schema().getColumn(field.fieldId());
    AtomicReference<@Nullable DensePage> unusedPage = new AtomicReference<>();
    AtomicReference<@Nullable MapPage> unusedMap = new AtomicReference<>();
    return new PageReader<>(
        file.pages(),
        index -> {
          FetchedRows rows = file.fetchPage(column, index);
          if (field.mapKey() == null) {
            return converter.apply(
                unusedPage.updateAndGet(unused -> rows.decodeDensePage(0, unused)));
          }
          MapPage map = unusedMap.updateAndGet(unused -> rows.tryOpenMapPage(0, unused));
          if (map != null && map.tryReadValues(field.mapKey()) instanceof DensePage values) {
            return converter.apply(values);
          }
          throw new DuplicateKeyException(field);
        });
  }

  /** Returns a reader of vectors with a value or NULL for each row. A double is its bits. */
  static PageReader<ColumnVector> createVectorReader(FilePages file, StoredField field) {
    return create(
        file, field, page -> page.values().gather(page.listValueIndexes(), page.rowCount()));
  }

  /** Returns the values of {@code rows} in one part for each page. */
  static List<DensePage> readParts(PageReader<ColumnVector> reader, RowRange rows) {
    List<DensePage> parts = new ArrayList<>();
    reader.readRows(
        rows,
        (page, from, to, _) ->
            parts.add(
                DensePage.of(
                    to - from == page.size()
                        ? page
                        : VectorSlice.concatenate(List.of(new VectorSlice(page, from, to))))));
    return parts;
  }

  void readRows(RowRange rows, PartConsumer<T> consumer) {
    for (int row = rows.start(), end; row < rows.end(); row = end) {
      T values = findPage(row);
      RowRange pageRows = pages.get(pageIndex);
      end = Math.min(rows.end(), pageRows.end());
      consumer.acceptPart(
          values, row - pageRows.start(), end - pageRows.start(), row - rows.start());
    }
  }

  private T findPage(int row) {
    int index = row < pages.get(pageIndex).start() ? 0 : pageIndex;
    while (row >= pages.get(index).end()) {
      index++;
    }
    if (page == null || index != pageIndex) {
      page = decoder.apply(index);
      pageIndex = index;
    }
    return page;
  }
}
