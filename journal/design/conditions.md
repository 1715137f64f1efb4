# Conditions on bitmaps of rows

## Problem

Only a predicate on one coded column avoided decoding. Anything else decoded every row of every candidate run: 5 to 40 ns a row, against 0.1 for an indexed
scan. A warm lookup by order id cost 350 to 1,100 core-ms, against 20 to 30 in ClickHouse. Filters worked run by run, which is slow with 1 to 5 rows a run.

## Design

Conditions without a run index share one bitmap of rows. A bitmap of each run's last row turns runs into rows with two bit deposits and a subtraction, and back
with an addition and a bit extraction, so the cost per 64 rows does not depend on run length. A predicate of comparisons becomes a set of integer ranges: its
literals cut the domain into intervals, and the engine evaluates one sample of each. NULL, NaN and negative zero thus have no second implementation.

`FilterBenchmark PROFILE 3000000 '.*'` (in the tests of `scan`) gives these ns a row for the selection alone, with fresh literals. Each is one run on a busy
machine, where repeats differed by up to 60%.

| Condition | reference | no-sessions | visitors |
|---|---|---|---|
| Key `IS NOT NULL` | 6.1 to 0.006 | 6.7 to 0.005 | 32 to 0.13 |
| Sparse money `>` | 5.7 to 0.7 | 5.7 to 0.8 | 19 to 3.6 |
| `OR` of two columns | 15 to 0.9 | 20 to 1.6 | 41 to 1.3 |
| 35 items, scanned | 13 to 2.3 | 11 to 0.5 | 30 to 1.4 |
| 35 items, row index | 0.37 | 0.51 | 0.33 |
| One order id, value index | 10 to 0.05 | 6.9 to 0.06 | 23 to 0.08 (session id) |
| Range on a coded integer | 1.4 to 2.7 | 1.1 to 1.2 | 9.5 to 2.7 |
| 4 campaigns | 0.009 to 0.005 | 0.024 to 0.25 | 24 to 0.57 |

The later figures for `visitors` include the gain of larger dictionaries. The old figures of the last two rows stop at a run's first match and leave the rows to the
consumer. With `count(*)` on top, the range went from 7.2 to 6.4 on `reference`, and the campaigns from 0.10 to 0.08 on `no-sessions`, before its runs were changed.

## Roofline

| Step, from the CPU cache | ns a row |
|---|---|
| Unpack 13-bit integers with two lane permutations | 0.05 |
| Compare with one range | 0.035 |
| Look up a bitmap: scalar; gather; permutations, up to 2,048 codes | 0.62; 0.47; 0.19 |
| Confirm an inexact bitmap by binary search | 18 |

Codes are not ordered, so a range on a coded integer needs the gather, 13 times the cost of a comparison. Ordered codes would close that gap.

## What failed or was left

- The first bitmap of a set had 1,024 bits per range and confirmed each hit by binary search. Ranges on codes took 28 ns a row. A bitmap now covers the whole span of its set where it can.
- An index of 64-row words is useless for item lists: 35 items drawn by traffic occur in nearly every word. Hence the exact row index for frequent values, beside the lossy value index,
  which needs no cached column. A scan's own result decides which one is built.
- On `no-sessions` most runs cross a time bound, and their binary searches took 14% of the node's CPU. A byte of time rank per row took `campaign_item_list` from 104 to 66 core-ms and
  `campaign_double_sum` from 103 to 79, in single runs that also include a change to the aggregate kernel.
- A warm lookup by session or order id now costs 11 to 24 core-ms, about as much as one by user. Conditions are 7% of that profile; the rest is parsing, planning, tasks, pages and compilation.
- The reference mix before and after b41d800, three alternating runs on an idle machine: campaigns 0.153 to 0.162 against 0.155 to 0.161 ns a row, funnels 0.91 to 0.95 against 0.95 to 0.98.
  The vector loads on mixed runs read past the prefetched lines, so the prefetch was widened afterwards; its gain was not measured.
