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
