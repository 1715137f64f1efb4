# N312: a SERIALIZABLE copy and TRUNCATE lost ingested rows

- **Found by:** a model reviewer, by reading; reproduced by the model that fixed it.
- **How it showed:** Records that were ingested between the copy and the commit were in neither table. `DROP TABLE` and `REPEATABLE READ` did the same.
- **Cause:** Ingest caused no conflict, and `TRUNCATE` removes what the table has at the commit.
- **Fix:** Above `READ COMMITTED`, a transaction that reads a table and also truncates or drops it commits only if no statement and no ingest has added to it since its snapshot. The state machine checks that.
- **Test:** `OwnChangesTest.keepsRecordsThatAreIngestedAfterACopy`.
- **Cost:** Under steady ingest such a transaction keeps failing, and the error suggests `DELETE`. A read precondition in the log has the new field `excludesAppends`, which is false in stored entries.

**Retest** (independent model tester, transactions). Copying with `TRUNCATE` or `DELETE` kept all 118,850 rows of each of two Kafka tables.
