# N487: a restricted user saw the values of a dropped column in rejected records

**Found by.** An independent model tester.

**How it showed.** After `DROP COLUMN secret` and a grant, `payload` of `system.rejected_records` showed `"secret": "hidden"`. Iceberg withholds such values from that user.

**Cause.** A rejected record is stored whole, and its reason can quote a value.

**Fix.** For a restricted user, both are NULL in a table with a dropped column. One field cannot be removed, because a rejected record need not be valid JSON.
The status endpoint builds one `problem` for all users, and omits the reason for such a table.

**Test.** `SessionTest.readsRejectedRecords`.

**Cost.** Only other users can see why that table rejects records.

**Retest** (independent model tester, sources). No dropped value leaked through SQL.
