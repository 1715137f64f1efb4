# Catalog: state size, garbage collection and fan-out

All figures come from a shared 32-core machine at a load average of 25 to 80, so latencies are pessimistic.

## Keeping the replicated state small

Five million files at about 200 bytes are 1 GB, in every member and in every node's replica.

| Option | Result |
|---|---|
| Every commit writes a manifest, as in Iceberg | An object store write, and a read on every worker, in each commit's path. Rejected without a build. |
| Manifests that are rewritten when a file leaves | The state machine cannot read them, so compare-and-swap needs a second protocol. Not built. |
| **Recent files inline, old ones in immutable manifests with a set of removed entries** | Chosen. The client finds a file's (manifest, index); the state machine checks only that entry. |

Inline files are in a persistent binary tree over the buckets, so a version shares almost everything with
the last and a shard's files cost about 1 µs to find.

`AgedCatalogBenchmark`, 2.6 million checkpoints and 5.03 million live files, three alternating rounds:

| | New table | Aged table |
|---|---|---|
| Commit p50, ms | 6.4, 6.7, 9.7 | 6.7, 7.2, 10.7 |
| Files of one shard for the last hour, p50, µs | 1 to 2 | 2 to 5 (67 to 99 before manifests were sorted by time) |
| Restart of all members to the first read, s | 1.4, 1.7, 3.4 | 1.8, 1.9, 2.1 |
| Metadata per snapshot, bytes | 498 | 506 |
| Replica image, KiB | 194 | 661 |
| Files of one bucket for all time, ms | 0.01 | 21 warm, 150 to 540 cold |

The Raft snapshot stayed between 1.0 and 1.6 MiB from day 1 to day 26. The last row is not within 2x and
cannot be: that lookup returns 78,000 files instead of 110, and reads 300 manifests.

## Garbage collection

The reported bugs of similar systems are all races between a cleaner's view and a commit or a reader. We
use no ages of objects and no wall clocks:

- A path holds an upload epoch, and the state machine refuses old epochs. "Fenced and not referenced" is then
  true forever, whenever the listing was taken and whichever leader acts on it.
- Expiry and deletion are separate steps. A heartbeat carries the oldest snapshot that the node has open *or
  could still open*, so a snapshot opened between two heartbeats is safe.
- There is no queue of garbage: it is derived from the stored commits.

The simulation passed 10,000 seeds (4 million top-level steps; 771,000 appends, 260,000 compactions, 30,000
fenced commits, 3.2 million deletions; 558 s on 3 cores). To see that it can fail, we removed eight checks
one at a time, and 100 seeds caught each: the offset comparison, the epoch fence, "could still open",
waiting for all reports after an election, orphans referenced only by recent commits, settlement of a replaced
file, remembering refusals, and removed manifest entries.

## A thousand nodes

`bench nodes`: 1,000 clients in one process, 500 linearizable reads and 10 checkpoints a second. Polls go to
any member, and replicas at the same position share one encoded reply. In two runs all nodes registered in 9
and 12 s, the leader used 0.54 and 0.58 core and the followers 0.26 to 0.35, and together they sent 3.1 MB/s.
Killing the leader marked no other node DOWN. Read p50 was 1.5 and 1.8 ms. The p99 (240 and 620 ms, and 1.7 and
3.5 s across the failover) was measured while the clients' 4,000 threads drove the load average past 130; we
did not separate their scheduling delay from the members'.

With other work on the machine as well (load average up to 216), one run timed out and another needed 90 s to
register. Every client retried every 100 ms, which is up to 30,000 requests a second at a catalog without a
leader. Retries now back off with jitter. The two runs above came after that, but on a quieter machine, so
they do not show what the backoff alone gains.

## The fault runner

Cuts needed to know the sender, which loopback does not tell, so each node has a network namespace inside a
private user namespace; full disks come free with a `tmpfs` each. `libfaketime` would have added a native
dependency, so a Java agent shifts the clock.

As a negative control, `--faults overlap:catalog --set catalog.trust_local_state=true` disables the recovery
gate. The checker then reports lost records, stale and partial snapshots and wrong answers; with the gate the
same seed shows none.

The first run on real machines reported 99 s of staleness. All ten readers had been waiting in their 90 s
socket timeout on machines that lost power, so nothing was observed. The workload now probes on new
connections while no read succeeds. That run (16 machines, 98978ec) had no violation and a measured p99 of
94 s. The second (12 machines, fd9bdc3: power loss of a query node, of a catalog and Kafka node, and of all
nodes; two-way and one-way zone cuts; a destroyed catalog and Kafka node) had no violation in 793,524 records
and 22,512 reads, and freshness p50 5.3 s, p99 30.8 s, max 38.1 s.

Locally, seeds 1 to 15 (300 faults, each on the newest commit of its time) showed no violation. Freshness p99
was 7 to 24 s by seed. The longest delay was 61 s, in an `overlap` that left one usable Kafka node of three.
