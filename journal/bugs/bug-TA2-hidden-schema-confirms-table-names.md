# TA2: a user without `USAGE` could test which tables a schema has

**How it showed.** `current_snapshot_id('vault.salaries')` succeeded and `'vault.other'` was `42P01`. The Iceberg table `vault.salaries` of the namespace `public` was 403, and `vault.other` 404. No row or column was exposed.

**Cause.** Both take the catalog's flat name, in which a schema is a prefix, and looked it up without the check of the schema.

**Fix.** The function needs `USAGE` on the schema. Iceberg answers 404 for an unreadable table whose name has a dot.

**Test.** `RoleTest`, `OpenTableTest`.
