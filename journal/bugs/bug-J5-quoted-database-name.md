# J5: a quoted database name was refused

**How it showed.** `CREATE TABLE "loglake"."public"."t"` and other DDL and writes were `0A000`. dbt quotes every name.

**Cause.** The DDL parser skipped `loglake` as a keyword, which a quoted identifier never matches.

**Fix.** Every statement reads a list of identifiers, and `TableReference.fromIdentifiers` interprets it.

**Test.** `SchemasAndRolesTest.acceptsAQuotedDatabaseName`.

**Cost.** None.
