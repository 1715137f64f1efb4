package io.loglake.sql;

import io.loglake.core.table.Column;
import io.loglake.core.vector.Batch;
import io.loglake.engine.memory.QueryContext;
import java.util.List;
import java.util.function.Consumer;

/** The rows that a client sends for COPY FROM STDIN. */
public interface CopySource {
  /**
   * What the rows must fit.
   *
   * @param columns in the order of the fields. Timestamps have microseconds.
   * @param roundsDecimals whether a number may have more decimal places than its column
   * @param parallelism the most threads that may decode rows
   */
  record Target(String tableName, List<Column> columns, boolean roundsDecimals, int parallelism) {}

  /**
   * Requests the data and passes its rows to {@code consumer}, in order and on the calling thread.
   *
   * @param context reserves the statement's memory and reports its cancellation
   */
  void readRows(Target target, QueryContext context, Consumer<Batch> consumer);
}
