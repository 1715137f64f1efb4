# N35: a corrupt Kafka batch header lost or duplicated rows

**Found by** an independent model tester of ingest.

**Symptom.** With one flipped bit in one of three replicas, a lower base offset lost four rows, and a higher leader epoch stopped the
partition as truncated, after which `RESUME INGEST` duplicated rows. A wrong length stalled it ([N37](bug-N37-corrupt-length-stops-replication.md)).

**Cause.** The checksum covers neither field. A first batch may start below the position, and epochs may change, so the writer accepted both.

**Fix.** A base offset or epoch that follows neither from the preceding batch nor from the current leader needs the same header from a
second in-sync replica (`HeaderConfirmation`). Rejecting decreasing epochs was considered: one accepted corrupt epoch would then block
the intact batches of all replicas. A follower's empty response no longer clears the leader's failure.

**Test.** `CorruptBatchTest.confirmsTheBaseOffsetOfTheFirstFetchedBatch` and `fetchesAndReplicatesIntactBatchesDespiteACorruptHeader`.

**Cost.** A second fetch, of up to 300 ms, at the start of a session or stripe, at an old epoch's start and at each gap of a compacted
topic. A paused follower that is still listed as in sync delays that by up to 10 s.

**Open.** If no other replica can answer, the header is accepted, because one-node clusters and services without follower reads must
keep working. Reading the preceding batch would not do, because it is often trimmed.
`rejectsACorruptBaseOffsetOfTheOnlyReplica` is expected to fail.
