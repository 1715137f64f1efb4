# N125: later exports of a concatenated CSV file follow the first one

**Found by.** An independent model tester, clients and connectors.

**How it showed.** Later titles were saved as rows. Empty text and surrounding spaces followed the first header's style. With `--columns`, a
later byte order mark stayed in a value.

**Cause.** One parser, configured from the first header, reads the whole file.

**Fix.** `CsvConcatenationChecker` refuses the file, with the line, where a row may read differently in a file of its own. Other
concatenations load as before. A later header with quotes and spaces, which was saved as a row, is recognized.

**Test.** `CsvHeaderFinderTest.refusesAConcatenatedExportThatWouldReadDifferentlyAlone`.

**Cost.** A file with several headers is read once more. The fixed reading of N46 stays: a valid row of text with one column name is a row,
because nothing distinguishes it from one.

**Retest** (independent model tester, clients and connectors). The original cases are refused, except the declared one, but a two-line title, a title
of only the later export and a padded empty string are still misread (N177).
