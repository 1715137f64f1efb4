# N6: a reordered second header is read as a row

**Found by.** An independent model tester, clients and connectors.

**How it showed.** The rows of the second of two joined exports were saved with their columns swapped.

**Cause.** A later header was recognized only without new unknown names, and never with a name that starts with a digit.

**Fix.** A line that names all current columns is a header, as is one that names several and is no valid row. A valid
row that consists mostly of column names is refused as ambiguous.

**Test.** `CsvHeaderFinderTest`.

**Cost.** Such a data row needs `--columns`.

**Retest.** A new independent model tester (clients) found N29.
