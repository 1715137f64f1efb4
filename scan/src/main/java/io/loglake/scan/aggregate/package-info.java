/**
 * Computes grouped aggregates on encoded columns.
 *
 * <p>{@link io.loglake.scan.aggregate.AggregatePath} is the entry point. {@code AggregateKernel}
 * serves every shape: a {@code RangeCursor} lists the selected rows, a {@link
 * io.loglake.scan.group.Grouping} finds their groups, and one {@code Measure} per call accumulates
 * them. For a top-N of very many groups, a {@code TopGroupFilter} omits the small ones. {@link
 * io.loglake.scan.aggregate.CoveringKernel} answers recurring aggregates with one condition from an
 * index.
 */
package io.loglake.scan.aggregate;
