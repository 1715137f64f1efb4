# N148: a deposed leader of an external Kafka stopped a healthy partition

**Found by.** An independent model tester, client histories.

**How it showed.** One of three unmodified brokers was cut from the other two. A restarted reader stopped its partition as
truncated, and `RESUME INGEST` duplicated every row. Readers that were already connected to that broker saw no new records.

**Cause.** Kafka's client prefers a connected broker for metadata, so the reader asked only the deposed leader. An older epoch
that lasted 60 s counted as a rollback, because a bundled broker stops after 30 s without metadata. An unmodified one does not.
`DROP TABLE` had the same assumption.

**Fix.** Before a reader accepts an older epoch or a missing offset, every in-sync follower must accept a fetch with the leader's
epoch. A deposed leader cannot shrink its in-sync set, so its successor is asked and refuses. Taking the highest epoch among the
brokers that answer was rejected: it fails if the reader reaches only the deposed leader. An idle reader connects to the followers,
so that its periodic metadata request reaches them. `DROP TABLE` never takes an end offset from a leader older than another
broker's metadata; it covers the saved records instead.

**Test.** `BatchFetcherTest.switchesFromADeposedLeaderToItsSuccessor`, `switchesFromAnIdleDeposedLeaderToItsSuccessor` and
`reportsNoMissingOffsetWhileAnInSyncFollowerIsUnreachable`; `StartOffsetTest.omitsTheEndOffsetOfADeposedLeaderThatKeepsAnswering`.

**Cost.** One empty fetch from each follower before a partition stops. While an in-sync follower is unreachable, such a partition
is stalled instead. A reader holds a connection to each follower of an idle partition.

**Limit.** A `DROP TABLE` that reaches no broker but the deposed leader still takes its end offset after 60 s.

**Retest** (independent model tester, Kafka and ingest). Twenty tables left a deposed external leader within 90 s with exact rows, and deleted offsets
still stopped a partition; but a truncation seen while a follower was unreachable was forgotten for a position without an epoch (N183), and a follower
that refuses the login restarted all readers (N184).
