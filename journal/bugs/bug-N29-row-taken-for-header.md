# N29: an invalid CSV row is taken for a header

**Found by.** An independent model tester, clients and connectors, in the fixes of A22 and N6.

**How it showed.** After the label row `Campaign name,Clicks,Cost (USD)`, later rows kept only `clicks`, with exit status 0.

**Cause.** Two guesses made a line a header although it dropped columns: one cell that equals the name of its non-text
column, and two column names in an invalid row.

**Fix.** Both guesses are deleted. A later line is a header only if it keeps all current columns, or consists mostly of
column names and has another cell count. Otherwise an invalid row with one column name is rejected, and one with
several is an error.

**Test.** `CsvHeaderFinderTest`. One of its cases asserted the second guess and now expects the error.

**Cost.** Joined exports of equal width must be split if the second lacks a column of the first.
[N46](bug-N46-ambiguous-later-header.md) removed two more guesses.

**Retest** (independent model tester, clients and connectors). Eight files with label rows, rows holding column names and reordered or narrower second
headers each loaded by the reported header, rejected the line or were refused; no cell was dropped silently.
