# M2: a reader saw the fields of a rejected record that are no column

**How it showed.** A user with `SELECT` on a table of one column read an email address in `system.rejected_records.payload`.

**Cause.** A record is stored whole, and [N487](bug-N487-dropped-column-in-rejected-records.md) withheld it only after a `DROP COLUMN`. The `reason` quotes values too, and `/v1/status` showed it to every reader.

**Fix.** Both are NULL, also in filters, except for administrators and the table's owner. `/v1/status` appends the reason for them only. This replaces the rule of N487.
The S3 endpoint never lists the files of rejected records, and their paths have 120 random bits.

**Test.** `SessionTest.readsRejectedRecords`, `SchemaRoutesTest.quotesARejectedRecordOnlyToItsTablesOwner`.

**Cost.** A `read_only` user sees only the partition, offset and time. To debug a producer, it needs membership in a role that owns the table.
