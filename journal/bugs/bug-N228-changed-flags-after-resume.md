# N228: an interrupted import reported lost records after a flag or column changed

**Found by.** An independent model tester, retest of the import and ingest fixes, in the fix of N205.

**How it showed.** After `RESUME INGEST` and then `ADD COLUMN` or a new `--null`, the repeated import said that the topic had lost records.
The table had all of them.

**Cause.** The check compares the topic with the file's current encoding.

**Fix.** Open; the message names this cause too. An exact check needs start offsets in the stored state, like the rest of N205.

**Test.** `ImportConfirmationTest.confirmsSuchAnImportAfterItsSavedRecordsExpiredToo` is the expected failure for the same missing offsets;
this trigger has no test of its own.

**Cost.** None.

**Later.** An import no longer goes through Kafka, and its state keeps the first record: [import-commits-its-own-files.md](../design/import-commits-its-own-files.md).
