# N506: a valid CSV row was refused as a possible header

**Found by.** An independent model tester. The fix of N470 caused it.

**How it showed.** With `user_name TEXT PATH 'user.name'`, the row `2,2027-01-09T10:00:01Z,bob,user` above a cell with `[]` failed the import.

**Cause.** Every cell that equalled the first name of a `PATH` made its line a possible header, and any JSON below confirmed it.

**Fix.** The rule of N505: a number or a time rules out a header, and the JSON must fit the `PATH`. A leading digit alone is not enough, because `event,2fa` would become a row.

**Test.** `CsvHeaderFinderTest.readsTheFirstNameOfAPathAsAValueAboveUnrelatedJson`.

**Cost.** A later header with a new name that is a number, such as `event,2024`, is a row unless it has all current columns, as for other later headers.

N555 and N556 replaced the rule for numbers and times.

**Retest** (independent model tester, SQL). It found N555 and N556.
