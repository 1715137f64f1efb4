# N1: DDL in a transaction hit a table that was created later

- **Found by:** an independent model tester, clients and connectors. No release had the bug.
- **Symptom:** `DROP TABLE IF EXISTS t` found no table. Another session created `t` and saved 1,000 rows, and the first one's `COMMIT` dropped it.
- **Cause:** `COMMIT` resolved each pending statement by name again, and applied them one at a time.
- **Fix:** A skipped statement is not kept. The others record the table id or password verifier that they saw, and commit as one [batch](bug-C25-late-command.md) only if those are unchanged.
- **Test:** `ConcurrentDefinitionTest`.
- **Cost:** `COMMIT` fails with `42704` where PostgreSQL would make the other session wait.

**Retest.** A new independent model tester (operator tools) found no new bug in a brief trial, which may not have covered every part of N1.
