# N556: a valid CSV row was refused as a possible header if its timestamp had letters

**Found by** an independent model tester. It is a remainder of N506.

**How it showed.** With `user_name TEXT PATH 'user.name'`, the row `2027-01-09 10:00:01 UTC,bob,user` above a cell with `{}` failed the import.

**Cause.** The pattern for times admitted no zone or month names.

**Fix.** That of N555: the column's type decides.

**Test.** `CsvHeaderFinderTest.readsTheFirstNameOfAPathAsAValueAboveUnrelatedJson`.

**Cost.** A row with the first name of a `PATH` and a typed value is converted twice.
