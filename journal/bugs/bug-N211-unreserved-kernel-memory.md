# N211: a pivot by the bucket key ends query nodes

**Found by.** An independent model tester, load and memory.

**How it showed.** Over 8 million keys, one `GROUP BY user_id` with 100 filtered sums ended two 4 GiB query nodes with `OutOfMemoryError`.
Twenty concurrent ones with 12 sums ended one.

**Cause.** The aggregate kernel reserved its accumulators only after a whole segment. The aggregate, covering and funnel kernels released their
reservation, and then built the result as one batch.

**Fix.** An accumulator reserves each growth first. `ResultMemory` reserves each result column before it is built, and holds that until the last
slice of about 1 MiB is read. A result that an operator would spill makes the kernel decline, and the engine computes it in passes.

**Test.** `KernelMemoryTest`. On the tester's data, 12, 24, 50 and 100 sums answer, the last in 5 s. Of 20 concurrent pivots, 2 answer and 18 get
`53000`. No node exits, and nothing stays reserved.

**Cost.** A result above 1 MiB is copied once more. One above a third of the query's limit, or above 8 MiB while memory is scarce, comes from
the slower engine. Working arrays whose size one segment or shard bounds, such as keys and index slices, are still reserved after they grow.
