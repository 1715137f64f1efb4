# C25: a failed DROP TABLE dropped a later table

- **Found by:** an independent model tester.
- **Symptom:** After a cut of 17 s, the client dropped and created the table and saved 1,000 rows. TCP then retransmitted the first DROP, in 6 of 12 cuts.
- **Cause:** A command had no deadline and carried only a name.
- **Fix:** Definitions commit as a batch that names the last change its sender saw, and conflicts with any later one. The sender retries within `catalog.request_timeout`, and only on the same table ids. Every request also names the catalog's incarnation, and a leader appends it only in the term and the 4 s for which its sender waited.
- **Test:** `LateCommandTest`, `ConcurrentDefinitionTest`.
- **Cost:** New log entries and request fields. Concurrent DDL statements commit one per log entry.

A table id alone would not stop a late `SET (retention)` on the same table, or a late `CREATE USER` after a `DROP USER`. The state check alone would not protect a client that sees its DROP fail and keeps the table.

**Retest.** A new independent model tester (operator tools) found no new bug in a brief trial, which may not have covered every part of C25.

**Retest** (independent model tester, history check). A DROP TABLE was delayed by a pause or a cut while another node dropped and re-created the
table; it failed as it should, but still moved the new table's start offsets (N126).
