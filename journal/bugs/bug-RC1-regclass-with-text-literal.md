# RC1: a quoted name beside a regclass was read as a number

- **Found by:** model testers, as a known issue.
- **How it showed:** `coalesce(r, 'name')`, `r IN ('a', 'b')`, `ARRAY[r, 'name']`, `'{a,b}'::regclass[]` and `quote_literal(r)` failed, where PostgreSQL answers.
- **Cause:** Only a scalar cast looked up a name. Elsewhere an untyped literal was parsed as an OID.
- **Fix:** Where operands get a common type and all typed ones other than plain integers have one OID alias type, a quoted name is looked up. So are the elements of a cast to an array of such a type. As in PostgreSQL, `r IN ('a')` with one candidate stays an error.
- **Test:** `StatementComparisonTest.combinesARegclassWithATextLiteral`, `comparesARegclassWithNumbersAndNames` and `statements.sql`. Of 63 forms on a cluster, 57 equalled PostgreSQL 15 and the others were refused.
- **Cost:** None.
- **Open:** psql's `\d pg_class` finds no relation, because `pg_class` has no rows for the tables of `pg_catalog`. `to_json` and `quote_nullable` exist for no type. Expected failure: `StatementComparisonTest.listsPgClassInPgClass`.

**Retest** (independent model tester, SQL). No wrong value; some forms are refused.
