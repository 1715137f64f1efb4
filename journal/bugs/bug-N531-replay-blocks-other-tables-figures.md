# N531: one table's replay failed the system tables and psql's listings for every table

**Found by.** An independent model tester. The fix of N472 caused it.

**How it showed.** While any table was being replayed, `system.tables`, `system.files`, `system.source_offsets`, `\dt+`, `\d+` and `\l+` failed with `58030`, also for other tables, and without end if that replay never ended.

**Cause.** The system tables checked every readable table, and the size functions read `system.tables`.

**Fix.** A source sees the filter directly above it. It fails only if that filter, with an incomplete table's name and OID put in, does not fold to false or NULL. `system.rejected_records` does the same.
The size functions read the new column `system.relations.size_bytes`, which is NULL during a replay.

**Test.** `ReplayCheckTest.answersAStatementThatConcernsOnlyOtherTables`, `listsTheFiguresOfOnlyThatTableAsUnknown`, `refusesAStatementThatReadsTheRows`.

**Cost.** `system.relations` has one more column. A statement that selects the other tables only through a join still fails.

**Retest** (independent model tester, SQL). 79 queries, nine psql commands and `/v1/status` during a replay gave the right answer, NULL or `58030`.
