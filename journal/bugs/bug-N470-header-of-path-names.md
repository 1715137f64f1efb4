# N470: a later CSV header with only the first names of PATHs was stored as a row

**Found by.** The developer, as the limit of the second fix of N332.

**How it showed.** After an export with the header `city,country`, one with `town,geo` gave the row (`town`, `geo`), and its cells of JSON were stored as text.

**Cause.** Such names are also ordinary values, so they counted only if the current header had them.

**Fix.** The line is refused as ambiguous if it names all of at least two current columns, or if the next value below such a name is JSON. The name of a `PATH` without nested steps
counts like a column's own name. The row `page,user,/b` is still a row.

**Test.** `CsvHeaderFinderTest.refusesALaterHeaderWithOnlyTheFirstNamesOfPaths`, `readsTheFirstNameOfAPathAsAValueAbovePlainText`.

**Cost.** For a table with a `PATH`, each row's cells are matched as names twice. A line that names other columns and has no JSON below it is a row: nothing tells it from one.

**Retest** (independent model tester). The rule missed some headers (N505) and refused a valid file (N506).
