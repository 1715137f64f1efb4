/**
 * Computes funnels on cached segments; docs/guide/funnels.md has a worked example.
 *
 * <p>A <em>unit</em> is one output row of the funnel: a bucket key with its group values. Its
 * <em>level</em> is the length of its longest chain of steps. {@code FunnelScan} bounds each level
 * from bitmaps, and reads times only for the units whose bounds differ.
 *
 * <p>{@code FunnelKernel} chooses for each shard between {@code RunFunnel}, which does so for whole
 * runs, and {@code RowFunnel}, which gives every selected row a unit. Both pass {@code UnitResults}
 * to a {@code FunnelOutput}.
 */
package io.loglake.scan.funnel;
