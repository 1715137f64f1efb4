# Cache bytes and load time per row

## Problem

The varied queries needed 109 to 119 cache bytes a row. At 3.4 rows a run, the 4-byte index of a column cost more than its values, and a UUID key took 41 bytes a run.

## Method

`ColumnLoadBenchmark PROFILE 4 PATTERN` in the tests of `scan`: 4 million rows, thread CPU time, best of six rounds. Three processes of each version ran side by side on a busy
machine; the ranges are over those. Old is ac63e57 and new is 55691f8. New bytes include native dictionaries and ordinals; old bytes leave out those on the heap.

| Profile | Step | Old bytes | New bytes | Old ns | New ns |
|---|---|---|---|---|---|
| visitors | row order | 43.22 | 12.48 | 252 to 277 | 142 to 146 |
| visitors | key ordinals | 1.15 | 8.15 | 228 to 233 | 47 to 62 |
| visitors | 3 map keys | 2.77 | 0.86 | 189 to 242 | 126 to 131 |
| visitors | event_name | 2.19 | 0.41 | 18 to 18 | 14 to 14 |
| visitors | visit_id | 0.00 | 9.79 | 0 to 0 | 109 to 131 |
| visitors | utm_campaign | 12.31 | 1.72 | 102 to 116 | 79 to 96 |
| visitors | sku | 7.35 | 3.84 | 77 to 95 | 78 to 85 |
| visitors | engagement_ms | 3.51 | 2.35 | 19 to 34 | 24 to 25 |
| visitors | revenue | 4.27 | 2.04 | 16 to 21 | 16 to 17 |
| no-sessions | row order | 5.31 | 4.33 | 111 to 119 | 40 to 45 |
| no-sessions | key ordinals | 0.14 | 0.52 | 2 to 2 | 2 to 2 |
| no-sessions | 3 map keys | 2.34 | 1.26 | 98 to 108 | 57 to 61 |
| no-sessions | behavior | 1.15 | 0.38 | 10 to 12 | 9 to 10 |
| no-sessions | product_id | 4.18 | 3.25 | 30 to 32 | 29 to 29 |
| no-sessions | promotion_id | 1.79 | 1.68 | 18 to 19 | 15 to 18 |
| reference | row order | 3.93 | 4.00 | 53 to 56 | 66 to 71 |
| reference | key ordinals | 0.07 | 0.33 | 2 to 2 | 1 to 2 |
| reference | 3 map keys | 3.27 | 1.88 | 91 to 108 | 58 to 70 |
| reference | event_type | 1.23 | 1.13 | 11 to 13 | 13 to 14 |
| reference | campaign_id | 0.04 | 0.11 | 10 to 11 | 15 to 16 |
| reference | page | 1.48 | 1.39 | 12 to 13 | 11 to 13 |
| reference | item_id | 4.14 | 3.00 | 31 to 32 | 30 to 32 |

The old row order of `visitors` includes `visit_id`. The reference profile's two regressions were integer lookups, which f09b059 fixed: row order 42 to 48 ns against the old 42 to 49,
and `campaign_id` 8 to 9 against 8 to 10.

| Change | Gain |
|---|---|
| Flat layout and exact bit widths, measured together | `event_name` 2.19 to 0.41 bytes.  |
| No run values in a sparse column with short runs | `revenue` 4.27 to 2.04 bytes |
| Text keys once per segment and packed; the cluster column cached only for segments that may merge | Row order of `visitors` 43.2 to 14.1 bytes |
| File positions in extents that span runs | The same, 14.1 to 12.5 bytes |
| One decoding of a map for all keys of a query | A third less time for three keys |
| NULLs do not count toward a cluster column; a sort that must ignore pauses restarts early | Row order of `no-sessions` 116 to 42 ns. It had been sorted twice, by `order_id`, which is nearly always NULL. |

`scripts/benchmark-scan 100 'mix.*'`, b785fe0 against ce91333, three pairs: campaigns 0.21 to 0.26 against 0.18 to 0.21 ns a row, funnels 1.13 to 1.58 against 1.23 to 1.36,
and 14.0 against 13.5 cache bytes a row. The noise would hide a change of 10%.

## Heap of a load

On nodes with a 2.4 GB heap, the encoders' arrays of 8 to 16 MB were humongous objects and caused full collections. Encoders now hold their input in native memory and their
output in chunks of 128 KiB. Heap bytes allocated a row fell from 16.5 to 8.2 for `item_id` and from 6.5 to 2.6 for `event_type`, at the same CPU time. The row order still allocates 29,
some of it in large arrays.

## Missed

A cold query should cost at most twice the best peer's. In `bench peers` (30 million rows, one run) a plain funnel costs 0.8x on `no-sessions` and 1.5x on `reference`,
but a plain campaign report 105x and 63x. The peer reads only the campaign's rows from a table sorted by campaign, for under 2 ns per row of the table. Decompressing one column costs about that much,
so no faster load can close the gap.

Not built: 12-byte run records would save 1.2 bytes a row on `visitors` and 0.1 on `reference`, for more arithmetic in every kernel. `DOUBLE` as scaled integers would need
a conversion in every kernel that reads stored bits.
