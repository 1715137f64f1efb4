# N810: the replicas' vote accepts a stale version of a partly compacted batch

**State.** Open. In some layouts it is a regression of the fix for [N683](bug-N683-stale-follower-skips-committed-batch.md).

**Found by.** An independent model tester of that fix, on three real brokers.

**How it showed.** The stale replica had 60 records of a batch, and both intact ones the same other 50. The table lacked 40 current records, without an error.

**Cause.** `ReplicaVote.acceptsRemovals` compares record counts, and reads the last response.

**Why the vote stays.** In 26 topics that were built to defeat it, 15 lost records and none had aborted rows. Without it, 12 lost records and 19 had aborted rows. It also fixes the plain cases of N410 and N683.
In the tester's final layout, however, four of six topics were exact without it.

**Fix left to try.** Vote on record offsets: accept a version only if a majority lacks each offset that it lacks. That needs the records of each rewritten batch to be decompressed.
Rejecting a version when a majority has another count fails if the intact replicas are at different stages.

**Test.** `ReplicaVoteTest.rejectsAVersionThatLacksARecordOfTheMajority` is expected to fail.
