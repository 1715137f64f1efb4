# WA5: truncated rejected records returned

- **Found by:** an independent model tester.
- **How it showed:** `TRUNCATE t` and then `DELETE FROM system.rejected_records` in one transaction kept the records that the `DELETE` did not select.
- **Cause:** The system table still shows the truncated records. The commit rewrote their file, and added the result to the truncation.
- **Fix:** A deletion omits what the transaction has removed, and a truncating write rewrites no stored file. The state machine is unchanged, because stored entries must keep their outcomes.
- **Test:** `OwnChangesTest.bringsNoTruncatedRejectedRecordBack`, `RowWriterTest.rewritesNoFileThatTheSameWriteTruncates`.
- **Cost:** None.

**Retest** (independent model tester, transactions). Only the reproduction was run again, and passed.
