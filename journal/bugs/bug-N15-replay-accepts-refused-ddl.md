# N15: an upgrade applied DDL that the earlier version had refused

- **Found by:** an independent model tester, operator tools. The fix of [A4](bug-A4-retention-units.md) caused it.
- **Symptom:** `SET (retention = '30 days')` failed before the upgrade and was in effect after it, so 1,000 old rows expired. Shifted ids also suspended the catalog.
- **Cause:** The log holds refused commands, and the replay judged them by the new rules.
- **Fix:** The form of an entry selects its rules. Only earlier versions log DDL outside a batch, and `UnbatchedCommands` refuses there what they refused. Every other new rule depends on a field that old entries lack. A version in the entry was not added: the leader would set it, also for the commands of older nodes.
- **Test:** `CatalogFormatTest.replaysStoredEntriesWithTheirOriginalOutcomes` replays 949 entries whose outcomes commit 48cf409 recorded.
- **Cost:** None at run time. The old option list stays in the code.

**Retest.** A new independent model tester (operator tools) found no new bug in a brief trial, which may not have covered every part of N15.
