# A Kafka disk is unverified until something outside it confirms it

Closes N12 and N204.

## The problem

The catalog's disk generation was the only evidence of a rollback. It is up to 2 s old, stands still in a catalog outage (N12), and is
absent or as old as the backup after the catalog is emptied or restored (N204). Such a disk led with a short log, and intact replicas
truncated to it.

## The rule

A disk starts without its peers only if both hold:

- `LogWitness` confirms it: after a crash, its logs reach the ends in a memory-backed file of the same run. A follower writes an end before
  its next fetch, and a leader before it counts that fetch. A random run id on both sides rejects a witness that an earlier run left on
  this machine. A clean shutdown needs no witness if the present catalog incarnation, which the disk stores, has accepted its generation.
- On the only controller, that incarnation has accepted its generation in any case.

Otherwise `DiskVerification` waits for all nodes, copies the latest metadata log, creates the partitions that this log assigns to the node,
and copies every tail. If the others already lead all its partitions, it rejoins as an outdated disk without waiting. So does an only
controller whose metadata log is behind a broker's.

## Options

| Option | Verdict |
|---|---|
| Wait only for another member of the last writable in-sync set (the plan) | Unsound, by reasoning. The set comes from the local metadata log, which the rollback shortens too, and the cut-off third node never saw it shrink. |
| Compare only if the catalog has no generation (N204's withheld attempt) | Misses a controller that starts after the restore, on a copy that is newer than the backup. The test has both orders. |
| Treat every unconfirmed disk as outdated | After a power failure all nodes would wait for each other to lead. |
| Mark unconfirmed replicas as incomplete | A power failure plus one emptied disk would leave no electable replica. Copying from in-sync peers too makes the mark unnecessary. |
| Sample the log ends every 100 ms | Shrinks the window and does not close it. |
| Find missing topics by listing the peers' directories | With more than three brokers most of them are not this node's. The metadata log says which are. |
| Copy a peer's metadata log by its reported end | One flipped bit would spread to every controller at a reboot. Only batches with a valid checksum count, and a peer with another cluster's disk counts as absent. |

## Cost

- Speed: one seek and one 32-byte write to a memory file system for each append that a replica fsyncs anyway. See "Independent test".
  A start after a crash reads the batch headers of each last segment once more.
- Availability: if a Kafka machine crashes and reboots while another Kafka node is down, and the rest cannot lead its partitions, ingest
  waits for that node or for `kafka.accept_data_loss`, as the catalog does in B7. A container whose `/dev/shm` does not outlast it counts
  as a reboot. So does the first start after an upgrade from a killed process. A crash of the process alone costs nothing.
- Beside an emptied or restored catalog, the only controller waits for all brokers, and so does any node whose machine has rebooted.

## The metadata log

The first witness had only the topic changes that the broker applied, which trail its controller's acknowledgement by one round trip. Three attempts
did not hit that window, but any change without a topic, such as a setting or a block of producer ids, shows the same gap. `WitnessRaftLog` now records
each append before Raft acknowledges it, and the witness begins before the controller starts. A clean-shutdown file no longer overrides a witness,
because a copy can hold that of the run before. Test: `keepsMetadataWithoutATopicChangeAfterSuchARollback`.

## Validation before the start

Closes N402, N403, N420 to N423. The rule above took the disk's own metadata for intact. Now, before any other check:

1. `MetadataLogScan` validates each batch of each snapshot and segment: checksum, consecutive offsets, rising epochs, a snapshot's footer. It validates each copy from a peer too.
2. `MetadataLogRepair` restores headers, overwrites batches from peers, replaces the log, or trims a prefix that a snapshot covers, in that order. Otherwise the node waits.
3. `PartitionIdRepair` compares the directories with that log.
4. `SegmentManifest` compares the data segments with their recorded sizes ([N525](../bugs/bug-N525-segments-lost-after-a-clean-stop.md)).

A repair that is not exact removes the clean-shutdown file, so the rule above decides whether the disk may start alone.

| Question | Decision |
|---|---|
| A torn tail or corruption? | Torn if no batch with a valid checksum follows. The witness or the peers then show whether it was acknowledged. |
| A corrupt id or another topic of that name? | Corrupt if malformed, or if at most 4 of 22 characters differ. Ids are random. |
| A lost directory or a topic created during the shutdown? | Lost if Kafka's checkpoint has a recovery point for it. |
| May the replacement be shorter than the corrupt log? | Only with three controllers and all nodes present, because one controller commits nothing alone. |
| Treat every corrupt disk as outdated? | No. It discards what only this disk has, does nothing for a single node, and two such nodes would wait for each other. |

## Tests

`ReplicaRecoveryTest`: `keepsRecordsAfterSuchARollbackWhileTheirOnlyOtherHolderIsDown` (as leader and as follower),
`keepsANewTopicAfterSuchARollbackAndAReboot`, `continuesWithTwoNodesAfterACrashAndWithTheOverrideAfterAReboot`.
`BrokerRegistrationTest.keepsATopicWhenTheCatalogIsEmptiedAndTheOnlyControllerIsRolledBack`.

## Independent test

**A loss, fixed.** A leader's disk is copied while it has an uncommitted tail. In a catalog outage it truncates that tail, leads again and
acknowledges records. All nodes crash, and this one reboots on the copy. No tail continues its log, so it passed the verification. If Kafka
elected it, 1 of 200 acknowledged rows remained. That took one of four runs with separate processes, because the election is a race.

Waiting at every divergence would deadlock after an ordinary power failure. So the node rejoins as an outdated disk only if it and the peer
are both in the last writable in-sync set of the latest metadata log, and the peer's log ends in a later epoch. Tails are now copied from the
latest log first, because a stale leader's tail would cause the same divergence. Cost, by reasoning: if the power fails between a leader
change and the followers' truncation, and two nodes have diverged, both wait for `kafka.accept_data_loss`.
Test: `keepsRecordsAfterARebootAndARollbackToADivergedLog`. Its first version left the epoch checkpoint current, and failed with the fix too,
because the header repair raised the diverged batch's epoch. Only that version was run without the fix.

**Availability, open.** Node 3 is down, and node 1 crashes and reboots. e72d234 resumes in about 20 s; this version waits for node 3.
The survivors' disks look the same if node 3 returned during a catalog outage, acknowledged records with node 1 while node 2 was cut off,
and node 1 was then rolled back. Fsyncs prove nothing here, since a copy of the disk is just as consistent. Nor does the catalog, which saw none of it.

*Fixed if node 3 was shut down.* A restart needs the catalog, so a node that is known to have stopped cannot return unnoticed. It publishes its generation
after its shutdown, and the running nodes store that on their disks (`StoppedPeers`). A disk with that entry has everything up to the shutdown, and while the
generation is unchanged, every later write reached another node that is present. Cost: one catalog write at a shutdown, or 2 s if the catalog is down.
Test: `startsARebootedNodeOnlyWhileAnotherStaysShutDown`.

*Fixed later if node 3 crashed more than about 12 s earlier* ([B7](../bugs/bug-B7-kafka-reboot-beside-crashed-node.md)). The first analysis: nobody can tell that from a pause or a cut, after which it returns without the catalog. The two histories stay equal as long as any
two Kafka nodes may acknowledge records during a catalog outage. A fenced node would have to be readmitted through the catalog before it acknowledges
metadata. That was not built: it blocks Kafka's Raft thread on the catalog, and stops ingest in another pair of faults instead. A refused connection is no
proof either, because a firewall refuses too. `startsARebootedNodeWhileAnotherStaysDown` is the expected failure under B7.

**No find:** an upgrade from killed e72d234 nodes and a reboot of all nodes under load, each with 1, 3 and 5 brokers; one of five down while
another reboots; five reboots of all nodes around a leader change; a graceful reboot after which two of three return; a restore without
`--clone` beside a running original; `--omit-table` with a view, a grant, an import state and a trimmed topic.

**Produce throughput**, in acknowledged records/s, with three brokers, 100-byte records and alternating runs. The machine's load average was
about 100 on 32 cores, so the noise hides a cost of up to about 20%. The first runs include JIT compilation.

| Records per batch | e72d234 | With the witness | Broker CPU seconds, e72d234 | With the witness |
|---|---|---|---|---|
| 1 | 243, 358, 372, 360, 416 | 290, 342, 280, 326 | 84.1, 44.5, 29.9, 30.1, 29.1 | 72.3, 42.3, 34.6, 31.0 |
| 100 | 13,632, 19,887, 27,488, 26,961 | 13,797, 20,788, 22,715, 27,924 | 29.5, 20.9, 15.3, 14.4 | 29.4, 21.8, 15.3, 14.2 |

**Two leads.** Both were real: a topic re-created after the copy kept its old directory (N320), and a broker that was gone for good blocked the start after a power failure (CH5).

## Second independent test

**Found and fixed.** A fetch during a topic's deletion could record the log's end after `recordDeletion`: once in 6 deletions under load. Since a clean
shutdown no longer overrides the witness, that node then did not restart while another was down. The witness now ignores a deleted log; 15 deletions left no
entry. Test: `LogWitnessTest`.

**No loss.** Node 3 was shut down, and node 1 was rolled back to a copy from a catalog pause. Nodes 1 and 2 rebooted. Node 1 started beside node 2, and waited
beside the returning node 3 alone. In one run node 2 waited for node 3, probably because the pause preceded its record of the shutdown; the script now
waits for both records. Not tried: dropped unsynced writes, five brokers, network cuts.
