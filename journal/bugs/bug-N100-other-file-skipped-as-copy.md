# N100: a different file was skipped as a shorter copy

**Found by.** An independent model tester, in the fix of N30.

**How it showed.** Two files with different first records got the same appended line, or differed only in an ignored column.
The second was reported as already loaded, with exit status 0. A file of two records was refused if a longer one had the same
first record.

**Cause.** The prefix hashes covered neither the records before the appended ones nor the text that conversion drops. A match
of exactly half counted although the next hash proved a difference.

**Fix.** The hashes also cover earlier records, all CSV cells and the lines through the header. A match of exactly half is
refused only if the last line may be truncated.

**Test.** `FileImporterTest.loadsADifferentFileThatSharesRecordsWithALongerOne`.

**Cost.** The check of a CSV file hashes each row twice.

**Retest** (independent model tester, Kafka and ingest). Growing, repeated, shortened and similar files as CSV, UTF-16 and gzipped JSON lost and
duplicated no row; a different file without a final line break that shares its first half with a longer one is still refused.
