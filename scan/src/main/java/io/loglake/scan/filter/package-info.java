/**
 * Finds the rows of a segment that pass a WHERE clause, a FILTER clause or a funnel step.
 *
 * <p>{@link io.loglake.scan.filter.ScanFilter} turns each {@link io.loglake.scan.filter.Condition}
 * into a {@link io.loglake.scan.filter.Selection} in two stages. First come the conditions that the
 * key order, a run index or a cached bitmap answers for whole runs. The rest share one bitmap of
 * candidate rows, from which a {@code RowScan} for each clears bits: on stored integers ({@code
 * StoredValueScan}), through an index ( {@code ValueIndex}, {@code TokenIndex}), or at last on
 * decoded values ({@code ExpressionScan}).
 *
 * <p>A <em>word</em> is 64 adjacent rows or runs, and one element of their bitmap. Shifts by a row
 * number rely on Java taking the distance modulo 64.
 */
package io.loglake.scan.filter;
