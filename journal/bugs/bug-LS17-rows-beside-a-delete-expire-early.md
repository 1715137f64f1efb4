# LS17: rows that are inserted beside a `DELETE` expire early

**Found by.** An independent model tester.

**How it showed.** In a table without `time_column` and with one minute of retention, a transaction inserted rows, stayed open for 130 s and
also deleted one. Its rows expired 10 s after the commit.

**Cause.** Such a commit is a `DELETE`, and the catalog recorded no arrival delay for operations that rewrite files.

**Fix.** The commit states the lowest time of its new rows. Recording the delay of all added files would need no new field, but the
rewritten ones hold old rows, so regular deletions would stop retention.

**Test.** `RowWriterTest.delaysRetentionOnlyForRowsThatADeletionInserts`.

**Cost.** An optional field in the catalog's log. An existing log lacks it, and replays as before.

**Retest** (independent model tester, late fixes). Only the reproduction was run again, and passed.
