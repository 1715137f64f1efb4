# N301: late rows leave small daily files that never merge

**Found by.** A model reviewer of the tests, who restored the former bound of `convergesToTargetSizeWithTwoRewrites`.

**How it showed.** In the model of `CompactionPolicyTest`, four hours of ingest with 0.1% late rows leave 7, 15 and 178 files under
a third of the target, at 20,000, 125,000 and 2 million rows/s. No real table was measured.

**Cause.** Each 8 MiB of late rows of a closed day becomes a new set of daily files, and a level-3 file is never an input again.

**Fix.** None yet. Daily files would have to merge again, which rewrites their text indexes. No answer is affected.

**Measured in the model.** The count has two parts. One set of daily files is already divided into parts of 4 to 8 MiB for local reads: at 20,000 rows/s each day has one set, of two files.
The growth comes from a further set about every hour: at 2 million rows/s a key is in three or four files of a day after four hours. Merging the sets again would stop that growth,
but the test's bound also needs daily files that are not divided, which gives up their locality. Neither was built.

**Test.** `CompactionPolicyTest.leavesAtMostOneSmallFileForEachDay`, expected to fail. It has the former bound for each day, because
no merge may join days.
