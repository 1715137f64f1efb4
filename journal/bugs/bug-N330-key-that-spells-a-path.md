# N330: a top-level key `"$.a.b"` filled the column with that PATH

**Found by.** An independent model tester, by reading.

**How it showed.** `{"$.a.b": 3}` filled the column with `PATH '$.a.b'`, and could override the real value.

**Cause.** CSV cells reached `PATH` columns under that key, through the parser that also reads users' JSON.

**Fix.** CSV records have the columns' names, and are converted for a copy of the table without paths (`RecordLayout`).

**Test.** `ImportedValueTest`. `PathTreeTest.rejectsInvalidNestedValuesAndIgnoresTheColumnName` had asserted the bug, and now expects that record to be rejected.

**Cost.** None.

**Retest** (independent model tester, fields and import). The case held.
