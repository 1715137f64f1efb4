# Keys are resolved between checkpoint and snapshot, into deletion vectors

[The internals page](../../docs/internals/primary-keys.md) describes the result.

## Problem

Replacing 1,000 keys rewrote a whole table, and a deduplicating view made a funnel 20 times slower (issue 54). Three properties of LogLake rule out the usual answers:

- Writers do not shuffle, and a hot partition has several. So no writer owns a key, and none may wait for another.
- Kernels, cached indexes and file row counts assume that a stored row is in the table.
- Iceberg readers must see the same rows, at every snapshot.

## Peers

| System | Design | Taken | Not applicable |
|---|---|---|---|
| Paimon | With deletion vectors or `first-row`, readers skip level 0 until a compaction has looked its keys up in the higher levels. | Records are invisible until their keys are resolved. | One writer for each bucket |
| StarRocks | A key index finds the old row, and a commit marks it in a delete vector. | Readers apply a bitmap and never merge. | The index belongs to a tablet's owner. Our writers have no state. |
| Iceberg | Position deletes and equality deletes | Position deletes, at the endpoint | An equality delete cannot keep the first row or compare a sequence value. |

## Options

| Option | Outcome |
|---|---|
| Copy on write | Measured, as `UPDATE` of a table without a key: 1,000 rows of 50 million rewrite 100% of the bytes in 12 to 30 s. With vectors, 0.003% in 4 to 5 s. |
| Merge on read | The view's 20 times. A cached mask of the winners would need a commit id in each row, and would leave row counts and Iceberg inexact. |
| Each writer resolves its checkpoint, and repeats after a conflict | Not built: each of W writers would check the files of all others in every interval. |
| Staged batches, which one job publishes | Chosen. Its tasks run on all writers, and its merge replaces the level-0 merge, so a row is written no more often. It costs 1 to 3 s of freshness. |

The following were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Key index | The files, which are sorted by bucket and key | A separate index needs its own compaction, erasure and recovery. |
| What is published | The winners, in new files | Level-0 files with a mask for the losers would make every scan of a `first_row` table a masked one. |
| Deletions during a merge | The merge searches its outputs for their keys. | A map from input to output positions takes memory for each row. Restarting the merge would starve it. |
| Cached segments | They keep all rows; the mask is a condition. | A segment without the deleted rows would be rebuilt, with its indexes, every few seconds. |
| Indexes that answer for rows | Unused where a file has a vector. The condition has no name, so none can match it. | Each would need its own correction, and a missing one is a silent wrong answer. |

## Measurements

The nodes ran on 8 cores (`changes`) or 4 (the others) of a quiet 32-core machine, with other benchmarks on the remaining cores. Every run checks its final rows.

`bench ingest --scenario changes --rate 200000`: 50 million keys, Debezium events of which 2% delete, a tenth of them for a thousandth of the keys. 100 s after a warm-up of 70 s.
Another run gave no result within its timeout of 280 s, which is as long as the third one took.

| Measure | Floor | Runs |
|---|---|---|
| Changes a second | 50,000 | 197,800; 198,200; 199,900 |
| Freshness p99; maximum | 20 s | 12.8, 12.0, 13.8; 13.9, 12.3, 14.4 |
| Writer cores; cores of all nodes | 8 | 1.5, 1.2, 1.5; 4.0, 3.5, 4.0 |
| Bytes written for 1,000 records, over the table's | 2% | 0.01% in each |
| Rows written by merges for each change | | 4.2; 4.0; 3.8 |
| Stored rows over live rows | | 1.15; 1.17; 1.19 |
| Funnel, over a table without a key | 1.3 | **6.6; 6.7; 10.2** |
| Report | 1.3 | **1.8; 1.6; 1.6** |
| Report of one campaign | 1.3 | **3.3; 3.8; 2.9** |

With `--keys 500000000 --rate 50000 --no-comparison`, in one run of 70 s, the writer's peak memory was 1.46 GiB a core, against 1.41 with 50 million keys. The p99 of freshness was 17 s.
The writer used 3.8 cores, and merges wrote **48** rows for each change; the cause was not investigated. Only the final check queried that table.

`bench ingest --scenario copies`: a backlog of 12.4 million events with 1% copies, `first_row` over a table without a key, including two rewrites by compaction in both.

| Measure | Floor | Runs |
|---|---|---|
| Ingest CPU | 1.4 | 0.90; 1.06; 1.02 |
| Scan CPU | 1.2 | 1.05; **1.31**; 1.02 |
| Million records a second until visible, with the key; without | | 1.01, 0.76, 0.91; 1.60, 1.43, 1.82 |

Under a steady 100,000 events a second, the p99 of freshness was 12.6 to 13.4 s with `first_row`, and 10.7 s without. Writer CPU was **1.99, 1.96 and 1.43** times as high,
but those 120 s contained a level-2 merge only in the keyed table. Without level-2 merges (`compaction.merge_factor=256`), at 50,000 events a second for 40 s on a busy machine, it was 0.84, 0.90, 0.73 times.
That comparison favours the key: its rows were rewritten once, and the others 1.6 times. No run was long enough for both tables to reach a steady state.

## What stands in the way of the query floor

The table without a key does not change, so it gets covering, lane, chain and posting indexes and keeps them. The keyed table gets none: changes to random keys give every file a vector.
In one run on a busy machine, the funnel's ratio was 1.8 until those indexes existed, and 8.1 afterwards. The keyed table also stores a sixth more rows, in more segments, and purges replace its cached segments.

The mask is not free either. With 10% of the rows deleted (`ScanBenchmark`, `-Dscan.deletedPercent=10`, one run), funnels took 1.69 ns a row instead of 1.12, and campaign reports 0.66 instead of 0.19.
Almost every run of rows has a gap, so kernels cannot take whole runs.

Closing the gap needs no new stored format. A covering index could subtract the deleted rows, and a funnel index could answer for the users without a deleted row, leaving the others to the scan.
At 200,000 changes a second, though, most users have one.

## Limits

- A table has one publication at a time, of about 1,024 files. It was measured with one writer only.
- Without the time column in the key, a publication under a high rate of changes reads the key columns of the whole table.
- Tombstones with a sequence value never expire.

## Failures and wrong guesses

- Sending masked funnels to the row path gained nothing: 13 ms against 16 with 3 rows a user, 13 against 11 with 10, and equal with 30.
- The key search of `first_row` took 10% of the writer's CPU, because it decoded all key columns of every page whose bounds matched. It now reads the time column first. That gain was not measured alone.
- Zstandard writes past the end of its output in the destination buffer, which set bits in a vector. The check of the row count in the catalog's entry found it.
- A statement's commit searched for its keys without the vectors and kept one stored row for each key, so a replaced row could hide the live one. Two concurrent `INSERT`s after a `DELETE` then stored one key twice.
- After a purge, the cache's dictionaries still had the values of erased rows, because only statements triggered their rebuild.
