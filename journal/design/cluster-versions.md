# Cluster versions and rolling upgrades

## Problem

Every build said 0.1.0, and three upgrades in a row stopped the cluster: the handshake compared one number for equality, and it rose with nearly every release.
Before that check existed, an older program joined and silently dropped the JSON fields that it did not know ([LS12](../bugs/bug-LS12-older-program-joins.md)).
Plans and task messages are positional, so even a new error code breaks an older reader.

## Options

Only the chosen ones were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| What is negotiated | One number for the cluster, in the catalog | A version for each connection: files, log entries and relayed messages have readers that the writer is not connected to. Feature flags: more states to test, and releases are linear. |
| Where it is stored | A property, so that backups, images and relays carry it unchanged | A header field, which every delta of the header would repeat |
| How code asks | A process-wide value | An injected object: the codecs are static, and are called from dozens of classes without a catalog. The state machine alone uses the replicated value. |
| Who activates | The leader, unless `catalog.finalize_upgrade=false` | A command that the operator must remember; `cluster restart` would not be enough |
| A node that is down | Blocks if it last ran an earlier release | Ignoring it: it could not return before its upgrade, which for a catalog member or a replica turns a reboot into an outage |
| A running tool | Blocks, by its heartbeats | Ignoring it: an import of hours would fail at the activation |
| An old node that returns | A file in its data directory, the handshake, and a halt at the log entry | The handshake alone. After a rollback of all nodes nobody refuses, and a catalog member takes a log that it cannot decode for a damaged one. |

The file is empty and has the version in its name, so that a disk without free blocks does not stop a node at the activation.

There is no minimum version yet: a build keeps the writers of every version since 6. The handshake carries a lower bound, so a later release can drop some.

## Evidence

`RollingUpgradeTest` compiles a next release from the current sources. Its task messages have another header, and its data files another directory; the current build reads neither.
On 11 processes, it upgrades and rolls back four nodes, runs `cluster restart`, waits for the activation and starts old nodes again. Two clients check in every answer that each partition has a gapless prefix of its records.

| Run on 8 idle cores | Records | Queries | Failed or wrong | Seconds |
|---|---|---|---|---|
| 1 | 96,800 | 1,851 | 0 | 95.5 |
| 2 | 96,300 | 1,863 | 0 | 96.1 |
| 3 | 93,200 | 1,808 | 0 | 92.3 |

The restart takes 40 s of that, 11 s of them the pause between query nodes, and the activation followed the last node by 8 s.

Once each, outside the test suite:

- After the activation, five nodes were killed and started on the old build. The start failed with the refusal. With the version files deleted, the catalog member halted at the log entry. The next build then had every row.
- With three Kafka nodes and `catalog.finalize_upgrade=false`, all 13 nodes were upgraded under load and stayed at version 6. The rollback of all had reached the last node when the test's limit of three minutes for a command ended it, on 3 overloaded cores.

**Wrong guess.** A single member without its version file was expected to halt at the log entry too. It applies nothing until a leader tells it the commit index, and the others refuse its handshake, so it only stays unready.

## Old imports and drops

The design review proposed one eager upgrade step for both. It was not built:

- An unfinished import through Kafka can be confirmed only against its file (`SentRecordCheck`), which no node has. An eager step would have to trust offsets, which brings back N205, or refuse every such import.
- The verdict on an old drop depends on the renames in the transaction of the new `CREATE TABLE`. A restore can also bring old values back at any time, so the code would stay, and only run earlier.

The checks of drops moved from `TopicLifecycle` to `LegacyDrops`, so each migration is one class that can be deleted whole.

## The list of serialized types

Taking every class literal of a record as a root gave 404 lines, among them the SQL commands and the binder's relations, which no node sends. Requiring a call of a method that takes a class, and omitting the binder, leaves about 330.
