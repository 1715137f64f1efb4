# N177: a later title of two lines, and a header that starts with a tab

**Found by.** An independent model tester, clients and connectors, in the fix of N125.

**How it showed.** The first line of a later two-line title became a row. A padded `""` escaped the check of styles. Under the header
`<tab>a`, whole lines were saved as values.

**Cause.** Only the row just above a header counted as a title. The comma won a tie with the tab.

**Fix.** As many rows count as the first title has lines, padding is removed first, and the separator with more cells wins.

**Test.** `CsvHeaderFinderTest`.

**Cost.** If the first export has no title, a valid row above a later header stays a row.

**Retest** (independent model tester, query execution). Later titles of two and three lines and the padded empty text are refused, and an index column
before a tab is ignored; a header with a leading tab that its rows lack is now an error.
