# N198: an unquoted separator before an empty last cell shifted the values

**Found by.** An independent model tester, clients and connectors.

**How it showed.** Under `id,price,discount`, the row `2,1,299.00,` was saved with the price 1 and the discount 299, and exit status 0.

**Cause.** Extra empty cells were accepted row by row, for exports that end each row with a separator.

**Fix.** All rows below one header must have the same number of cells. A file in which every row is shifted in this way still reads as such
an export.

**Test.** `CsvHeaderFinderTest.refusesAnExtraEmptyCellInSomeRows` and `acceptsASeparatorAfterEveryRowOfAnExport`.

**Cost.** A file in which only some rows end with a separator is refused, as the manual already said.

**Retest** (independent model tester, import and ingest). The finder's file is refused; exports with a separator after every row, also
concatenated ones, load as before. A file with a value in an unnamed last column of only some rows is now refused.
