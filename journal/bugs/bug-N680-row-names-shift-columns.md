# N680: R's row names shifted every column

**Found by** an independent model tester (clients), as a lead.

**How it showed.** `write.table` starts each row with a name that the header omits. With an empty last column, the file was imported with each value one column to the right, and exit status 0.

**Cause.** The extra empty cell passed for a trailing separator, and no shift was looked for below a quoted header.

**Fix.** `CsvRowNameDetector` refuses an export with R's quoting if each row has one extra cell, adjacent first cells differ, and no row is valid only with its first cell.

**Wrong guess.** The first version also refused an export that quotes its numbers, which an existing test showed.

**Test.** `CsvHeaderFinderTest`: `refusesRowsThatMayStartWithARowName`, `readsRowsWithAnEmptyLastCellThatFitOnlyUnshifted`.

**Cost.** A quoted export with a separator after each row but not after the header is refused if it also fits shifted, as one with only text columns does.

**Open.** With `quote = FALSE`, the file equals an ordinary one with trailing separators, which the manual accepts. So does one with a quoted number in its first row and other row names than the default ones.
`CsvHeaderFinderTest.refusesUnquotedRowNames` is the expected failure.

**Retest** (independent model tester, ingest). R's default row names are refused, and the advice works. The open forms still shift.
