# Reports that combine conditions, dimensions and measures

**Problem.** Random combinations of the varied dimensions were slower than each dimension alone, and some lost to the peers. Profiles showed two classes. Top lists over millions of
groups have [their own entry](top-groups.md). The others spread their time over unpacking, time ranges, conversions between runs and rows, decoding a cohort's keys, and a pass per `FILTER` clause.

## Result

`bench peers --queries combined,tuning --shapes 'campaign.*' --warmup 100s` on 30 million rows, with equal answers. Both builds ran at the same time, once, at a load of about 50 on 32 cores.
The peers' costs were recorded earlier: at a lower load, `9322ea8` gave 4.4x, 2.9x and 3.3x on the combined shapes. The later build also has that day's changes to loads and scheduling.

| Geometric mean over the best peer, `9322ea8` to `60e9955` | reference | no-sessions | visitors, later build only |
|---|---|---|---|
| Combined | 2.6x to 4.6x | 1.8x to 3.8x | 6.2x |
| Its worst shape | 0.34x to 0.98x | 0.25x to 1.02x | 0.98x |
| Tuning | 5.7x to 6.2x | 2.5x to 3.9x | 7.8x |
| Its worst shape | 1.5x to 1.4x | 0.58x to 0.68x | 1.4x |

That misses the target of 5x on two profiles.

## Scans of packed integers

Nanoseconds for 64 elements from memory, on one thread. The two tables were measured at different loads.

| One range | 5 bits | 13 bits | 22 bits |
|---|---|---|---|
| Roofline: load the cache lines | 1.3 | 3.3 | 6.3 |
| Before: unpack 64 to an array, then compare | 16.6 | 17.0 | 16.0 |
| The same with a prefetch loop | 15.6 | 17.3 | 24.8 |
| Unpack 2,048, then compare | 6.1 | 8.2 | 11.0 |
| Chosen: permute bytes and compare in registers | 4.4 | 5.8 | 8.1 |
| The same with a prefetch loop | 6.6 | 9.5 | 13.2 |

| An `IN` list | 13 bits | 22 bits |
|---|---|---|
| One range, for comparison | 11.7 | 15.8 |
| A bitmap of low codes and a Bloom filter in registers, before verifying its hits (`25735f5`) | 35.5 | 39.3 |
| Chosen: two hash tables without collisions in registers | 15.5 | 21.1 |
| The same with a loop over the tables | 32.1 | 35.2 |

## Other steps

Core-milliseconds without the JIT threads, one run each. The changes landed in batches and were not measured alone; a row names a shape whose profile showed that code.

| Change | Shape | Before | After |
|---|---|---|---|
| A cohort marks key ordinals, and is tested after cheap conditions | visitors combined_2 | 160 | 47 to 69 |
| Codes as ids, and distinct text deduplicated in partitions | visitors combined_11 | 1,088 | 748 |

`FILTER` clauses now share one pass, calendar functions are a time dimension, and `max` of the time skips runs. None of these gained more than the noise.

**Wrong guesses.**

- The old scan seemed to wait for memory. It was bound by instructions, and prefetching made the new one slower.
- Counting keys without pairs in a shard of one segment is wrong where constant and mixed runs go to separate batches. The differential test found it.
- A `CASE` with a recurring literal became a derived column, which raised a shape from 33 to 194 ms and saved almost nothing. Functions of a small dictionary are no longer derived.

## Cache

After all campaign shapes, per row of the table. Build times are CPU time under load, and include decoding the input.

| Block | no-sessions: bytes, ns | visitors: bytes, ns | Decision |
|---|---|---|---|
| Row index | About 3 a column | | Deleted: a scan is nearly as fast |
| Row bitmaps | 3.8, 31 | 1.8, 11 | No longer built for `WHERE` lists |
| Value index | 2.6, 66 | None | No longer built for a column whose queried values are often frequent |
| Token index | 1.9, 160 to 330 | 3.6, 450 | Kept. Its build is the largest first-time cost. |
| Derived URL path | 1.8, 129 | 2.4, 283 | Kept; local dates and weeks are no longer derived |
| Time ranks | 1.0, 49 | 1.0, 23 | Now also built for short runs |
| Entry indexes | 0.8, 14 | 1.0, 35 | Replace the sparse index |
| Run indexes and boundaries | 0.6, 52 | 0.2, 3 | Kept |

The cache held 90 to 109 bytes a row in all, so these indexes are about a tenth of it.

## Left

- A shard of this benchmark is one segment over the whole history, so a range of 6% still scans 30 million rows for its first condition, while the peers prune by time.
  By calculation, four segments by time would halve that.
- A range on a coded integer needs a bitmap lookup per row, a tenth of such shapes. Ordered codes would remove it.
- Distinct items of a few campaigns on `no-sessions` stay under 1x: their branches scan twice, and the pairs are hashed three times.
