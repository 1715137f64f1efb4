# N990: a partition stalls if no replica has all records of the majority (open)

**Found by.** A model developer, in generated logs, as the cost of the fix of [N980](bug-N980-tombstone-ends-replica-vote.md). It was not shown on real brokers.

**How it showed.** 36 of 400,000 logs, in which most replicas had been down, stall with "The replicas disagree". Before, 20 of them silently gave wrong rows.

**Cause.** The vote accepts one replica's version of a batch whole, and each version lacks a record that most have.

**Fix left to try.** Merge the versions.

**Test.** `ReplicaVoteTest.continuesIfEachVersionLacksARecordOfTheMajority` is expected to fail.
