# N5: a title that equals a column name becomes the header

**Found by.** An independent model tester, clients and connectors.

**How it showed.** After the line `Campaign,,`, the real header was saved as a row and all other columns as NULL.

**Cause.** The fix of A22 took the first line with one column name and no unknown one. Blank names did not count as
unknown.

**Fix.** Such a line directly above a header with more columns is a title. With other text between them, the file is
refused. Values in unnamed columns are reported.

**Test.** `CsvHeaderFinderTest`.

**Cost.** An ambiguous title must be removed from the file.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of N5.
