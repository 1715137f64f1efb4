# N326: a librdkafka producer's first batch was reported as delivered and never stored

**Found by** an independent model tester. 53112ab3 has it too.

**How it showed.** Producers that began to write to a partition during a rolling restart, or while a disk was full, lost a few records without an error. Committed transactions lacked them too.

**Cause.** Batch 1 gets a retriable error, the fault ends, and batch 2 is already in flight. Kafka accepts any sequence number from a producer that the partition does not know. librdkafka takes that success for proof that batch 1 was stored.

**Fix.** `UnknownProducers` makes the leader answer an unknown producer's batches with the retriable `NOT_ENOUGH_REPLICAS`, unless the sequence number is 0 or the producer has gone back to one that is not after the last refused one.
A producer begins its retries with its earliest unacknowledged batch, so that batch is stored first. The permission holds for one append. A full disk refuses requests before their batches are seen, so it withdraws all permissions; the first version missed that.

| Option | Verdict |
|---|---|
| Refuse with `UNKNOWN_PRODUCER_ID` | Not run. Partitions also forget producers, after a day or after trimming; those would abort, or repeat records under a new epoch |
| Remember the refusal of batch 1 | It may come from another node |
| `max.in.flight=1` on the client | Lost nothing in the tester's run, but is no default. It is the advice for other Kafka clusters |

**Test.** `RetriedBatchesTest.storesNoBatchBeforeTheFirstOfANewProducer`, `refusesALaterBatchAgainIfTheRetryOfTheFirstMetAFullDisk` and `acceptsAForgottenProducerFromItsFirstRetry`.
Java and librdkafka producers, idempotent and transactional, sent 12,400 records a round to a new topic of 24 partitions on three nodes:

| Fault | Before | After |
|---|---|---|
| All disks full for 2 s | librdkafka lost 34 records in three rounds, 12 of them in committed transactions | None lost, repeated or failed in three rounds |
| One node stopped with SIGTERM | A librdkafka transaction failed with `OUT_OF_ORDER_SEQUENCE_NUMBER` in one round | None lost, repeated or failed in two rounds |
| A disk that is full five times a second; SIGKILL; a pause | Not run | None lost, repeated or failed in four rounds |
| The topic is created again, so that it knows no producer | Not completed | None lost, repeated or failed in one round |

The last case first stalled with and without the fix, and passed once librdkafka refreshed its metadata every 2 s. The tester's script lost and repeated none of 147,760 records with full disks, 56,080 in a rolling restart and 59,856 in one with transactions.
One of those 30 transactions failed with `OUT_OF_ORDER_SEQUENCE_NUMBER`, for a gap after batches that the leader had stored; its cause was not traced.
Six rounds of crashes under load lost and repeated none of 87,072. There librdkafka often ended a transaction with `INVALID_TXN_STATE`, as it does without this fix.

**Cost.** Each append of an idempotent producer takes its log's lock once more; throughput was not measured. A forgotten producer retries once for each partition. One that gets a full disk between any two attempts waits until that stops.

**Remainder, by reasoning.** The leader cannot tell a retry of batch 2 from that of a forgotten producer. A client that retried batch 2 while batch 1 was still in flight to another node would pass. No run showed that.

**Retest** (independent model tester, late fixes). None of 173,976 records was lost, repeated or failed through full disks, SIGTERM and SIGKILL. Very many forgotten producers stall: [N327](bug-N327-forgotten-producers-stall.md).

**Open with other Kafka clusters.** `UnknownProducersTest.refusesALaterBatchOfANewProducerWithoutThePatch` appends to Kafka's own log, and is expected to fail.
