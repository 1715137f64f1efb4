# N505: a later CSV header of PATH names was a row if NULL or plain text followed it

**Found by.** An independent model tester, retest of the fix of N470.

**How it showed.** After an export with `kind,note`, one with `event,comment` whose first row had `null`, the `--null` marker or `unknown` was imported without a warning: the header as a row, and its JSON as text.

**Cause.** The possible header was forgotten at the first cell below it that was not blank.

**Fix.** One rule, with N506. A line with the first name of a `PATH` is a possible header unless it has a number or a time. It is refused if any later cell of that index and export
has the `PATH`'s field, or if the first one that is not NULL is the kind of JSON container that has such a field.

**Test.** `CsvHeaderFinderTest.refusesALaterHeaderWithOnlyTheFirstNamesOfPaths`.

**Cost.** After a possible header, the JSON cells of its index are parsed once more. A valid file is refused if a row without any number or time has such a name above JSON with that field; `--columns` imports it.
