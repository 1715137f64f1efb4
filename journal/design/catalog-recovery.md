# Catalog: transport, reads and recovery

## Problem

Ratis loses acknowledged writes when a member restarts from an empty or old directory and forms a majority
with a member that was behind. A gate is needed, but a member cannot tell an old disk from a current one,
and a gate that is always closed after a restart stops the cluster whenever one other member is down.

## Transport

Ratis's gRPC transport would need a second port, its own TLS and authentication, and an interceptor for the
gate. `RaftServerRpc` has three calls that matter, so we implemented it over our RPC layer in about 100
lines. Every Raft message now passes our code, which is also where we flush the directory that Ratis does
not flush after renaming its vote file or creating a segment.

## When may a restarted member vote?

| Option | Result |
|---|---|
| Only after it has caught up with a leader | A whole-cluster restart never elects one. |
| Only after all members have answered | Safe, and it covers bootstrap. But with one of three down, a crash of either other process stops the catalog until the first returns. |
| The same, with a timeout after which it trusts its disk | The known sequence loses 10 of 20 commits again, only later. Rejected. |
| Recognize a restored directory by inode and ctime | Misses `rsync`, which leaves unchanged files alone, and block-level snapshots. Not built. |
| Record the in-sync set in the object store before each degraded commit | Complete, but the object store finds its nodes through the catalog. Not built. |
| **All members, or a witness in `/dev/shm`** | Chosen. |

The witness is the term and flushed log position, written (no fsync, one 32-byte write) before any message
that reveals them. No copy of the disk includes it and a reboot deletes it. So a process restart is proved
safe locally, and anything else falls back to asking the peers. What remains for an operator is a *reboot*
while another of three members is unreachable: that is indistinguishable from the losing sequence.
`catalog.trust_local_state` exists for it and is off for that reason.

Refusing votes is not enough. A rolled-back member has also forgotten its term, and would acknowledge
appends of a deposed leader. The gate therefore holds a lower bound of (term, last entry) and filters
appends too. The same rule needs no special case for bootstrap, where the bound is zero.

Ratis ignores the vote of an empty member when the candidate knows of a commit. With two empty members and
one intact that would block the only correct leader, so replies omit the field that it looks at. With the gate in
place, commit index entries (`log.metadata`) protect nothing more, and we turned them off to save one
replicated entry per commit.

## A reboot while another of three members is down

Member A is down, B has rebooted with an intact disk, and C has run throughout. We looked for a rule that
lets B and C continue, and found none that is safe. This sequence looks the same to both:

1. All three hold entries 1 to 10. B's disk is copied.
2. C is cut off. A and B commit entries 11 to 20, and a client on A's machine sees them.
3. A's machine fails. B reboots from the copy. C's network returns.

B and C hold exactly the bytes that they would hold had step 2 committed nothing. Any rule that continues in
the harmless case loses entries 11 to 20 here.

| Further evidence | Why it is not enough |
|---|---|
| A clean-shutdown marker or boot id on the disk | The copy has it too. |
| C was the leader | A and B can elect another during step 2. |
| The replicas of all reachable nodes | The nodes that saw the commits may be the minority that is down. They can prove a loss, and do, but not its absence. |
| Claims and backups in the object store | They follow a commit by seconds. |
| Record "C is behind" on a majority of other nodes before committing without C | With three machines that majority is A and B again. With more, those nodes are voters: a five-member group under a second protocol. |

So three members wait for A, and we recommend five. There, three recovered members bound a rebooted one while
a fifth is down (`CatalogRecoveryTest.recoversRebootedMemberOfFiveWhileAnotherStaysDown`).

## When may the next member stop?

`CatalogRecoveryTest.catchesUpDamagedFollowerFromSnapshot` failed in two of four full runs: after it stopped a second member,
the restarted one still waited for its peers. The test took "has the latest snapshot id" for "has caught up". A member
with a damaged log loads that id from its own Raft snapshot, before it has probed anyone. Ten or more extra log entries
after the last commit put that commit into the Raft snapshot, and 5 of 8 runs failed.

