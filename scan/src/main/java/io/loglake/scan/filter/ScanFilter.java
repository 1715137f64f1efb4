package io.loglake.scan.filter;

import io.loglake.cache.SegmentReader;
import io.loglake.core.table.Column;
import io.loglake.core.table.TimeRange;
import io.loglake.core.vector.ColumnVector;
import io.loglake.engine.QueryContext;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The WHERE clause of a scan: a time range, optional bucket keys, and other conditions.
 *
 * @param keys the only bucket keys that can match, or null
 */
public record ScanFilter(TimeRange times, @Nullable ColumnVector keys, List<Condition> conditions) {
  public Stream<Column> getColumns() {
    return conditions.stream().flatMap(condition -> condition.getColumns().stream());
  }

  /** Applies the whole filter; see {@link Condition#bind} for errors. */
  public Selection selectRows(SegmentReader reader, QueryContext context) {
    List<Condition> remaining = new ArrayList<>();
    return restrict(selectWithoutDecoding(reader, remaining), remaining, reader, context);
  }

  /**
   * Applies what needs no decoding, and adds the other conditions to {@code remaining} in order.
   */
  public Selection selectWithoutDecoding(SegmentReader reader, List<Condition> remaining) {
    Selection selection = Selection.selectAll(reader.getRuns());
    if (keys != null) {
      selection = selection.restrict(new KeyFilter(reader, keys));
    }
    for (Condition condition : conditions) {
      if (selection.isEmpty()) {
        return selection;
      }
      RowFilter filter = condition.tryBindCodes(reader);
      if (filter == null) {
        remaining.add(condition);
      } else {
        selection = selection.restrict(filter);
      }
    }
    return selection.restrictTimes(times, reader);
  }

  public static Selection restrict(
      Selection selection, List<Condition> conditions, SegmentReader reader, QueryContext context) {
    for (Condition condition : conditions) {
      if (!selection.isEmpty()) {
        selection = selection.restrict(condition.bind(reader, context));
      }
    }
    return selection;
  }
}
