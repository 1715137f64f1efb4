/**
 * Computes funnels on cached segments; docs/internals/funnel-kernel.md has a worked example.
 *
 * <p>A <em>unit</em> is one output row of the funnel: a bucket key with its group values. Its
 * <em>level</em> is the length of its longest chain of steps.
 *
 * <p>{@code FunnelKernel} chooses a {@code ShardFunnel} for each shard, which passes {@code
 * UnitResults} to a {@code FunnelOutput}. Two need no index: {@code RunFunnel} bounds each level
 * from bitmaps of whole runs and reads times only where the bounds differ, and {@code RowFunnel}
 * gives every selected row a unit. {@code PostingFunnel} reads the few rows of a selective
 * condition. {@code LaneFunnel} matches 32 units at once, and starts from a {@code ChainIndex} of
 * the large segments where one exists.
 */
package io.loglake.scan.funnel;
