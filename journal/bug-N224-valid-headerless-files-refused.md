# N224: valid files without a header were refused as ambiguous

**Found by.** An independent model tester, retest of the import and ingest fixes, in the fix of N199.

**How it showed.** `1,red|blue`, `2,red`, `3,green|blue` gave "the separator may be", as did any file with a blank last name in `--columns`.

**Cause.** Every separator that fit over half of the lines was a candidate, and a missing unnamed cell counted as a fit.

**Fix.** The lower threshold applies only with `--decimal-comma` or the name `.tsv`. Without either, a file that only the comma fits in
every line is read with commas.

**Test.** `CsvHeaderFinderTest.selectsTheOnlySeparatorThatFitsEveryLine`.

**Cost.** With `--decimal-comma`, a comma-separated file with a semicolon in most lines is refused.
