package io.loglake.workload.sql;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query block. It selects {@code keys} and then {@code aggregates}; if there are aggregates, it
 * groups by the keys.
 *
 * @param limit 0 for none
 */
public record Select(
    Source source, List<Output> keys, List<Output> aggregates, List<SortKey> order, int limit) {
  /**
   * The rows that a block reads.
   *
   * @param input the inner block, or null for the event table
   */
  public record Source(@Nullable Select input, List<Join> joins, List<SqlExpression> conditions) {}

  /** An inner join on {@code key} and the first column of {@code table}. */
  public record Join(SqlExpression key, SmallTable table) {}

  /**
   * A dimension table whose first column is unique. Its column names differ from the event table's.
   *
   * @param isStored whether it is a stored table instead of a {@code VALUES} list in the query
   */
  public record SmallTable(
      String name, List<String> columns, List<List<Object>> rows, boolean isStored) {
    /** Returns the name in SQL. Each event table has its own stored dimension tables. */
    public String getSqlName(String eventTable) {
      return isStored ? eventTable + "_" + name : name;
    }
  }

  public record Output(SqlExpression expression, String alias) {}

  /** {@code outputIndex} counts from 0. */
  public record SortKey(int outputIndex, boolean isDescending) {}

  public List<Output> listOutputs() {
    return Stream.concat(keys.stream(), aggregates.stream()).toList();
  }
}
