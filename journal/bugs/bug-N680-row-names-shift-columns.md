# N680: R's row names shifted every column

**Found by** an independent model tester (clients), as a lead.

**How it showed.** `write.table` starts each row with a name that the header omits. With an empty last column, the file was imported with each value one column to the right, and exit status 0.

**Cause.** The extra empty cell passed for a trailing separator, and no shift was looked for below a quoted header.

**Fix.** `CsvRowNameDetector` refuses an export with R's quoting if each row has one extra cell, adjacent first cells differ, and no row is valid only with its first cell.

**Wrong guess.** The first version also refused an export that quotes its numbers, which an existing test showed.

**Test.** `CsvHeaderFinderTest`: `refusesRowsThatMayStartWithARowName`, `readsRowsWithAnEmptyLastCellThatFitOnlyUnshifted`.

**Cost.** A quoted export with a separator after each row but not after the header is refused if it also fits shifted, as one with only text columns does.

**No fix exists for the remainder.** Each open form has the bytes of a file that the manual accepts, so any reader misreads or refuses one of the two. All columns are text, and a slash separates lines.

| Bytes | From `write.table` with `na = ""` | From a program that ends each row with a separator |
|---|---|---|
| `city,country,zip/1,Lyon,FR,` | With `quote = FALSE`: row name 1, city `Lyon`, country `FR`, no zip | City `1`, country `Lyon`, zip `FR` |
| `"zip","city","country"/"a","69001","Lyon",` | Row name `a`, zip `69001`, city `Lyon`, no country | Zip `a`, city `69001`, country `Lyon` |

Only the meaning of the text tells them apart. Refusing first cells that count from 1 would refuse every such export that starts with an id and otherwise has text.
Refusing the second form was the wrong guess above: `InputFileTest.acceptsTrailingSeparatorsIfARowOrTheHeaderRulesOutAShift` failed.
`CsvHeaderFinderTest.refusesUnquotedRowNames` is the expected failure.

**Retest** (independent model tester, ingest). R's default row names are refused, and the advice works. The open forms still shift.
