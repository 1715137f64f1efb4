# N301: late rows leave small daily files that never merge

**Found by.** A model reviewer of the tests, who restored the former bound of `convergesToTargetSizeWithTwoRewrites`.

**How it showed.** In the model of `CompactionPolicyTest`, four hours of ingest with 0.1% late rows leave 7, 15 and 178 files under
a third of the target, at 20,000, 125,000 and 2 million rows/s. No real table was measured.

**Cause.** Each 8 MiB of late rows of a closed day becomes a new set of daily files, and a level-3 file is never an input again.

**Fix.** None yet. Daily files would have to merge again, which rewrites their text indexes. No answer is affected.

**Test.** `CompactionPolicyTest.leavesAtMostOneSmallFileForEachDay`, expected to fail. It has the former bound for each day, because
no merge may join days.
