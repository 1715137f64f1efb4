# Telling a power loss from a rollback

After every machine has rebooted, the catalog and the blob disks have only their bytes. This note derives how many blob nodes must answer
before the catalog may serve ([N383](../bugs/bug-N383-rolled-back-machine.md), [N515](../bugs/bug-N515-power-loss-with-a-down-blob-node.md), [N517](../bugs/bug-N517-lost-blob-node-after-a-power-loss.md)).

## The model

1. A statement is acknowledged while any minority of the `n` blob nodes is down. So only `w = floor(n / 2) + 1` of them may know of it.
2. The catalog's disks may be rolled back, and so may two blob disks. A rolled-back catalog must not serve.
3. A reboot erases all memory, the witnesses included. A disk's copy has every byte of the original, and clocks prove nothing.

## No rule serves beside more than `w - 3` down nodes

Suppose that a rule serves after a power loss while the `d >= 1` nodes of a set D are down, and that `d + 2 >= w`. Choose a set R of at most two further nodes, such that D and R contain a majority M.

| | Run A | Run B |
|---|---|---|
| Until time T | Any history | The same |
| At T | The power fails. | The catalog's disks and those of R are copied. The minority outside M crashes. |
| Then | | A statement is acknowledged, by assumption 1. The power fails, and the copies replace their disks. |
| Restart | All nodes but D | The same |

Every node that starts has its bytes of time T in both runs, and gets the same messages. So the rule also serves in run B, without the statement.
The proof assumes nothing about what is stored. It covers positions, epochs, in-sync sets and any choice of quorums.

| Blob nodes | 3 to 5 | 6, 7 | 8, 9 | 10, 11 |
|---|---|---|---|---|
| Down nodes that any rule can allow | 0 | 1 | 2 | 3 |

`StoreListing` allows exactly these. For an even `n` it used to allow one fewer, because it required a majority of trusted disks where half of them intersect every majority.
A majority must still answer, so that a change of the membership by one node cannot hide a marker without two rollbacks.
With three nodes, one rolled-back blob disk suffices for run B.

## Options

None was built.

| Option | Why not |
|---|---|
| Write to a larger quorum | It drops assumption 1. With three nodes, every DDL and `INSERT` would fail while one is down, as in each rolling restart. |
| Record a down node before writing without it | In run B that record is only on the catalog, R and D. |
| Also store positions on writers, query nodes and Kafka nodes | They can share the machines of R and D. Their disks may all be lost, and a rolled-back catalog does not know those that were added later. |
| Assume that a majority of three catalog members is never rolled back | It drops assumption 2. Volume snapshots of all members are restored together. |
| Detect a copy by inode numbers and change times | A block-level snapshot keeps both. |
| Accept only new Kafka records meanwhile | No query could read them, since its table may lack an acknowledged `INSERT` or `DELETE`. |

What remains is a statement from outside the disks: `catalog.trust_local_state`.

## Empty disks and added nodes

An empty disk knows nothing, and copies its markers from the others. A suspension therefore records the ids of the disks that were registered before it, and a restore takes them from its backup.

- The listing must be complete for those nodes alone too, so added nodes change nothing.
- While a node is down, a replaced disk counts as a further one.
- If all nodes answer, a replaced disk is one of the two faulty disks. From four nodes on, `w >= 3`, so one or two change nothing. Of three nodes, the second faulty disk may be the only other holder: run B with an empty disk in place of D. The catalog waits for the original disk or the override.
- If all the original disks answer, there is nothing left to wait for.
