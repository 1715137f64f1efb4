# N968: a text cell counted as a decimal point

**Found by.** An independent model tester of the fix of [N830](bug-N830-decimal-marks-remainders.md). 53112ab3 stores the same value.

**How it showed.** A German export after an English one had `ca. 5` and `1.250` in one column. The latter was stored as 1.25; with `ca. 50`, the file was refused.

**Cause.** A shortcut in `CsvNumbers.normalizeNumber` counted any text that ends in a digit shortly after a point.

**Fix.** It counts only numbers. That costs one pattern match for each such cell, which was not timed.

**Test.** `CellFormatTest.refusesAnAmbiguousNumberInAPartWithDecimalCommas`.

**Limit.** A real `3.5` in the column of `1.250` still decides for the point there, whatever other columns have. The manual now says so.

**Retest** (independent model tester, clocks). The reproduction passes.
