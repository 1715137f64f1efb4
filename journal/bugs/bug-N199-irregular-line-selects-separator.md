# N199: one irregular line made the comma the separator

**Found by.** An independent model tester, clients and connectors, in the fix of N193.

**How it showed.** With `--columns`, `4,25;Martin` was saved as 4 and `25;Martin` if one line was short, had a literal quote or ended the
sample within a cell, or if rows ended with a separator.

**Cause.** Only separators with the highest count of fitting lines were candidates, and the count ignored trailing separators and literal
quotes.

**Fix.** Over half of that count makes a candidate, and a line fits if the reader would accept it.

**Test.** `CsvHeaderFinderTest.keepsTheSeparatorDespiteAnIrregularLine`.

**Cost.** More files without a header are refused as ambiguous.

**Retest** (independent model tester, import and ingest). The finder's cases load correctly or are refused. In a comparison of 24 files with
the previous release none saved wrong rows, but valid ones are now refused: N224.
