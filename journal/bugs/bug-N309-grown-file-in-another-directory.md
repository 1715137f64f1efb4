# N309: a grown JSON file in another directory loads its old lines again

**Found by.** An independent model tester of the late fixes. It came with the fix of LS8; 53112ab3 loads only the new line.

**How it showed.** A file whose records have `dt` was imported from `dt=2026-01-01`, and then from `dt=2026-01-02` with one more line that lacks
`dt`. The first row was stored twice, with equal values.

**Cause.** `FileIdentities` asks whether any row of the new file depends on the directory, and not whether one of the loaded prefix does.

**Fix.** The comparison ends at the earlier import's record count. The check for rows that an earlier version saved without a directory's
value had the same mistake, and ends there too.

**Test.** `PartitionImportTest.loadsNoLineTwiceIfOnlyANewLineDependsOnTheDirectory`, `loadsAGrownFileWhoseImportedPrefixDependsOnTheDirectory`.

**Cost.** None.

**Retest** (independent model tester, ingest). Seven sequences of grown and shorter files lost and repeated nothing.
