# A24: JSON fields that match no column become NULLs

**Found by.** A model tester that used the product as an adopter would.

**How it showed.** `userId` filled `user_id` from CSV but not from JSON. A record without any known field became a row
of NULLs.

**Cause.** CSV and JSON had separate matching rules.

**Fix.** Both use `ColumnMatcher`. A record with fields, of which none matches, is rejected. [import.md](../design/import.md) has
the alternatives and wrong guesses.

**Test.** `RecordConverterTest`, `RecordConverterFuzzTest`.

**Cost.** One scan of null flags for each group of records, in tables without a NOT NULL column.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of A24.
