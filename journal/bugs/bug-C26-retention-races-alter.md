# C26: retention deleted rows after it was lengthened

- **Found by:** an independent model tester.
- **Symptom:** 1,000 rows after the ALTER had returned, then 0.
- **Cause:** The job checked the option before its commit.
- **Fix:** The commit names the retention of its plan, and the state machine compares it.
- **Test:** `RetentionTest.keepsRowsWhenRetentionIsExtendedDuringCommit`.
- **Cost:** One more field in the log entry.

**Retest.** A new independent model tester (operator tools) found no new bug in a brief trial, which may not have covered every part of C26.
