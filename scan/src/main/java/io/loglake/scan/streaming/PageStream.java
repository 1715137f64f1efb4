package io.loglake.scan.streaming;

import io.loglake.core.table.Column;
import io.loglake.core.type.DataType;
import io.loglake.core.type.TypeKind;
import io.loglake.core.vector.Batch;
import io.loglake.core.vector.BatchStream;
import io.loglake.core.vector.LongVector;
import io.loglake.engine.expression.Evaluator;
import io.loglake.engine.expression.ExpressionCompiler;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.Expression.Call;
import io.loglake.engine.plan.Expression.ColumnReference;
import io.loglake.format.FetchedRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a slice that satisfy the conjuncts of a scan, one page at a time. Columns that no
 * conjunct reads are decoded only in pages that have such a row.
 */
final class PageStream implements BatchStream {
  private final ShardSlice slice;
  private final PageFetcher fetcher;
  private final DecodedPage page;
  private final @Nullable Evaluator predicate;
  private final PageScan scan;
  private final int requiredColumn;
  private int[] positions = new int[0];
  private int[] matches = new int[0];

  PageStream(PageScan scan, ShardSlice slice) {
    this.slice = slice;
    page = new DecodedPage(scan.columns.stream().map(Column::type).toList());
    predicate =
        scan.conjuncts.isEmpty()
            ? null
            : ExpressionCompiler.compile(
                scan.conjuncts.size() == 1
                    ? scan.conjuncts.getFirst()
                    : new Call("and", scan.conjuncts, DataType.BOOLEAN));
    this.scan = scan;
    requiredColumn = findRequiredColumn(scan.conjuncts);
    fetcher = new PageFetcher(scan, slice);
  }

  @Override
  public @Nullable Batch readBatch() {
    while (fetcher.readPage() instanceof FetchedRows rows) {
      page.setRows(rows);
      int rowCount = selectRows(rows.getRowCount());
      if (rowCount > 0) {
        return page.gatherRows(scan.outputColumns, positions, rowCount);
      }
    }
    return null;
  }

  /** Returns the number of selected rows. Unless that is all, {@link #positions} has them. */
  private int selectRows(int pageRowCount) {
    if (positions.length < pageRowCount) {
      positions = new int[pageRowCount];
      matches = new int[pageRowCount];
    }
    int rowCount =
        fetcher.needsTimeFilter()
            ? selectTimes((LongVector) page.getColumn(PageScan.TIME_INDEX))
            : pageRowCount;
    if (predicate == null || rowCount == 0) {
      return rowCount;
    }
    if (requiredColumn >= 0 && rowCount == pageRowCount) {
      return page.getDenseColumn(requiredColumn).selectPresentRows(positions);
    }
    Batch candidates = page.gatherRows(scan.predicateColumns, positions, rowCount);
    if (rowCount == pageRowCount) {
      return predicate.selectRows(candidates, positions);
    }
    int matchCount = predicate.selectRows(candidates, matches);
    for (int index = 0; index < matchCount; index++) {
      positions[index] = positions[matches[index]];
    }
    return matchCount;
  }

  /** Returns the column of a lone {@code IS NOT NULL}, which definition levels answer, or -1. */
  private static int findRequiredColumn(List<Expression> conjuncts) {
    return conjuncts.size() == 1
            && conjuncts.getFirst() instanceof Call negation
            && negation.function().equals("not")
            && negation.arguments().getFirst() instanceof Call test
            && test.function().equals("is_null")
            && test.arguments().getFirst() instanceof ColumnReference column
            && column.type().kind() != TypeKind.MAP
        ? column.index()
        : -1;
  }

  private int selectTimes(LongVector times) {
    int rowCount = 0;
    for (int row = 0; row < times.size(); row++) {
      positions[rowCount] = row;
      rowCount +=
          slice.containsTime(times.isNull(row) ? Long.MIN_VALUE : times.values()[row]) ? 1 : 0;
    }
    return rowCount;
  }

  @Override
  public void close() {
    fetcher.close();
  }
}
