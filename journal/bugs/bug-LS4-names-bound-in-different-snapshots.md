# LS4: a write beside another session's DDL used the wrong table or columns

- **Found by:** an independent model tester.
- **How it showed:** After a replacement, a swap, or a dropped and added column, a transaction counted rows of no snapshot, committed values in the wrong columns or truncated the wrong table. An autocommit `INSERT ... SELECT *` did the second in a race.
- **Cause:** Sources were bound in the statement's snapshot, targets and DDL in a later quorum read, and DDL once more at the commit. A written table whose id the snapshot lacked read as empty.
- **Fix:** A statement binds every name against one snapshot and its transaction's changes: the first query's above `READ COMMITTED`, otherwise its own (`StatementEnvironment.getDefinitionSnapshot`). Writes keep their table's definition, DDL the ids that it bound (`DefinitionTargets`), and queries a `ReadSet`. The commit compares them with the latest definitions, and the state machine refuses it if any definition changed after that comparison. A statement that can already see a conflict fails with `40001`. At `READ COMMITTED`, a transaction that has read a name cannot change another table that has since taken it.
- **Test:** `GeneratedHistoryTest` interleaves three sessions at all isolation levels against a model; on 53112ab3, one seed commits a conflicting transaction, one copies wrong rows and one gets another error code. `TransactionBindingTest`.
- **Cost:** More transactions fail with `40001`, some at a statement instead of `COMMIT`. A replaced target of DDL is `40001` instead of `42704`. A write needs one quorum read less. No stored format changed.

PostgreSQL cannot be the oracle of the generated test, because its locks block exactly the interleavings that matter. Failing every commit after any DDL on a table that was only read was rejected: it would fail plain queries of tables that are swapped periodically, and their results are right.

**Retest** (independent model tester, transactions). About 30,000 random statements equalled 53112ab3. 40 scenarios of two sessions found N316.
