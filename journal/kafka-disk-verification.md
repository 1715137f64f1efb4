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

- Speed: one seek and one 32-byte write to a memory file system for each append that a replica fsyncs anyway. Not measured.
  A start after a crash reads the batch headers of each last segment once more.
- Availability: if a Kafka machine crashes and reboots while another Kafka node is down, and the rest cannot lead its partitions, ingest
  waits for that node or for `kafka.accept_data_loss`, as the catalog does in B7. A container whose `/dev/shm` does not outlast it counts
  as a reboot. So does the first start after an upgrade from a killed process. A crash of the process alone costs nothing.
- Beside an emptied or restored catalog, the only controller waits for all brokers, and so does any node whose machine has rebooted.

## Still possible (by reasoning; none was reproduced)

- A reboot plus a rollback across a truncation: the copy has a diverged tail, and within the undetected window the node truncated it,
  became the last leader and acknowledged records. No tail continues that log, and it looks like a leader elected with an uncommitted
  tail. With a witness this is detected. Waiting at every divergence deadlocks after an ordinary power failure.
- The witness has the metadata that the broker applied, which trails its controller's acknowledgement by one round trip.

## Tests

`ReplicaRecoveryTest`: `keepsRecordsAfterSuchARollbackWhileTheirOnlyOtherHolderIsDown` (as leader and as follower),
`keepsANewTopicAfterSuchARollbackAndAReboot`, `continuesWithTwoNodesAfterACrashAndWithTheOverrideAfterAReboot`.
`BrokerRegistrationTest.keepsATopicWhenTheCatalogIsEmptiedAndTheOnlyControllerIsRolledBack`.
