# File layout: one packed file per checkpoint, key first

**Problem.** Table formats usually write one file per (partition value, bucket) and checkpoint. LogLake packs all of
them into one file sorted by key. Both choices give up pruning by partition value; this entry measures the price.

**Method.** `LayoutBenchmark` in the format module's tests writes the same reference rows both ways with the same
encoder, then reads them cold from memory and counts requests, bytes and thread CPU time. The partitioned layout
reads only the funnel's three event types and needs no `event_type` column. Last of three runs, on a busy machine.

## Level 0

One checkpoint of 1.49 million rows (`125000 12 0 16`). Scans are summed over 200 readers of one slice each.

| | Packed | 500 types x 16 buckets |
|---|---|---|
| Files | 1 | 7,997 |
| Files a day at 2 million rows/s | 116,000 | 927 million |
| Stored B/row (sent once per replica) | 40.2 | 77.8 |
| Sort and encode, ns/row | 832 | 3,533 |
| Funnel: requests, MB, CPU ms | 800, 10.8, 55 | 1,872, 9.8, 82 |
| Campaign: requests, MB, CPU ms | 600, 10.1, 56 | 248,467, 322, 1,584 |
| Lookup: requests, KB, CPU ms | 4, 95, 0.5 | 867, 1,678, 10 |

Packed wins everything except 9% of the funnel's bytes. Freshness was not run on a cluster; it follows from the
counts. A partitioned checkpoint takes 5.3 s to encode where a packed one takes 1.2 s, and then needs 24,000 synced
replica writes where the other needs 3. Staying under a million files a day would need a checkpoint every
11.5 minutes even with a single writer.

## Compacted files: key first or partition first

3.6 million rows of 15 minutes at a low rate, which has whole sessions as a level-2 file does (`4000 900 2 1`).
Partition-first is emulated by one file per type. That overstates its index and dictionary costs, most of all for
lookups; one file sorted by type would still read a page of every column for each type.

| | Key first | Partition first |
|---|---|---|
| B/row | 33.3 | 40.9 |
| Sort and encode, ns/row | 724 | 1,242 |
| Funnel: MB, CPU ms | 11.0, 57 | 1.8, 6.2 |
| Campaign: MB, CPU ms | 9.3, 65 | 20.1, 82 |
| Lookup: requests, KB, CPU ms | 4, 174, 1.2 | 1,271, 10,424, 46 |

This is a real trade-off. A cold three-step funnel reads 6 times less partition-first. Campaigns read 2.2 times
more, lookups 60 times more, and storage misses the 35-byte limit. The mix reads the key and time columns in full
anyway, for campaigns, and then the funnel adds only `event_type` at 0.75 B/row. Key first stays; see
[sort-order.md](sort-order.md) for the warm side.
