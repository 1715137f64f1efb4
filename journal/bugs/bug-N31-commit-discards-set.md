# N31: COMMIT after an error silently discards SET

**Found by.** An independent model tester, clients and connectors, in the fixes of A8 and C19.

| How it showed | Cause | Fix |
|---|---|---|
| After a failed query, `SET snapshot_id` worked until a successful `commit()`. | A failed block answered statements but always rolled back, and drivers ignore the tag `ROLLBACK`. | Such a block commits. With pending DDL it still rolls back, with an error. |
| `RESET ALL` in `loglake sql` selected the host's zone. | The client chose UTC by `SET`, so the reset value was pgjdbc's. | The client sends the zone in `options`, which overrides the driver's. |
| pgjdbc's `autosave` failed at the 1,000th query. | It creates a savepoint per query and releases none. | Consecutive equal savepoints are one entry with a count. |

**Test.** `SessionTest.commitsParametersAfterAFailedQuery` and `countsRepeatedSavepointsOnceTowardTheLimit`;
`TimeZoneClientsTest.commandLineClientUsesUtc`.

**Cost.** Two documented differences from PostgreSQL: the commit, and the precedence of `options` for the time zone.

**Retest** (independent model tester, clients and connectors). SET, SET LOCAL and RESET ALL after errors, the command-line client's zone and 1,200
autosave queries behaved as documented; an error inside a savepoint closed an earlier JDBC cursor (N63).
