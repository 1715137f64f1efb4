# N316: IF EXISTS skipped DDL because of an old snapshot

- **Found by:** an independent model tester, in the fix of LS4.
- **How it showed:** Above `READ COMMITTED`, `DROP ... IF EXISTS` of an object that another session had just created committed without effect, and so did `CREATE TABLE IF NOT EXISTS` of one that it had just dropped. Without `IF EXISTS`, the error was `42P01`, which says not to retry. A read of a table after its own `TRUNCATE` caused a needless `40001`.
- **Cause:** The fix of LS4 bound DDL in the transaction's snapshot, and a skipped statement left nothing for the commit to check. The fix of N312 ignored the order of the read and the `TRUNCATE`.
- **Fix:** DDL that is skipped or invalid in the snapshot, but applies to the latest definitions, fails with `40001`. `SERIALIZABLE` also checks at the commit that the table of a skipped statement is unchanged. Only a read before the `TRUNCATE` counts.
- **Test:** `TransactionBindingTest.failsIfANameStandsForSomethingElse`, `commitsATruncationIfItReadOnlyItsOwnRows`.
- **Cost:** Above `READ COMMITTED`, DDL is validated twice or three times.

**Retest** (independent model tester, transactions). The tester confirmed the fix.

A read of `system.tables` counted as a read of every table's rows, so a later `TRUNCATE` conflicted with any write. It now counts only if the plan uses a column that describes rows (`TransactionBindingTest.commitsBesideAChangeThatItDoesNotDependOn`).

A change to a column that the transaction itself added failed with `40001` beside another session's `ADD COLUMN`, because the column's field id is provisional. `DefinitionTargets` now identifies such a column by its
order among the added ones (`commitsAChangeOfItsOwnColumnBesideAnotherNewColumn`). If the transaction also wrote rows, it still fails, because its files have that field id.

One needless but safe `40001` remains, as an expected failure: a `TRUNCATE` after reading another table's `row_count` (`commitsATruncationAfterReadingTheRowCountOfAnotherTable`).
A system table does not see the filter above it. Ignoring such reads would let "truncate if empty" remove rows that it never saw.

**Retest** (independent model tester, source topics). 43 generated histories of two sessions put no value in a wrong column.
