# File format: our own Parquet encoder and index

**Problem.** parquet-java's writer converts 0.25 to 0.43 million reference rows per core-second, below the ingest
floor of 0.5 million before any parsing. Its footer and page index are also sized for one reader per file, while
hundreds of query nodes each read a thin slice of every level-0 file. Storage must stay within 35 bytes a row.

**Method.** `FormatBenchmark 125000 12` (one level-0 file, 1.49 million rows) and `CompactionBenchmark 125000 8 8`
(8 minutes of an eighth of the buckets), both in the test sources. Thread CPU time, best of 8, on a shared 32-core
EPYC VM whose load moved repeated runs by up to 2x. Sizes are exact; time differences under 15% are noise.

## Index

One row group, pages aligned across columns, and a two-level index outside the Thrift footer. The tail that opens
a file is 3.5 KB, and a slice adds one segment of 32 pages. A flat list of page sizes alone would be about 34 KB
per reader. With 200 readers, a cold funnel reads 10.2 MB of a file whose three columns are 6.6 MB.

## Size

| Change | Level 0, B/row |
|---|---|
| Best of plain, delta and byte stream split by trial; byte-aligned dictionary codes; one zstd frame a page | 40.80 |
| A separate frame for the lengths of text values (`url` 11.80 to 11.01) | 40.02 |
| Separate frames for levels and for each dense byte stream | 39.09 |
| Minimum match 6, hash table of 2^11 (kept) | 38.86 |
| Instead: minimum match 7 (loses matches in `event_id`) | 39.75 |
| Instead: minimum match 7, hash table of 2^8 | 41.14 |
| Instead: zstd level 3 | 39.19 |
| Instead: zstd level -1 (no entropy coding of literals, no faster) | 50.09 |

Level 1 was then 33.9 and level 2 was 32.8 B/row, because a session's rows come together. Of that, `url` is 10.7 and the
hidden columns are 4.6. A first measurement said 36.8: the sampled eighth held whole bots, so they were 30% of it.

### Giving up byte stream split for integers

The tests passed with DuckDB 2.0, but 1.4.4 and 1.5.1 refused the files: they read that encoding only for floating
point. Files that users' tools cannot open are worse than larger ones, so it is gone from the writer (commit 603e104
is the last with it), and the test now uses DuckDB 1.4.4.

| Change | Level 2, B/row |
|---|---|
| With byte stream split | 32.8 |
| Without | 35.2 |
| Dictionary codes of 2 and 4 bits for tiny dictionaries | 0.14 less |
| Delta widths rounded up to whole bytes, everywhere | 0.37 more |
| The same, with the minimum delta lowered to a multiple of 256, or to a power of two | 0.61 more, and no change |
| The same, with the minimum lowered to -2^7, -2^15, ..., so that equal deltas are equal bytes | 0.45 less |
| That form as a further candidate of the trial (kept) | 34.4 |

Level 0 is now 40.2 and level 1 is 35.6 B/row, so the limit is met only at level 2. Pages of 8,192 rows gained under
0.2 B/row, and zstd level 5 gained 0.5 for about 1.6 times the CPU of a merge; neither is used. Dictionaries for
integers (`duration_ms` is 1.73 against 1.30 before) were not tried.

### Below 35 bytes a row at level 1

`bench ingest` stores 40 s of traffic, in which sessions are short, and gave 35.7 B/row. Each column of such pages was compressed in every
layout with 39 settings of zstd. No setting is best for all: a match must save more than its offset and length cost.
The table gives each change by the columns that it touches (`CompactionBenchmark 125000 1 1 4 1`). All are within format version 1: the
reader of `cf835a4`, pyarrow 25 and DuckDB 1.5.6 read a reference file, and the tests read random ones with parquet-java and DuckDB 1.4.4.

| Change | Alone, B/row |
|---|---|
| Minimum match 4 for `event_id`, whose deltas have constant bytes | 0.17 less |
| Minimum match 7 with a hash table of 2^6, which finds few matches: `item_id`, `duration_ms`, `event_type` | 0.16 less |
| Minimum match 5 with a table of 2^8, which finds near matches: `url` | 0.11 less |
| Omitting the page's common prefix instead of the longest shared one: `url`. It also compresses a fifth faster | 0.16 less |
| Dictionary codes in order of frequency: `page` | 0.10 less |
| Every code as a run: `channel`, `platform`, `app_version` | 0.09 less |
| Separate frames for the repetition and definition levels of maps | 0.07 less |
| Separate trials for pages within one key | 0.09 less |
| Together, with small gains in other columns | 35.88 to 34.81; 8 minutes at level 2, 34.37 to 33.30 |
| Not kept: a trial only when the page size changes by 12% | `event_id` 0.86 more. A choice made on a bot's page stayed, because bit-packed pages are equally large for both kinds of rows |
| Not kept: zstd's greedy strategy for `url` | 0.26 less, for 190 ns/row |
| Not kept: zstd level 5 | Larger than level 1 for `url` (11.4 against 10.3) and `event_id` |

Pages still have 4,096 rows. Integer dictionaries would save about 0.4 by estimate, but a version 1 reader would take their codes for values, so they need a new version.

## Time

The first profile was flat: zstd 30%, gathering rows into sort order 30%, row checksum 9%, sort 9%.

| Change | Effect |
|---|---|
| A linear, vectorized term per value in the checksum, mixed once per row | Checksum from 9% to 4% of the profile |
| Sorting blocks of 8,192 rows in a second generic gather, before the global one | 915 to 897 ns/row: nothing, the extra pass costs what it saves |
| The same fused into the copy that joined the batches, with reused buffers, and text copied once (kept) | 961 and 1,140 to 979 and 860 ns/row in paired runs; gathering from 34% to 25% of the profile |
| Reader: skip levels that are one run, join byte streams in one pass, unpack bits by byte | Nine scan columns from 40 to 33 ns/row |
| Reader: NULL flags from a lookup table | Worse (3.9 to 4.2 ns/row on `campaign_id`); reverted |
| Reader: Thrift's protocol in place of `Util.readPageHeader`, which formats a message for every header | That formatting was 1.2% of a merge |

Result: sort about 95, encode 810 to 1,100 and decode of all 21 columns 190 to 280 ns/row. zstd alone is a third of
encoding, so the roofline at this size is near 350 ns/row and we are at 2.6 times that at best. What remains is spread over
some thirty loops of 1 to 5% each. Not tried: packing all narrow columns of a row into one cache line before the
gather, and larger level-0 pages (Huffman tables are 5% of encoding, but thin slices would read more).
[ingest-hot-path.md](ingest-hot-path.md#the-second-pass) has the later work on these loops.

## Faults that tests found

- A bit flip in a page header changed the encoding or the value count without a CRC error, because Parquet's
  CRC covers only the body. The index now repeats those fields.
- Page size came from the mean row size, counting each input's dictionary once per page. Merges of many inputs made
  tiny pages, and a key with wide rows could make a huge one. Pages are now cut by exact row sizes.
