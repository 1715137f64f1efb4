# C22: documented differences changed values

- **Found by:** independent model tester, from the caveats in the documents.
- **How it showed:** `'s' || 2.5 ^ 0` was `s1`, and `coalesce(amount, 0)::text` was `0.00`.
- **Cause:** Exact functions used doubles, and a choice among decimals had one scale.
- **Fix:** Both are `NUMERIC`, as is `generate_series` of decimals. Casts check `smallint` and apply `varchar(n)`; `real` is refused. The review also found that `::json ->>` rounded numbers through a double and that `::json` turned numbers into strings; `JsonObjects` keeps the text or refuses.
- **Test:** `StatementComparisonTest`, `FunctionComparisonTest`.
- **Cost:** `sum(CASE WHEN ... THEN price ELSE 0 END)` takes [two to three times as long](../design/function-semantics.md); `FILTER` and `ELSE 0.00` do not.
- **Failures and limits:** Columns declared `VARCHAR(n)` or `smallint` still accept values that PostgreSQL rejects, and store them unchanged: enforcing the limits would reject log records. The refusals for `smallint`, `char(n)` and `json` at first saw only a cast that was the direct operand. A second attempt followed them through FROM and conditional expressions, but lost them in arithmetic, aggregates and scalar subqueries.
- **Third attempt:** The binder records the declared type of each result, and `DeclaredTypeRules` resolves every call by it, so the engine needs no new type. Random nested expressions over `real`, `smallint`, `char` and `json`, compared with PostgreSQL 15, had a different value in 695 of 3,424 cases before. `pg_typeof` of these types is refused. A column compared with a `char` value is checked for trailing spaces, and so does not prune.
- **Columns:** The catalog stored a `smallint` column as `INTEGER`, so `code << 8` was 51200 where PostgreSQL wraps to -14336. A column now has the optional field `isSmallint`, from which the binder takes its declared type: such a shift and `pg_typeof` fail with `0A000`. Refusing the declaration, or enforcing 16 bits, would have broken documented DDL and the `SMALLINT` that SQLAlchemy and pandas emit. So larger values and arithmetic results, for which PostgreSQL raises an error, stay exact. Tests: `StatementComparisonTest.keepsTheTypeOfASmallintColumn` and its statements on `status_codes`.
- **Limit:** Earlier versions did not record the declaration, so their columns remain `INTEGER`, as `DESCRIBE` has always shown. A catalog member of such a version ignores the field.

**Retest.** A new independent model tester (SQL) found no new bug in a brief trial, which may not have covered every part of C22.

**Retest** (independent model tester, clients and connectors). Casts to smallint, char and json in groups, joins and catalog queries matched
PostgreSQL 15 or were refused, except for the spacing of a map's text, which is unchanged.

**Retest** (independent model tester, query execution). About 1,000 statements over smallint columns, with shifts, windows, set operations and
parameters, returned no value that differed from PostgreSQL 15's, except that pg_typeof(nullif(NULL, column)) says integer.
