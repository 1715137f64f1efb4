# LS6: records of a committed transaction were acknowledged as retries of an aborted one

**Found by** an independent model tester.

**How it showed.** A transactional librdkafka producer lost three responses, aborted, and committed six new records. Every delivery succeeded, and three records never appeared.

**Cause.** librdkafka purges unacknowledged batches at an abort, keeps its epoch, and gives their sequence numbers to the next records. Kafka's cache of five batches outlives the abort marker, so it
answered with the offsets of the aborted records. After a restart that cache has one batch and Kafka refuses, but the search of KZ2's fix found the aborted batches and widened the loss.

**Fix.** A transactional batch counts as a retry only if its first copy lies in the producer's open transaction. `RetriedBatches` checks that for Kafka's own acknowledgements too. The refusal is
`UNKNOWN_PRODUCER_ID`, after which librdkafka aborts and takes a new epoch; `OUT_OF_ORDER_SEQUENCE_NUMBER` is fatal to it.

| Option | Verdict |
|---|---|
| Undo the search | Leaves the loss without a restart, and brings KZ2 back |
| Append the batch | A delayed request of the aborted transaction would join the next one |
| Compare the records | Needs a read and decompression for each retry, and equal records are no proof |

**Test.** `RetriedBatchesTest.acknowledgesATransactionalRetryOnlyWithinItsTransaction`. Its first version expected the next sequence number to be accepted after the refusals; Kafka
remembers the lowest refused one until the transaction ends. Real producers on three nodes, whose responses were dropped for four records:

| Case | Unmodified Kafka 4.4 | Bundled |
|---|---|---|
| librdkafka aborts | 4 committed records lost | One more abort; none lost |
| librdkafka aborts, all nodes restart | Fatal error | One more abort; none lost |
| Java aborts, with or without the restart | None lost | None lost |

Six rounds of crashes under load, two of them of all nodes, lost and repeated none of 67,972 confirmed records of both clients, idempotent and transactional. There librdkafka sometimes ended with
`INVALID_TXN_STATE` at the end of a transaction, as it did with unmodified Kafka.

**Cost.** Each transactional append takes its log's lock once more. An application that meets the case repeats one transaction. If librdkafka has further batches in flight, it may get the fatal error instead.

**Remainder, by reasoning.** A request of the aborted transaction that the network delays until the next one has begun is appended to that one. Only the protocol with an epoch for each transaction, which the Java client uses, excludes this.

**Retest** (independent model tester, Kafka). Of 323,000 acknowledged records of Java and librdkafka producers under lost responses, aborts, kills and reboots, none was lost or repeated.
