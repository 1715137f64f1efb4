# N495: an unexecuted portal outlasted its user's TIME LIMIT

- **Found by:** a lead of an independent model tester, in the fix of N387.
- **How it showed:** A portal that was bound and never executed kept its snapshot and memory for as long as its session sent other requests.
- **Cause:** The fix of N387 suspended the only timer, which stands for both `statement_timeout` and `TIME LIMIT`.
- **Fix:** `TIME LIMIT` runs from Bind. `statement_timeout` still waits for the first Execute.
- **Test:** `StatementLifecycleTest.releasesTheSnapshotOfAnUnreadDeferredQueryAtTheTimeLimit`.
- **Cost:** A limited user's cursor fails with `57014` if its first fetch comes after the limit. The limit is per statement, so a `REPEATABLE READ` transaction can still hold a snapshot for longer.
