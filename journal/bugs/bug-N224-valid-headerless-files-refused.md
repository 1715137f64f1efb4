# N224: valid files without a header were refused as ambiguous

**Found by.** An independent model tester, retest of the import and ingest fixes, in the fix of N199.

**How it showed.** `1,red|blue`, `2,red`, `3,green|blue` gave "the separator may be", as did any file with a blank last name in `--columns`.

**Cause.** Every separator that fit over half of the lines was a candidate, and a missing unnamed cell counted as a fit.

**Fix.** The lower threshold applies only with `--decimal-comma` or the name `.tsv`. Without either, a file that only the comma fits in
every line is read with commas.

**Test.** `CsvHeaderFinderTest.selectsTheOnlySeparatorThatFitsEveryLine`.

**Cost.** With `--decimal-comma`, a comma-separated file with a semicolon in most lines is refused.

**Retest** (independent model tester, scans and memory). 14 files of a tester's script on 5e9c6bc7: triggers 1 and 2 load as on 978b5145;
trigger 3 is still refused (the stated cost). Also unlike 978b5145: '4,a=1;b=2;' lines are refused as ambiguous, and with --decimal-comma
all are rejected (exit 3).
