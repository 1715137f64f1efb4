# N395: a restore undid a `DROP TABLE` that succeeded on a full store

**Found by.** An independent model tester, by comparing pages of the manual.

**How it showed.** A restore before the next backup brought back the table, although the first guarantee includes all acknowledged DDL.

**Cause.** A drop, and a statement that changes nothing, were acknowledged without a backup if the store was full. Reading the code showed the same
mistake on any store: a transaction whose statements `IF EXISTS` or `IF NOT EXISTS` skipped never waited for the backup of the statement that it repeated.

**Fix.** No change is acknowledged without a backup. The drop takes effect, frees the space as before, and reports `58030`, as `TRUNCATE` does.
`DefinitionBatch.requireBackup` is deleted, since it always holds. The commit of skipped statements waits too.

**Option rejected.** Keeping both promises needs a durable record in a store that accepts only deletions. A deleted marker cannot be told from a lost one,
which [was E11](../design/explicit-restore.md).

**Still open.** The promise that `DROP TABLE` succeeds on a full store. It holds on the blob service, whose reserve takes the backup. Deleting a reserve object first does not help on S3: writers compete for the freed bytes,
and a store that is past its limit refuses writes after the deletion too. Deleting one of the table's files at once would make the restore refuse, but breaks open snapshots, and an empty table has none.
The expected failure is `CatalogOwnershipTest.acknowledgesADropOnAFullStore`.

**Test.** `CatalogOwnershipTest.restoreKeepsADropThatWasAcknowledgedOnAFullStore`, and `SkippedDefinitionTest` for transactions.

**Cost.** A script that frees a full store must accept `58030` with "The change is in effect". So must a restore whose claim fits but whose first backup does not.

**Retest** (independent model tester, restore). On a full MinIO, `DROP TABLE` gives `58030` with "The change is in effect".
