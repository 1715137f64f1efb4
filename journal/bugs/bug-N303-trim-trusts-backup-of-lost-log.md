# N303: trimming trusts a backup of a lost log

**Found by.** An independent model tester, operator's tools.

**How it showed.** Kafka was rolled back, `RESUME INGEST` saved the new records, and the catalog was lost before its next backup. After the
restore, 999 of 2,000 saved rows were gone, and the partition was `running`.

**Cause.** The trimmer took the backup's offsets as a bound, although they were offsets of the lost log. It checked only the latest fingerprints.

**Fix.** The positions of both backups must be in the log too.

**Test.** `ResumeIngestTest.trimsNothingThatABackupFromBeforeTheResumeWouldReadAgain`.

**Cost.** A trim fetches up to three batches for each partition and table, instead of one. After a resume it waits for a newer backup.

**Retest** (independent model tester, sources, console and access). Only the reproduction was run again, and passed.
