# F10: a zero blob setting stops a node without naming it

**Found by.** Independent model tester, operator tools.

**How it showed.** `blob.repair_rate=0` and `blob.scrub_interval=0s` gave a library message.

**Cause.** The values were parsed but not checked.

**Fix.** `Setting.requirePositive`, on both rates and both intervals.

**Test.** `BlobRecoveryTest.namesSettingsThatAreZero`.

**Cost.** None.

**Retest.** A new independent model tester (storage) found no new bug in a brief trial, which may not have covered every part of F10.
