# N345: the replay after a restore undid TRUNCATE, and rejected saved rows after ADD COLUMN

- **Found by:** an independent model tester of the fix for LS10.
- **How it showed:** All 100 rows came back after an acknowledged `TRUNCATE`. After `ADD COLUMN`, 50 rows that a client had seen became rejected records.
- **Cause:** Only scans waited for the replay. These statements scan nothing.
- **Fix:** While the replay is pending, `TRUNCATE` and each `ALTER TABLE` that changes how records are decoded fail with `58030`: column changes, `format`, `epoch_unit` and `round_decimals`.
- **Test:** `ReplayCheckTest.refusesAChangeThatWouldAffectTheReplayUntilItEnds`. `RestoreScenario` added a column during the replay; it now expects the refusal, adds the column afterward, and checks old and new rows.
- **Cost:** Those statements need Kafka and a writer after a restore.
- **Limit:** `system.tables` reports the rows that are saved so far.

**Retest** (independent model tester, late fixes). About 20 statements, and transactions across the restore, left the tables intact.
