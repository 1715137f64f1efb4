# Secondary indexes: rare partition values and ids

**Problem.** Files are [sorted by key](sort-order.md), so `partition_by` pruned nothing, and a cold lookup by a session or order id loaded and sorted every segment.
The limit of 35 bytes a row left 0.2 at level 1 and 1.7 at level 2, and level 0 had no CPU time to spare.

**Method.** Reference files of 2 million rows and 2,000 s at level 2. Rivals were written with the real encoder, a file standing for a row group. The query reads key, time and type.
The built design is measured by `FileSearchBenchmark REFERENCE 10 5 2` in the scan module's tests. Sizes are exact; times are the best CPU time on a busy machine.

## Partition values

`event_type` has a long tail: the values with at most 1 row in 80 have 17.8% of the rows together. **Wrong guess:** that rare rows are few enough to copy whole.

| Design | Stored B/row | Read for 0.3% | Read for 0.01% | Other cost |
|---|---|---|---|---|
| None | 30.85 | 100% | 100% | |
| A bitmap of values for each page (only its reads were counted) | | 91% | 35% | |
| All rare rows in a second row group | 31.54 | 27% | 27% | Every load merges, and every lookup reads, two ranges a file |
| A row group for each rare value | 36.28 | 0.8% | 0.04% | 500 ranges |
| Sorted by value first | 39.85 | 0.8% | 0.04% | [500 ranges](file-layout.md) |
| A copy of all columns of rare rows | 41.96 | 0.8% | 0.04% | |
| Row numbers, and copies within 3% (kept) | 31.70 | 6.5% | 3.1% | None for other queries |

Here only the time is copied; the key would take another 1.4 B/row. With 1.1% rare rows, the `visitors` profile gets all its columns for 0.74.

| Empty cache, 10 million rows: KB read, CPU ms | 40% | 0.31% | 0.01% |
|---|---|---|---|
| Count and time | 35,152, 484 | 213, 26 | 93, 14 |
| And the key, which every partial segment read at first | 35,152, 405 | 2,292, 59 | 1,078, 29 |
| And `amount`, which is sparse | 36,248, 427 | 1,689, 57 | 868, 24 |
| And `duration_ms`, which is dense | 51,802, 567 | 17,242, 94 | 6,449, 44 |

## Ids

| Option | Verdict |
|---|---|
| Page bounds | Useless in key order. File bounds are kept: they prune ids that grow with time. |
| A Bloom filter for each file (not built) | 2 bytes a value, but a hit then reads the file's whole column. |
| A Bloom filter for each page (not built) | A bot's sessions interleave, so a tenth of the rows would each need an entry. |
| Sorted fingerprints with a range of granules (kept) | 2.9 to 3.2 bytes a value. A session lookup reads 124 KB in 8 ms. |
| No index: scan the id column alone, without a sort (kept for ids over the budget) | `event_id` reads 5,266 KB in 36 ms. Its index would take 3 B/row. |

Both indexes are data files inside the data file, so they reuse its encoder, checksums and page index. Readers of version 1 stop before the directory's new lists, so the version is unchanged.

**Found on a cluster:** a file of a few late rows shares its segment with large files, and having no index it disabled their search. Such files are now scanned.

## Cost

| Profile and level | Partition index, B/row | Id indexes, B/row | Encoding, ns/row | Indexes and assembly, ns/row |
|---|---|---|---|---|
| Any, 0 | 0 | 0 | Unchanged | |
| Reference, 1 | 0 | 0.06 | 1,160 | 49 |
| Reference, 2 | 0.85 | 0.06 | 1,047 | 120 |
| Reference, only 40 s of traffic, 1 (34.63 B/row) | 0 | 0 | 803 | 39 |
| The same, 2 (35.61 B/row) | 0.72 | 0.27 | 997 | 135 |
| `no-sessions`, 2 | No rare values | 0.07 | 1,197 | 55 |
| `visitors`, 1 | 0.06 | 0.03 | 1,645 | 69 |
| `visitors`, 2 | 0.74 | 0.87 | 1,801 | 513 |

A table that holds only 40 s of traffic therefore exceeds 35 bytes a row once it reaches level 2. `bench ingest` stops at level 1 and does not show that.
A single level-1 file used to stay at that level. It is now rewritten, or a bulk import would never be indexed.

## Decoding

In ns a row of a page. Zstandard alone is the roofline.

| Column | Zstandard | Whole page | 30 rows, before | 30 rows, decoding only their text |
|---|---|---|---|---|
| `url` | 22 | 38 | 39 | 27 |
| `page_location` | 20 | 37 | 39 | 24 |
| `properties`, `context` (maps) | 5, 16 | 14, 31 | 14, 31 | Unchanged |

Whole pages did not get faster. Decoding was 6% of a query node's time for a lookup of one user and 25% for one of several; the rest of that [profile](lookups.md) is flat.
