# N392: scan counts reveal the values of rows that a view hides

**Found by.** The model developer of the fix of SE2, by reading.

**How it showed.** Two time filters on a view both match no visible row. For a restricted user, `EXPLAIN ANALYZE` reports 2 scanned rows if the bound is below a hidden row's time, and 0 if it is above. A binary search thus finds that time.

**Cause.** The user's filter prunes by statistics that include hidden rows, and the counts are reported unchanged.

**Fix.** None yet. Hiding the counts would leave the execution time as a weaker channel.

**Test.** `HiddenValueTest.reportsScannedRowsThatDoNotDependOnHiddenValues`, expected to fail. Three filters on a text column, two of which fail on hidden rows, did not change the counts or paths.
