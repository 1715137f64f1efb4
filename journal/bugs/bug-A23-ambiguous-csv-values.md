# A23: CSV numbers and NULLs change their value

**Found by.** A model tester that used the product as an adopter would.

**How it showed.** `25.000` became 25, `5.41E+08` a rounded id, a quoted `"NA"` NULL, and `1.250` under
`--decimal-comma` 1250.

**Cause.** Each cell was converted by itself, and without its quoting.

**Fix.** `CsvNumbers` refuses a number with two readings and names the cause. A quoted null string stays text.

**Test.** `InputFileTest`.

**Cost.** `--null` parses the file twice.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of A23.
