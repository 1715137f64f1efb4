package io.loglake.bench.load;

import io.loglake.bench.query.WorkloadQuery;
import io.loglake.bench.query.WorkloadQuery.QueryClass;
import java.util.function.LongFunction;

/**
 * A query that a client is about to send.
 *
 * @param shape the subdivision of {@code queryClass} in the report, or empty
 * @param bindTime returns the query for a value of {@code now()}; its text is the same for all
 */
public record QueryRequest(
    QueryClass queryClass, String shape, LongFunction<WorkloadQuery> bindTime) {
  public static QueryRequest of(WorkloadQuery query) {
    return new QueryRequest(
        query.getQueryClass(),
        query instanceof WorkloadQuery.Varied varied ? varied.findShape().name() : "",
        _ -> query);
  }
}
