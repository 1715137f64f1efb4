# C20: clients lost text, columns and parameter values

- **Found by:** independent model tester, clients.
- **How it showed:** `sql -c` with non-ASCII text under cron found no rows; `--format json` lost one of two `sum` columns; a list of UUIDs and a `float4` cast to `numeric` matched nothing.
- **Cause:** The JVM decoded arguments as ASCII. JSON keys repeated. `uuid` and `float4` parameters became text and `float8` without their types' rules.
- **Fix:** The launcher replaces an ASCII locale with `C.UTF-8`, and `-c` refuses undecodable bytes. Repeated keys get a number. UUIDs are normalized. A `float4` is rounded to single precision, casts to `numeric` with six digits, and refuses a cast to text. `$1 * interval` infers `float8` since the [time types](../design/time-types.md) changed.
- **Test:** `SqlCommandTest`, `ParameterTypeTest`.
- **Cost:** `-c` also refuses a real U+FFFD; standard input accepts it.

A `float4` parameter at first behaved as `float8` after arithmetic, a function or a scalar subquery. `DeclaredTypeRules` ([C22](bug-C22-documented-differences.md)) now rounds
where PostgreSQL does, and a result column is `float4`. Its text inside SQL, its `sum` and an `IN` list of mixed types are refused. Parameters of the types `int2`, `bpchar` and `json` had
the same mistake: `SELECT $1::jsonb` turned numbers into strings.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of C20.

**Retest** (independent model tester, clients and connectors). Parameters of float4, int2, bpchar and json through psycopg and pgjdbc gave no value
other than PostgreSQL 15's, and JDBC metadata was unchanged; a few rare statements are newly refused (N102).
