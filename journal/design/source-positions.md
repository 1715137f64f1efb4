# A source position names content

## Problem

A position was a topic id, an offset and a leader epoch. Kafka reuses all three: a broker on an older copy of its disk repeats epochs (K1),
Kafka before 2.7 checks none (N217), and before 2.8 every topic has the id zero (N171, N202). A stop also stored its resume offset, which was
wrong once the intact disk returned (N190), after two unclean elections (N218), and below an open transaction (K2). Each earlier attempt
traded duplicates for a silent loss, because two different histories left the same stored state (N149, N183, N190, N227).

## Design

**Fingerprint.** A position holds the offset range, CRC and timestamp of its last batch. `BatchFetcher` fetches that batch from each
replica once for each connection and leader epoch, at a gap of the only replica, and before each response of a topic without an id ([N610](../bugs/bug-N610-recreated-topic-without-id.md)). `CommitValidator` compares the start of each range,
which replaces the stripes' epoch comparison. `DROP TABLE` and `kafka_start` store fingerprints with their offsets.

**`RESUME INGEST`** stores nothing in advance (`PositionResolver`). If the fingerprint matches, it clears the stop. Otherwise it searches
the log for the first unread record. A sampled record is:

| Result | Evidence |
|---|---|
| Saved | A row with its offset has its broker timestamp. With producer timestamps: a consistent time, and equal values in the row's non-NULL columns, under any `epoch_unit`. |
| Unread | Every reading of that offset left a different row; or it is beyond the reported divergence; or the broker appended it after the last saved batch. |
| Unknown | Anything else: an expired, deleted or aborted record, a value in a dropped column, a difference only in a renamed one. |

If an unknown record precedes the first unread one, that offset is accepted only at the end of a leader epoch that the table read, with no
newer timestamp before it. Otherwise the statement fails with `55000`, and the operator states `PARTITION p OFFSET n`.

