# F8: verify prints OK with one replica of a manifest

**Found by.** Independent model tester, operator tools.

**How it showed.** Two of three replicas of each manifest were deleted, and `verify` exited with 0.

**Cause.** It checked the replicas of data files only.

**Fix.** It checks those of manifests too.

**Test.** `BlobOperationsTest`.

**Cost.** None.

**Limit.** `verify` compares a table with the catalog. It cannot see a stale restore (C2) or records that were lost before their
commit (C7, C9); those are prevented where they arise.

That is outside what `verify` promises: replicas, checksums, sort order, row counts, and offsets that repeat or are not committed. A record that Kafka
lost leaves either no trace, if its offset is used again, or a gap like that of a transaction marker or of topic compaction, and trimming removes the log that
could tell them apart. `verify` prints the number of such offsets (`TableVerifierTest.countsRowsRejectedRecordsAndSkippedOffsets`).

**Retest.** A new independent model tester (storage) found no new bug in a brief trial, which may not have covered every part of F8.
