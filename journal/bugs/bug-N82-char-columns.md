# N82: a `CHAR(n)` column was silently a `VARCHAR`

- **Found by:** a review of the documented differences from PostgreSQL.
- **How it showed:** `CREATE TABLE t (code char(5))` succeeded, although such a column neither pads its values nor ignores trailing spaces.
- **Cause:** The check of column types saw only the engine's type.
- **Fix:** The declaration fails with `0A000`, as `real` does. Existing tables are unchanged.
- **Test:** `SessionTest`.
- **Cost:** New columns must be declared `VARCHAR`.

**Retest** (independent model tester, clients and connectors). Five spellings of char were refused in CREATE TABLE and ADD COLUMN, while character
varying, text and smallint were still accepted.