**Transactions (N138, N186).** From an external Kafka, the fetcher releases a transactional batch only after it has seen its marker (see "Searching
for the marker"). The position lists each open transaction with its outcome and producer epoch. The opposite marker, or data of another epoch without
a marker, stops the partition. A stripe does not know that list when it reads, so it is checked and merged just before its commit.

**Migration.** The new fields are absent from old JSON, and `resumeOffset` is ignored. A writer that starts a session at an old position
fetches its batch, and commits the fingerprint as an empty range if the epochs agree. An old stopped position is resolved by its rows.

## Options and wrong guesses

- **Bisection**, as first planned, needs one table scan for each step, because nothing indexes `_source_offset`: 30 scans for 10^9 offsets.
  Sampling 16 intervals of 8 records needs 7, and all partitions share them.
- **"With no saved rows, use the broker's divergence offset"** repeats N218 if the rows were deleted, and K1 if the log is still short. It
  became the narrower rule above.
- **Comparing only values** would take a record that is produced again at its old offset for the saved one. Equal records are two rows (C12),
  so the timestamp counts too.
- **Checking the batch within the regular fetch** would save a request. If that batch is an abort marker, the response lists its transaction,
  and dropping the marker would hide the producer's next one. The check is a separate probe.
- **`KafkaChannel.equals` compares node ids**, so the first version saw no reconnect. `reportsAReusedLeaderEpochAfterAReconnect` found it.
- **Deleting `LogDirectory.stopTruncatedPartitions` opened a loss** (found by reading): until a reader noticed the rollback, `TopicTrimmer`
  could delete the new records below the position. It now checks every table's fingerprint first.
- **A matching fingerprint is not enough after a resume.** If the intact disk returns before a new record is saved, the common batch matches,
  and the lost records would be read twice. Such a position keeps the lost batch's timestamp, and stops at a next batch that is not newer.
- **A running reader hung after a rollback**, in a run that upgraded a real cluster. Its last metadata, from the broker's shutdown, had no leader
  and a higher epoch, and Kafka's client ignores lower ones. The fetcher is now replaced once the brokers have reported a lower epoch for 5 s.

## Cost

- Speed: one more fetch for each partition after a start, reconnect or leader change; it replaces the second replica's confirmation of the
  first batch. Trimming fetches 64 KiB two or three times for each partition and table. A position grows by about 100 bytes of JSON.
- Throughput is unchanged. `bench ingest --duration 40s --rounds 5 --cores 2 --no-compaction`, alternately at a load average of 18 to 98 on 32 cores, gave medians of
  465, 466 and 462 thousand records a writer core-second for e72d234 (rounds: 372 to 522), and 484, 466 and 469 for 8136ba80 (418 to 525). Single rounds
  were too noisy to compare: 525, 448 and 373 against 449, 359 and 442.
- `RESUME INGEST` after a truncation reads two columns of every file in each round, on one query node. On a very large table, state the offset.
- Availability: `RESUME INGEST` needs the leader of each stopped partition, and may need an offset. A rollback of the only bundled node is
  noticed by a writer, not at the node's start; a running writer whose leader epoch went back is `stalled` for about 10 s first. A producer
  that sets old timestamps can need a second `RESUME INGEST`. A position at the log start stops if a crash of an external Kafka lowers that start ([N601](../bugs/bug-N601-crash-lowers-start-offset.md)).

## Searching for the marker (N138)

The first version held up to 16 MiB of batches until their markers arrived. It trusted the index beyond that, behind an open transaction, and while
readers waited for memory. `MarkerIndex` replaces that buffer. If over half of a response lacks its markers, a `READ_UNCOMMITTED` probe reads on and
keeps only the markers, and the batches are fetched again. This is the withheld attempt of N138, with its three objections removed:

| Objection | Answer |
|---|---|
| Each stripe repeats the search | The index outlives the cursor. Its size follows the producers and the aborts, not the commits. |
| A partition without a commit moves to another writer, which starts again | The writer's stall report has the search offset, and the coordinator counts a new one as progress. |
| A marker can be beyond the last stable offset | Searches are separate requests, which alternate with a broker's other fetches. |

Cost: a transaction of an external Kafka that exceeds a response (2 MiB) is fetched twice, and once more by each further writer of its stripes. The
bundled broker derives the aborted transactions from the markers itself, so its readers do not search. With an unmodified broker, three writers, stripes and
five faults in 90 s, 128,000 rows of five uncompacted topics equalled a `read_committed` consumer's.

## Equal records in a reused leader epoch (K1)

The table has read `0:x 1:x` in epoch 1, and the log is now `0:x` in epoch 1. Either Kafka lost the last record, or it lost both and a producer sent
`x` again. The right offsets are 1 and 0, and with producer timestamps the two logs can be equal in every byte. So `RESUME INGEST` refuses, and names
the likely offset, unless the record before that offset has a broker timestamp or is in epoch 0 of the same unique topic id. A truncation starts a
leader epoch, so that one is never reused. Cost: most truncations of a `CreateTime` topic need a stated offset.

## What no reader can fix

Each has an expected failure, and needs an external Kafka.

| Id | Two histories with the same log and position | Why a stop does not help |
|---|---|---|
| N35 | The position follows `3:d`, which log compaction has removed, and the only replica has `0:a 1:b 6:z`. Either `b` was always at 1 and is saved, or a bit flip moved an equal record from 5 after the cleaner removed the first. Likewise for `0:a 5:b 6:z`. A checksum for every saved batch would not separate them. | The log is a valid compacted one, so the operator has no more evidence than the reader, and could only resume. Every intact single-replica topic would stop whenever the cleaner overtakes a writer, which is what `kafka_allow_compacted` accepts. |
| N149 | The only replica ends at offset 4, below the position 6. Either it lost its tail, or the unread batch `6:gh` became `2:gh`. Fetches from the position are equal. An earlier fetch can show the overlap, but not once retention or Kafka's recovery has removed that segment. | The partition does stop, and `RESUME INGEST` is the documented acceptance of lost records. No offset selects `gh`, and Kafka gives 6 and 7 to other records. Two attempts to report corruption instead failed (see the bug's entry); at best they give a stall that no statement ends. The error now says that records beyond the position are not saved. |
| N186 | A producer's batches `x y` are followed by one commit marker. Either they are one transaction, or `x` was aborted and Kafka dropped that marker. If the producer epoch rises between them, the loss of a marker shows, but not its outcome. | With one epoch, every intact transaction of two batches would stop. With a rising epoch the partition stops before the transaction (see the last section). |

If retention or log compaction removed or rewrote the last batch, only the epoch is checked. So it is for an old position until its first session.

