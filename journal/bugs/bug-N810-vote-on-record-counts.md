# N810: the replicas' vote accepted a stale version of a partly compacted batch

**State.** Fixed. In some layouts it was a regression of the fix for [N683](bug-N683-stale-follower-skips-committed-batch.md), which lists the cases that no vote decides.

**Found by.** An independent model tester of that fix, on three real brokers.

**How it showed.** The stale replica had 60 records of a batch, and both intact ones the same other 50. The table lacked 40 current records, without an error.

**Cause.** `ReplicaVote.acceptsRemovals` compared record counts.

**Fix.** Each offset has its own vote: a version is accepted only if a majority lacks each record that it lacks.

**Rejected.** Rejecting a version when a majority has another count fails if the intact replicas are at different stages.
Removing the vote: of 26 topics that were built to defeat it, 12 then lost records and 19 had aborted rows.

**Cost.** The writer decompresses each partly compacted batch once more for each response that has it. This was not timed.

**Test.** `ReplicaVoteTest.rejectsAVersionThatLacksARecordOfTheMajority`, and `StaleReplicaTest`, which generates three to five replicas with a stale minority.
Before the fix, 47 of 2,000 seeds lost a current record or saved an aborted one. The other causes among them were [N940](bug-N940-cleared-marker-index-skips-vote.md),
[N941](bug-N941-marker-index-of-another-replica.md) and [N942](bug-N942-vote-of-four-or-five-replicas.md). Now none of 10,000 does. That model had no tombstones, which caused [N980](bug-N980-tombstone-ends-replica-vote.md).

On three real brokers with the layout above, two of six replica orders lost 40 records before the fix, and none after it. The stale replica must be the first follower that is asked.

**Retest** (independent model tester, replica vote). In 7 random runs on 3 to 5 real brokers, 6c826c46 was wrong in 22 partitions and 920a0c5d in none. Timed cleaners showed N980 and N981. Writer CPU time on very large batches was 0 to 50% higher, in single runs.
