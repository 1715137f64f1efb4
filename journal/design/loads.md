# The cost of a cache miss

## Problem

A first query cost 2.5 (funnels), 8.3 (campaign reports) and 6.9 (lookups) times the better peer's warm one, against a floor of 2. At peak, loads for varied queries
allocated 500 MB/s, and a lookup by session id took up to 74 s. All figures below are from a busy machine, on which equal runs differ by up to a third.

## From pages to blocks

`ColumnLoadBenchmark PROFILE 3 PATTERN` in the tests of `scan`, with warm dictionaries. 9322ea8 and ac757bc ran side by side; this is the first pair.

| Profile | Step | Old ns a row | New | Old heap bytes a row | New |
|---|---|---|---|---|---|
| `reference` | Row order | 27.0 | 21.5 | 20.9 | 9.4 |
| | 3 map keys | 46.4 | 24.4 | 55.0 | 7.2 |
| | `event_type`; `page` | 8.5; 7.5 | 7.6; 6.3 | 2.4; 3.2 | 1.3; 2.0 |
| | `item_id`; `category_id` | 21.3; 11.7 | 15.2; 8.1 | 7.2; 8.6 | 3.1; 2.1 |
| | `region`; `amount` | 5.2; 3.7 | **5.2; 4.4** | 0.8; 2.3 | 1.0; 1.0 |
| `no-sessions` | Row order; 3 map keys | 23.2; 44.5 | 18.0; 19.9 | 15.6; 51.2 | 5.6; 6.6 |
| | `product_id`; `promotion_id` | 18.8; 13.7 | 15.8; 6.5 | 6.9; 8.2 | 3.6; 1.3 |
| `visitors` | Row order; 3 map keys | 105; 104 | 69; 54 | 160; 91 | 29; 15 |
| | `visit_id`; `sku` | 47.5; 53.5 | 39.3; 34.5 | 60; 32 | 13; 7.7 |

**The aim of 3x is missed.** Zstandard is a third of the new profile on `reference`, and was a quarter of the old, so 4x is the roofline with these files.
The rest is spread over about twenty loops.

| Change | Result |
|---|---|
| Pages stay dense: values and a bitmap, in reused arrays. Output is packed in native memory. | Most of the saved heap |
| A map key comes from bitmaps of the levels and key codes | Half the time for three keys |
| Scalar loops without branches for every stage | **Wrong guess.** Each pass takes 0.4 to 0.9 ns a row here, so the row order took 43 ns against the old 40. |
| Vector comparisons find the changes (0.06 ns a row), and scalar work follows their number | Row order from 43 to 33 ns in the same setup |
| File positions as a bitmap and packed distances, read without decoding | Removes a step that was 19% of reloads with capped caches, for 0.1 cache bytes a row |
| Clusters in the order of their first rows, not of their hashes | Most rows keep their file order, without a new file format. Not timed alone. |
| Text prefixes copied as five words | 6.3 against 8.8 ns a value in a microbenchmark. A padded `arraycopy` gained nothing. |

`scripts/benchmark-scan 60 'mix.*'`, a86eec5 against its parent, three alternating runs on a quiet machine: campaigns 0.206 to 0.227 against 0.193 to 0.216 ns a row, and funnels
1.00 to 1.06 against 0.96 to 1.02. The ranges overlap, but **the medians are 10% and 9% higher**, and the cause is not known.

Not built, by estimate: transcoding runs without expanding them would save 1.5 of the 4 to 5 ns of a session attribute. Files in the cache's order would help only hot keys now,
and break their split by time. Uncompressed pages do not fit the 0.3 bytes a row that are left under the size limit.

## Loading less

This gained more. `bench peers --profile reference --scale 0.0015`, single runs, cold core-ms. The old run warmed up for 20 s and the new for 80 s, so up to a second of a scan's gain is compilation.

| Change | Shape | Old | New |
|---|---|---|---|
| A sample shows that a column is wide, and its first two scans evaluate conditions page by page, in file order. Uses of a predicate count for each table apart; a new table had built indexes at its first query. | `funnel_url_step`; `campaign_url_like` | 29,700; 24,200 | 5,910; 5,450 |
| A first equality scans its column and reads only matching rows | `campaign_plain` | 2,130 | 553 |
| The same, and `split_part` on bytes | `campaign_url_path` | 12,500 | 1,410 |
| Many keys read their pages, up to half of a segment | `lookup_many_users` | 1,450 | 172 |
| Not kept: searching while up to a quarter of the rows match | Three campaign reports | | No gain, and more compilation |

Over 5 funnel, 17 campaign and 6 lookup shapes, the new cold cost is 1.5, **3.9 and 4.1** times the peer's warm cost. The row order alone costs several times a selective report in ClickHouse.

## Ids

Repeated lookups used to load the id column, 8 bytes a row for `event_id`, and then index it. [Page filters](../../docs/internals/pruning.md#page-filters) take at most 2.7 and need no row order.
In the run above, warm lookups by session and order were 2.6 and 2.9 times as fast as the better peer. On `visitors` they **miss the floor**: 0.89 and 0.86 after 50 s of warm-up
on an overloaded machine, and 17 and 12 times the peer's cost when cold. About half of such a lookup is the fixed cost of any query.

On 26 nodes, a session lookup read 4 GB. By reading the code: a hot key's sessions overlap, so its files have no id index, and all its stripes were loaded. They are now searched like the others.

## Compaction

`bench ingest` with compaction had become 26% slower, in runs that rewrote a row 2.0 times instead of 1.17. That count depends on timing: a later run had one rewrite, and 320,000 records
a core-second. Secondary indexes were 3% of its merges. A level-1 file with nothing to merge with now keeps its pages; that gain was not timed.