## Independent test

Three regressions were shown on running clusters, and fixed. Each has a test in `ResumeIngestTest` that failed before.

| Find | Cause | Fix |
|---|---|---|
| With aborted transactions, trimming failed, and `RESUME INGEST` failed with "The transaction index is corrupt". | Lookups fetch `READ_UNCOMMITTED`, whose response lists no aborted transactions, and compared that with the markers. | Lookups check no markers. |
| `RESUME INGEST` repeated rows (118 for 89) if a producer's clock was ahead. | A rejected record has the writer's time, so its later timestamp counted as a difference. | With an equal payload, the result is unknown. |
| It skipped equal records with past timestamps (70 rows for 90). | An equal row outweighed the broker's divergence offset. | Beyond that offset, a record of a later epoch is unread; any other equal one needs a stated offset. |

Runs:

- Twice, 3 brokers and 3 writers under 12 kills and restarts in all: Java and librdkafka transactions (aborted, abandoned, over 16 MiB), five
  codecs, stripes, retention, log compaction, `DROP` and `CREATE TABLE`. No partition stopped, and 384,000 rows equalled a `read_committed` consumer's.
- After the fixes, 209 resumes of 70 random tables over three rollbacks. 142 needed no offset. 67 failed with `55000`, mostly for deleted rows,
  a dropped or replaced column, or an aborted transaction just before the truncation. One skipped a rejected record (K1, fixed since).
- Idle partitions whose last batch was trimmed, deleted or aborted, and a `DROP TABLE` within an open transaction, across a crash of the broker.

Not tried: paused or partitioned nodes, unclean elections among several brokers, Kafka before 4.4, tiered storage, an upgrade under load, and
throughput. By reading, `TopicTrimmer` warns in every pass while retention has removed the last saved batch of a topic that LogLake created.

## Independent test of the marker search

| Find (a lasting stall, no loss) | Cause | Fix, tested in `MarkerVerifierTest` |
|---|---|---|
| A 5 MB transaction in tiered storage with a read quota of 200 kB/s gave no row in 75 s. | Each reported delay ended the search, and the next fetch at the position consumed the quota. | The search survives empty responses. The rows took 44 s. |
| After Kafka lost records beyond the position, an intact batch was reported as corrupt. | The search continued at the old end of `MarkerIndex`, within a new batch. | Such a response clears the index. |

No find: 240 MB of interleaved transactions of 12 producers (541 MB fetched), and 69,000 rows with stripes while writers and the external broker were killed.
The compacted topic of that run had no duplicate or aborted row. It lacked 1,611 records that a live consumer saw.
A repeat on e6de64a2 (four faults in 90 s) lacked 2,687 of 15,064. None of them was still in the log, and each had a later committed record or tombstone
of its key. All 570 records that remained in the log were in the table, so log compaction explains the difference.

## Stopping before a transaction without a marker (N186)

The argument for N186 holds only for a constant producer epoch. With a rising one, the first stop came at the producer's next transaction, after the rows
were saved or omitted. The marker search has passed that point before the first row is converted. So `MarkerIndex` flags the batches that data of another
epoch follows without a marker, and the writer stops before the first. A marker of any epoch (timeout, fencing), a gap or an emptied batch (log compaction)
prevents the flag. These are the conditions of the later stop, which remains for the bundled Kafka, so no intact log stops that did not stop before.

The stop lists the transaction, and `RESUME INGEST` at that offset copies it into the position as resumed. The next marker's outcome then applies, as for any
consumer. Both new fields are absent from old JSON.

The first version (344fc286) marked a resumed transaction with epoch -1. A review found that one resume then also accepted a directly following transaction
without a marker, and that a gap or a stripe of a compacted topic needed another resume. A resumed transaction now keeps its epoch and survives both.

`MissingMarkerTest` writes logs directly into an unmodified broker. It covers whole partitions and stripes, new writers between the stop and the resume, offset 0,
a stated offset, and generated intact logs with the marker epochs of both transaction versions and a trimmed start.

Cost: one map lookup for each transactional batch, and no further fetch. The stop comes earlier, so it also holds back the other producers' records in that range.
Not detected: a constant epoch, a gap between the two transactions, and a next transaction without a record in the partition.
