# A22: rows above a supposed header are skipped

**Found by.** A model tester that used the product as an adopter would.

**How it showed.** 1 of 4 rows from two joined exports, and 2 of 5 from a file without a header.

**Cause.** The header was the line that named the most columns, and all lines above it were dropped.

**Fix.** The header is the first line that qualifies, and later headers start a new section. A possible row above the
header is an error, and skipped lines are reported. [import.md](../design/import.md) has the alternatives and wrong guesses.

**Test.** `InputFileTest`.

**Cost.** An ambiguous file needs `--columns`.

**Retest.** A new independent model tester (clients) found N29.