| Option | Result |
|---|---|
| Open the gate once the state equals that of the one peer that answers | Unsafe: it is the sequence above. |
| Take a witness that is ahead of the disk as the lower bound | Does not remove the race. If the stopped member was the leader, the remaining one may lack the witnessed entry, which may have been committed. Not built. |
| **Report recovery, and stop the next member only after it** | Chosen. 24 of 24 runs pass with the extra entries. |

`/ready` had the same fault. It asked only the node's catalog client, which the other two members can serve, so a
rolling reboot could stop a second member too early. It now also needs `RaftMember.hasRecovered`.

## Linearizable reads

The plan was Ratis's read index. Reading `ReadIndexHeartbeats` (3.3.1) showed that it skips the quorum
round when the commit index was confirmed before, so an idle deposed leader answers with stale state until
it steps down. It also costs two round trips. Instead the client asks all members at once and needs the
leader plus a majority without a later term: one round trip, and it finds the leader as a side effect.
A leader lease would be as fast but depends on clocks.

The first version waited for the applied index with `BaseStateMachine.queryStale`. All tests passed, but
`bench nodes` showed a read p99 of 2,103 ms against a p50 of 1.5 ms: those futures are completed only when
the same index is applied twice, so such reads ran into their timeout and were retried. We keep our own
futures now.

## Elections on a slow disk

Five concurrent tests once elected no leader on a loaded CI machine. Limiting the tests to two cores did not
reproduce that. Delaying every `fsync` through `LD_PRELOAD` did: a vote needs three flushes in a row, the
candidate gives up after 1 to 2 s, and the next term starts the flushes again. We cannot show that CI failed
for this reason, but the symptom is the same.

Ratis fixes its timeouts at start. So a member that sees five terms without a leader restarts its Ratis
server with twice the timeout, up to eight times the setting. One run each, three members:

| Delay per flush | Before | After |
|---|---|---|
| 400 ms | First commit after 18 s | Not run |
| 700 ms | No leader in 70 s | A stable leader after about 35 s, first commit after 60 s |
| 1,000 ms | No leader in 70 s | A leader, but commits exceed the client's 4 s call timeout |

That restart first shared the 2 s delay of a failed member, and `electsLeaderWhenVotesAreSlowerThanElectionTimeout` once exceeded
its 30 s on an overloaded machine. Seconds to the first commit in that test, 96 runs each:

| Restart | Median | Maximum |
|---|---|---|
| After 2 s, with twice the timeout | 10.4 | 16.6 |
| **At once, with twice the timeout** | 6.4 | 10.8 |
| At once, with three times the timeout | 3.9 | 12.0 |

Tripling leaves the worst case, and makes later failovers slower.

## Other findings

- Ratis's leader does not resend to a wiped follower while no new entry exists, because it keeps the old
  match index. An idle leader appends an entry every 2 s, which also stores the catalog time.
- One run of the recovery test left a follower that never applied anything. When the first
  leader is deposed before it replicates entry 0, the next leader's heartbeat has no previous entry, which
  Ratis counts as a match at index 0: the follower commits the stale entry and then rejects the real one
  forever. We clamp the commit index of such requests (`RatisInstanceTest` reproduces it).
- Bit flips in `bench faults` showed that Ratis starts with a damaged member list or snapshot digest, and
  that a damaged digest stops its deletion of old snapshots. We validate the first two and delete ourselves.
- A leader whose port is blocked still replicates over its outgoing connections, so Raft keeps it while no
  client can reach it. Members now probe whoever sends them messages and refuse a peer that they cannot call.
- A failed snapshot installation is retried without delay; the transport waits 1 s.
- `ratis-metrics-default` is needed at run time although nothing reads its meters.
