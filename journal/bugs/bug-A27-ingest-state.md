# A27: ingest looks healthy while nothing is saved

**Found by.** A model tester that used the product as an adopter would.

**How it showed.** "ok" with no writer up; lag and freshness 0 behind an open transaction.

**Cause.** The state depended only on Kafka answering, and the end offset was the last stable one.

**Fix.** The states `stalled` and `waiting`, each with a cause. Lag and freshness use the end of the log.

**Test.** `WriterTest.showsAFullStoreAndAMissingWriterAsStalls`;
`SourceTopicTest.countsRecordsBehindAnOpenTransactionAsLag`.

**Cost.** One more Kafka request for each listed table.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of A27.
