# N162: rows were duplicated when the original Kafka cluster returned after RESUME INGEST

**Found by.** An independent model tester, reviewing the fix of N128.

**How it showed.** After a restore, a table was resumed on an empty topic of the replacement's Kafka cluster. The intact brokers
returned, and a second `RESUME INGEST` gave 1,200 rows for 900 records.

**Cause.** The first statement discarded the positions in the original topic, as in N145.

**Fix.** The fix of N145 keeps those positions. With that of N165, the first statement fails until the brokers return, and the table
then continues by itself.

**Test.** `ReturningTopicTest.resumesAfterTheSavedRecordsOfATopicThatReturns` and
`BrokerRegistrationTest.keepsTheRecordsWhenTheCatalogAndTheOnlyControllerAreEmptied`.

**Cost.** None of its own.

**Retest** (independent model tester, operator tools). RESUME INGEST after a restore failed with 58030 while the intact brokers were down, and every
acknowledged record appeared once after they returned.
