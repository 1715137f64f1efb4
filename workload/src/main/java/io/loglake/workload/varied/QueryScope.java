package io.loglake.workload.varied;

/**
 * The inputs of one query besides its shape. Equal inputs give equal queries.
 *
 * @param seed determines the literals
 * @param startMillis start of the time range of a scan; literals are drawn from rows of the range
 * @param endsNow whether the query omits the upper bound {@code endMillis}
 */
public record QueryScope(long seed, long startMillis, long endMillis, boolean endsNow) {}
