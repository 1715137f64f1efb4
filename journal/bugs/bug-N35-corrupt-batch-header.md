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

**The only readable replica.** A writer has nothing to compare it with, and the preceding batch is often trimmed. The bundled broker still
has it, so a leader now checks the headers of every fetch, from the index entry on, and a starting node those that Kafka recovers
(`BatchHeaderRepair`). It restores a base offset if the adjacent batches leave room for exactly that batch, a length if one flipped bit makes
the checksum match, an epoch from Kafka's checkpoint if the adjacent batches agree with that, and the magic byte. This costs one 27-byte read
for each served batch. Tests: `BatchHeaderRepairTest` flips every bit; `CorruptBatchTest.restoresTheCorruptHeadersOfTheOnlyReplica` replaces
a test that expected only an error. A first version missed that a magic byte of 0 fails the seek with another error code, which a run with
separate processes showed.

**The only readable replica of an external Kafka.** The writer withholds each batch that the next one contradicts, unless the preceding
one confirms it (`ValidatedBatchesTest`). For an unexpected epoch, or a lone first batch that does not end the log, it fetches once from
the batch's end (`HeaderProbe`): the broker checks the epoch against its checkpoint, and the next batch must start there. Otherwise the
partition stalls with the cause. That costs two more fetches at the start and end of an old epoch. Tests: `ExternalCorruptBatchTest`.

**Limit.** With `kafka_allow_compacted` and one readable replica, a base offset that is lowered below the position, or raised into a gap,
gives the responses of an intact compacted log: the broker passes over the batch, or serves it in the gap. No client can tell the two apart
at its position, and stored checksums cannot either, because the log cleaner rewrites batches. Expected failure:
`BatchFetcherTest.rejectsABaseOffsetLoweredIntoAGapOfTheOnlyReplica`. A new session does detect an overlap with the preceding batch
([N149](bug-N149-corrupt-last-base-offset.md)).

**Retest** (independent model tester, Kafka and ingest). Under load, with another node down, random header bits were flipped in every data partition
of one node six times, and leaders repaired them; but a writer skipped an intact batch (N91), a compacted topic stalled (N93), and a flip in the
transaction log was not repaired and lost a committed record.

**Retest** (independent model tester, Kafka and ingest). Random header flips in 300 partitions of a single external broker only stalled them, but
after a broker restart a flip in the last batch skipped or repeated records (N149); three external replicas and one bundled node passed that case.

**Later.** Narrowed by [source-positions.md](../design/source-positions.md).
That entry shows why the rest has no fix.
