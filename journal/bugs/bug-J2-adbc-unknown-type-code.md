# J2: every query through Arrow's ADBC driver failed

**How it showed.** `unknown type code 20`.

**Cause.** The driver selects a decoder by the text of `pg_type.typreceive`, which was 0. `typsend` and `typoutput` were missing.

**Fix.** The four I/O functions of each type are `regproc` values with PostgreSQL 15's identifiers and names.

**Test.** `DataToolsTest.readsAndLoadsWithAdbc` and `namesTheFunctionsOfEachType`, which compare with PostgreSQL.

**Cost.** The tests install one more Python environment.
