# WA12: `map -> 'key'` was SQL NULL for a stored JSON null

**Found by.** An independent model tester.

**How it showed.** `properties -> 'plan' IS NULL` counted 1,866 rows, and PostgreSQL 549.

**Cause.** `->` converted the result of `element_at`, which is NULL both for an absent key and for a null value.

**Fix.** If that result is NULL and the map has the key, the result is the JSON null. With a volatile operand, the whole map is converted, so that it is evaluated once.

**Test.** `TextValueTest.tellsTheJsonNullOfAMapFromAnAbsentKey`.

**Cost.** A second search of the map in rows without a value.

**Retest** (independent model tester, fields and import). About 70 JSON queries equalled PostgreSQL 15, but for the subscript of a map.
