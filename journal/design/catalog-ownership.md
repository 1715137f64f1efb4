# Catalog: proving that it is current and the only owner

## Problem

The recovery gate protects the log against a minority of bad disks. With a bad majority it opened anyway,
because "all members answer" is also how a cluster boots. The older state then served, and its collector
deleted every newer file as an orphan, those of the backup included. One flipped bit in a sole member's log
took 13 tables to 0; a stale member with two empty ones took 360 rows to 72. A backup restored into a
second cluster on the same bucket did the same to the first cluster.

All three have one cause: the catalog trusted its own log about a store that other histories can write.

## Detection

| Option | Result |
|---|---|
| Make Ratis fail on a damaged log | A torn last write after power loss would stop the member too, and it misses an old copy of the disk. |
| Add the witness to the gate's lower bound | The witness includes uncommitted entries, so an emptied leader would refuse every candidate. And without a leader there is no node list, hence no blob service to restore from. |
| Compare with the newest backup only | Kept, since it also covers stores without claims. Alone it is a minute late, and cannot tell two histories of equal length apart. |
| One owner object, replaced by a conditional write | The blob service has immutable objects only, and not every S3-compatible server has conditional writes. |
| Serve only under a lease from the store | Cached queries would fail whenever the store does, and the lease would depend on clocks. |
| **Claims: commit a random name, then store an object of that name** | Chosen. A stored name that the log lacks proves another history, whether a rollback, a cloned disk or a restore. |

Raft keeps running in a suspended catalog, and the suspension is replicated state. So nodes register, the
blob service works, statements fail with the reason, and the restore is an ordinary command.

The leader only lists; the state machine compares. A leader that compared by itself would find its
successor's claims after a pause, and suspend a healthy catalog once it was elected again.

## Takeover without a conditional write

The owner writes a backup, lists claims, and only then allows expiry and trimming up to that backup. A restore
writes its claim, and only then lists backups. One of them sees the other. The wait for a running owner is
not needed for safety; it keeps a restore drill from suspending production.

Details that the order alone does not cover:

- Ids after a restore come from the claim's number. Two restores of one backup would otherwise use the same ids.
- A suspended catalog's own state is restored only if it recorded the newest backup. A higher sequence does
  not show that, since it may belong to another history.
- A restored catalog neither trims nor collects orphans before its first backup.

`OwnershipSimulation` passes 10,000 seeds with 58,317 rollbacks and 107,655 restores.

The restore is not automatic. It makes row counts fall until Kafka is read
again, while the cause may be an unmounted volume. Two clusters would also take the store from each other in turn.

## A wrong assumption

We compared a sole member's last entry with its witness, in Raft's order. That test failed once under load.
A sole member needs no vote, so nothing keeps it from appending an entry of a new term before the
comparison, and a truncated log then looks newer. It now has to hold the witnessed entry itself.

## A full store

Expiry used to continue without a backup when the store was full, because only deletion makes room. That
deleted the last backup's files while Kafka was already trimmed. Now blob nodes accept the catalog's
objects into `blob.min_free_space`. [A9](../bugs/bug-A9-full-store-expiry.md) covers stores without such a reserve.

## Large backups

A restore was one log entry of at most 5 MiB, and five tables of 25,000 files exceed that. Passing only the
path would put I/O into the state machine. The backup is now staged in parts of 1 MiB.

## What an absence proves

N382, N383, N395 and the rest of LS10 and LS15 had one cause: something was acknowledged because no evidence against it was in reach.

| Absence | Why it proved nothing | Rule |
|---|---|---|
| No newer claim or backup | The listed disks were rolled back with the catalog | A suspended catalog lists as a restore does, and vouches for no disk |
| No backup at all | Too few blob nodes to be a store | Such a listing fails |
| No user, view or table of that name | The catalog may await its restore | The drop is recorded, and the restore honors it |
| No room for a backup | The restore cannot know of the drop | Nothing is acknowledged without a backup |
| No claim that a bucket lacks | It is a recent copy | A write must reach the member |

Where a new and an emptied cluster have the same bytes, no check at the time of the statement can work. The restore sees both histories, so the check is there.
