# N193: a multiline cell made the decimal comma the separator

**Found by.** An independent model tester, query execution and import, in the fix of N167.

**How it showed.** With `--columns` and `--decimal-comma`, `4,25;Martin` was saved as 4 and `25;Martin`.

**Cause.** Separators were compared line by line, so the right one lost the lines of a quoted cell. The flag also removed the comma from a
tie if numbers were quoted.

**Fix.** The lines of a quoted cell count, and a quoted comma keeps the tie, which is an error.

**Test.** `CsvHeaderFinderTest.takesNoDecimalCommaForTheSeparator`.

**Cost.** None.

**Retest** (independent model tester, clients and connectors). The original case and one with commas and blank lines in the multiline cell
load correctly. The fix is incomplete: a multiline cell across line 50, a literal quote in a TSV, trailing separators or one short row still
select the comma (N199).
