# N126: a slow DROP TABLE replaced the next table's start offsets

**Found by.** An independent model tester, with a history checker.

**How it showed.** A `DROP TABLE` hung on one query node and was repeated on another. The first then failed, but the next table of
that name skipped 900 acknowledged records, or showed 900 dropped rows.

**Cause.** The statement read the version of `DroppedRecords` after its Kafka calls, so its compare-and-set missed the other drop,
and it continued although the table was gone.

**Fix.** It reads the version first, stores nothing once the table is gone, and asks Kafka again after a conflict. Since [N576](bug-N576-failed-drop-skips-records.md), the value is in the drop's batch, which the other drop makes fail.

**Test.** `StartOffsetTest.keepsTheNewerEndOffsetsOfTwoConcurrentDrops` and `readsTheRecordsThatTheLaterOfTwoConcurrentDropsFound`.

**Cost.** None.

**Retest** (independent model tester, Kafka and ingest). In six rounds of six concurrent drops on two query nodes under load, one drop succeeded each
time, and the next table neither skipped nor repeated a record.
