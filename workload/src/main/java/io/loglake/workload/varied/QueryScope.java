package io.loglake.workload.varied;

import io.loglake.workload.sql.SqlExpression;
import io.loglake.workload.sql.SqlOperator;
import java.time.Instant;
import java.util.List;

/**
 * The inputs of one query besides its shape. Equal inputs give equal queries.
 *
 * @param seed determines the literals
 * @param startMillis start of the time range of a scan; literals are drawn from rows of the range
 * @param endsNow whether the query omits the upper bound {@code endMillis}
 */
public record QueryScope(long seed, long startMillis, long endMillis, boolean endsNow) {
  public List<SqlExpression> createConditions(SqlExpression time) {
    SqlExpression lowerBound =
        SqlOperator.AT_LEAST.createCall(time, Instant.ofEpochMilli(startMillis));
    return endsNow
        ? List.of(lowerBound)
        : List.of(
            lowerBound, SqlOperator.LESS_THAN.createCall(time, Instant.ofEpochMilli(endMillis)));
  }
}
