# Bundled Kafka nodes with an empty or old disk

## The problem

Kafka removes a broker that restarts uncleanly from the in-sync set, so one damaged node in a running cluster is safe. Two
cases are not:

1. With a static quorum, a controller votes with whatever metadata log it has, as Ratis does.
2. When all replicas of a partition crash, Kafka waits for the last leader and then elects it whatever its disk holds. The
   others truncate to it. No setting turns this off.

Both come from how the protocols are specified; we did not reproduce the loss with recovery disabled. `KafkaRecoveryTest`
runs the sequence (C stops, A and B acknowledge more, both are killed, B is damaged, B and C return before A). Its logs
show all six partitions leaderless and waiting for the damaged node, with survivors whose logs differ.

## Options

| Option | Verdict |
|---|---|
| Dynamic quorum | An empty disk gets a new directory id and does not vote, but an old copy keeps its id. Does nothing for case 2. |
| Write Kafka's clean-shutdown marker ourselves, since every append is fsynced | The marker also skips the check for torn writes. |
| Treat every restart as suspect and wait for peers | After a whole-cluster restart all nodes wait for each other. |
| Copy longer partition logs from peers before starting | Races with peers that have started and truncate. |
| Detect the damage, wait, and elect the longest log (chosen) | Small, and Kafka's own replication moves the data. |

Each node advances a counter on its disk and then in the catalog, at start and every two seconds. A lower counter on disk
proves damage. Such a node starts Kafka only when the other controllers have a leader and it is in no in-sync set, and it
first copies the leader's metadata log. The leading controller gives a leaderless partition to the live replica with the
greatest (epoch, offset) once fewer replicas are missing than `min.insync.replicas`. That also restores availability when
the last leader never returns.

A copy from the last two seconds before a crash of all replicas is not recognized. `LogTailRecovery` was added later for that
case, and avoids the race above by appending only batches that continue the local log.

## What writers can and cannot detect

A fetch carries the epoch of the last record, and the broker reports divergence. Two holes turned up on review:

- A single node that is rolled back reuses epochs. If its log grows past the committed offset before a writer fetches,
  nothing looks wrong. The node now compares its logs with the committed positions before it serves, and stops those
  partitions itself (`TruncatedLogTest`).
- A deposed leader behind a network cut has a short log, which would stop a healthy partition. Writers do not fetch from
  a leader older than their last record unless its in-sync followers confirm it and that lasts a minute.

A stopped partition is never retried by itself, because a truncated log that grows again would then be accepted.
