# Checkpoints: one packed file, every 10 seconds, without a barrier

## Packed level-0 files against one file per partition and bucket

The usual layout writes a file per (partition, bucket) and checkpoint. To price it, `bench ingest --scenario layout
--duration 10s` stores the same 1.25 million reference rows (one writer's 10 s) both ways on three blob nodes, then reads
them without a cache. Two rounds on a shared, loaded host; byte counts are exact, times are rough.

| | Packed | 500 types x 16 buckets |
|---|---|---|
| Files | 1 | 7,992 |
| Files a day, 16 writers | 138,000 | 1.1 billion (69 million after a shuffle) |
| Bytes a row; three times this crosses the network | 39.7 | 81.9 |
| Encode + upload, which adds to freshness | 1.5-1.8 s + 0.2-0.4 s | 11.2-11.6 s + 8.4-11.3 s |
| Funnel columns, three event types | 55-98 ms, 4.7 B/row | 17-32 ms, 1.05 B/row |
| Campaign columns, all types | 64-65 ms, 4.6 B/row | 523-1,494 ms, 24.9 B/row |

A file per cell cannot keep up: one checkpoint takes twice its interval. It wins only the cold funnel read, by pruning
event types, and the cache reads each byte once for all queries anyway. Packed files were chosen.

`SmallFilesTest` runs 4,000 Kafka partitions over 500 partition values with late rows, and 500 over 60. Two writers
created 14 and 12 files in 7 intervals. The first version of the test sent to every
partition every second, and Kafka's fsync per partition and batch, not the writers, made it five times slower.

## The interval

`bench ingest --scenario steady --duration 120s`, 125,000 records/s into one two-core writer with compaction on, quiet host,
one run each:

| `writer.checkpoint_interval` | 2 s | 10 s | 20 s |
|---|---|---|---|
| Freshness p50 / worst partition's p99 | 1.6 / 2.9 s | 5.5 / 10.0 s | 5.6 / 10.0 s |
| Level-0 files a day and writer | 43,200 | 10,800 | 10,800 |
| Level-0 bytes a row | 48.4 | 41.6 | 41.6 |
| Records a writer core-second | 167,000 | 179,000 | 176,000 |

At 10 s and 20 s the size limit sealed first, after 8 s: with 2 GiB a core it is about a million rows. With 16 writers, 2 s
would make 690,000 files a day and send 16% more level-0 bytes. 10 s meets the 15 s freshness goal, so it is the default.

A fixed timer made the tail of a backlog and every import wait 10 s for nothing. A checkpoint is now also sealed 0.7 s after
the last append. A credit of four such checkpoints keeps the mean at one per interval, so a trickle cannot make a file per
record. Tables with little traffic use only two writers for the same reason.

On a trickle (`--scenario steady --rate 20 --warm-up 10s --duration 150s --writers 2 --cores 1 --partitions 4`, loaded host),
freshness was 5.2 s at p50 and 10.4 s at the worst partition's p99, with 18,400 level-0 files a day.

## Hot partitions

Considered: planned rounds, in which a coordinator cuts all new offsets evenly among writers. Balance is perfect, but
fetching starts only when a round ends, and each file then depends on its neighbours' commits, so one dead writer stalls
all. Not built.

Built: sticky assignment by measured rate, and stripes only where whole partitions cannot be balanced. Stripes are fixed
multiples of a length, so writers need no messages to agree on them. A stripe has its own checkpoint: packed together with
other partitions, two stripes waiting for each other's predecessor could deadlock. It drops its rows once the file is
stored, so waiting holds no memory.

| Three one-core writers | Lag, first / second half | Busiest CPU over mean | Worst p99 freshness |
|---|---|---|---|
| 87,000 records/s, 60% on one partition, loaded host | 832,000 / 767,000 | 1.16 | 11.2 s |
| 377,000 records/s, 90% on one partition, no compaction | 1.13 / 1.11 million | 1.00 | 10.6 s |
| 89,000 records/s, one writer killed and restarted | 971,000 / 917,000 | | 19.0 s (median partition 10.7 s) |

In the second row the hot partition equals one writer's capacity (337,000 records a core-second). The run asked for
500,000 records/s, which the producers did not reach.

With compaction on, a writer core converts about 200,000 records a second, and the hot partition below carries 1.6 to 1.7
times that. `--scenario steady --rate 500000 --hot-share 0.9 --writers 4 --cores 1 --warm-up 20s --duration 35s --set
compaction.level0_delay=10s`, quiet host, writers not pinned to a core:

| Commit | Records/s reached | Highest lag in millions, first / second half | Busiest CPU over mean | Worst p99 freshness |
|---|---|---|---|---|
| 1e618f5 | 381,000 | 1.06 / 1.48 | 1.15 | 10.8 s |
| 1e618f5 | 356,000 | 1.09 / 1.21 | 1.33 | 10.5 s |
| 1e618f5 | 374,000 | 1.06 / 1.62 | 1.08 | 10.7 s |
| b991adf | 353,000 | 1.09 / 1.51 | 1.15 | 11.0 s |
| b991adf | 364,000 | 1.07 / 0.99 | 1.05 | 10.6 s |

A third run of b991adf exceeded a 110 s timeout without figures; the others took 100 to 105 s. Lag stayed under 5 s of
traffic, but its maximum rose in four of five runs, and runs this short cannot show that it is bounded.

**That rise was the measurement.** Lag is a sawtooth of one stripe, up to a million records, plus what arrives while the stripe is encoded,
and each half held only a few stripes. The benchmark now reports the mean and the maximum for each fifth of the time, pins writers, and
trims the topic. The assignment code did not change. All runs have compaction on and one CPU a writer:

| Run | Hot records/s | Highest lag by fifth, millions | Busiest CPU over mean |
|---|---|---|---|
| Five writers, quiet host, commit 0deb5fb, 80 to 100 s, 800,000/s asked | 404,000 | 3.5, 1.9, 2.4, 2.5, 2.1 | 1.14 |
| | 515,000 | 4.5, 2.6, 1.6, 3.0, 2.1 | 1.10 |
| | 495,000 | 3.3, 2.0, 2.2, 2.3, 2.6 | 1.09 |
| Three writers, busy host, 200 s | 78,000 | 0.9, 0.8, 1.0, 1.0, 1.0 | 1.06 |
| Three writers slowed with `-XX:TieredStopAtLevel=3`, busy host, 200 s | 142,000 | 2.6, 2.4, 1.6, 1.5, 1.4 | 1.12 |
| The same without stripes (`writer.split_rate` raised), 40 s; the producers reached only 125,000/s in all | 114,000 | 1.0, 1.4, 1.6, 1.5, 1.2 | 1.99 |

One partition never took much over 500,000 records/s, with 16 producers; the broker's validation and fsync of that partition are the likely limit.
That is about what one writer core now converts, so the writers were slowed to exceed it. In the last row the partition's writer was 98% busy,
which makes 114,000 its limit; the row does not show lag growing, because the producers fell short. A 240 s run at 400,000/s on the busy
host gave no figures: its producers fell behind and the run timed out. A steady load now ends on time and reports the rate that it reached.

With `--add-writer` (100,000 records/s, 80% on one partition, 60 s), a third writer joined and left again. The longest wait of a record was
12.1 s both in the 6 partitions that moved and in the 10 that stayed.

When a partition moves, both writers briefly read it and one commit conflicts. Dropping the whole checkpoint would have
delayed the other partitions, so rows stay in memory until the commit, and a conflict rewrites the file without the lost
partition.

## Added columns

A record produced after `ADD COLUMN` returns must keep the field, but writers learn of DDL late. A linearizable read after
every fetch would do. Cheaper: the checkpoint carries a fingerprint of the definition, the catalog refuses an old one, and
the writer reads at most one interval again.
