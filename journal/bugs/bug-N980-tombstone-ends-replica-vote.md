# N980: an expired tombstone ended the replica vote, and a stale replica's response was read

**State.** Fixed. It was a regression of the fix for [N810](bug-N810-vote-on-record-counts.md).

**Found by** an independent model tester of that fix, on three real brokers.

**How it showed.** One intact replica had expired a batch's tombstone, the other had removed a superseded record, and the stale one lacked the 40 current records. The table had 40 aborted rows instead of them, without an error.

**Cause.** Each version lacked a record that the two others had, so the vote was abandoned. The next confirmed response was then read whole, whatever the recorded votes were.

**Fix.** The tombstones of a partly compacted batch have no vote. An abandoned vote only stops waiting for missing votes: a response is still refused if it lacks a record that most responses have,
and a transactional batch before a gap is still omitted if most lack it. Such a refusal clears the marker index, which may contradict the only acceptable response ([N941](bug-N941-marker-index-of-another-replica.md)).

**Cost.** If every version lacks a value that most have, the partition is `stalled` ("The replicas disagree") until a replica's log cleaner changes the vote. In the model, that needs most replicas to have been down for longer than `delete.retention.ms`.
Of 400,000 such seeds, 36 stall. The vote on record counts was wrong for 20 of them, and exact for 16, four of which have only one stale replica.
With two or three stale replicas of four, both votes are often wrong, and on different seeds: 81 of 2,000 seeds of all replica counts now, and 73 with record counts.
The rejected records of a table can still lack a tombstone, or have an aborted one.

**Failed attempt.** Refusing a version that lacks a record of only half of the replicas stalled many more of those logs, mostly with four replicas.

**Not tried.** Merging the versions of a batch would avoid the stall, which is [N990](bug-N990-no-version-has-all-records.md).

**Test.** `ReplicaVoteTest.appliesTheRecordedVotesAfterAbandonment`, and `StaleReplicaTest.readsEachCurrentRecordDespiteTombstonesAndEmptiedBatches`.
The layout is rare in that model: 4,000 consecutive seeds did not show it. Of 600,000 seeds, 604 have no version with all records of the majority. Of those, 13 failed before the fix, 16 with the vote on record counts, and none fails now.

**Retest** (independent model tester, replica vote). On five real brokers, random healthy topics and topics with one stale replica were exact under faults, where 6c826c46 lost up to 6 records and stored up to 270 aborted ones. It found N1030.
