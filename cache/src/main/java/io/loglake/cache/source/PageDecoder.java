package io.loglake.cache.source;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import io.loglake.cache.derived.DerivedColumn;
import io.loglake.cache.derived.DerivedColumns;
import io.loglake.core.table.Column;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.ColumnVector;
import io.loglake.core.vector.LongVector;
import io.loglake.format.DensePage;
import io.loglake.format.FetchedRows;
import io.loglake.format.MapPage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decodes stored and derived columns from fetched pages. Not thread-safe. */
public final class PageDecoder {
  private final DerivedColumns derivedColumns;
  private final List<Column> storedColumns;
  private final Map<Column, Function<Batch, ColumnVector>> functions = new HashMap<>();

  /** Map keys that are read side by side share one decoding of their page. */
  private @Nullable OpenMap lastMap;

  private record OpenMap(FetchedRows rows, Column column, MapPage page) {}

  public PageDecoder(DerivedColumns derivedColumns, List<Column> columns) {
    this.derivedColumns = derivedColumns;
    storedColumns = derivedColumns.listStoredColumns(columns);
  }

  /** Returns the columns that the pages must be fetched with. */
  public List<Column> getStoredColumns() {
    return storedColumns;
  }

  /** Returns a decoder of other {@code columns} of the same table. */
  public PageDecoder createDecoder(List<Column> columns) {
    return new PageDecoder(derivedColumns, columns);
  }

  /** Returns a vector per page. */
  public Iterable<ColumnVector> decodePages(List<FetchedRows> pages, Column column) {
    return Iterables.transform(pages, page -> decodePage(page, column, new HashMap<>()));
  }

  /** Returns the values of each page, which are valid until this decoder reads another. */
  public Iterable<DensePage> decodeDensePages(List<FetchedRows> pages, Column column) {
    return () -> {
      AtomicReference<@Nullable DensePage> last = new AtomicReference<>();
      Map<Column, ColumnVector> unusedInputs = new HashMap<>();
      return Iterators.transform(
          pages.iterator(),
          page -> last.updateAndGet(unused -> decodeDensePage(page, column, unused, unusedInputs)));
    };
  }

  /**
   * Returns the values of one page, and may overwrite {@code unused} and {@code unusedInputs}. The
   * values of a map key are valid until this decoder reads another.
   */
  public DensePage decodeDensePage(
      FetchedRows page,
      Column column,
      @Nullable DensePage unused,
      Map<Column, ColumnVector> unusedInputs) {
    if (!DerivedColumns.isDerived(column)) {
      return page.decodeDensePage(storedColumns.indexOf(column), unused);
    }
    return tryReadMapKey(page, derivedColumns.getState(column)) instanceof DensePage values
        ? values
        : DensePage.of(decodePage(page, column, unusedInputs));
  }

  /** Overwrites and replaces the vectors of {@code unusedByColumn}, and so an earlier result. */
  public ColumnVector decodePage(
      FetchedRows page, Column column, Map<Column, ColumnVector> unusedByColumn) {
    if (!DerivedColumns.isDerived(column)) {
      return unusedByColumn.compute(
          column, (_, unused) -> page.decodeColumn(storedColumns.indexOf(column), unused));
    }
    DerivedColumn derived = derivedColumns.getState(column);
    // A function may compute with the numbers of NULL rows, which are arbitrary in a reused array.
    unusedByColumn.values().removeIf(LongVector.class::isInstance);
    List<ColumnVector> inputs =
        derived.getInputs().stream().map(input -> decodePage(page, input, unusedByColumn)).toList();
    return functions
        .computeIfAbsent(column, _ -> derived.createFunction())
        .apply(new Batch(inputs, page.getRowCount()));
  }

  private @Nullable DensePage tryReadMapKey(FetchedRows rows, DerivedColumn derived) {
    String key = derived.findMapKey();
    if (key == null) {
      return null;
    }
    Column column = derived.getInputs().getFirst();
    if (lastMap == null || !lastMap.rows.equals(rows) || !lastMap.column.equals(column)) {
      MapPage page =
          rows.tryOpenMapPage(storedColumns.indexOf(column), lastMap == null ? null : lastMap.page);
      lastMap = page == null ? null : new OpenMap(rows, column, page);
    }
    return lastMap == null ? null : lastMap.page.tryReadValues(key);
  }
}
