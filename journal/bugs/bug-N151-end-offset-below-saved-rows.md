# N151: saved rows returned if DROP TABLE reached only a deposed leader

**Found by.** An independent model tester, in the fix of N103.

**How it showed.** The query node reached one broker, which was cut off from the others. 300 saved rows of the dropped table
appeared in the next table of that name.

**Cause.** An end offset below the table's position was taken for a truncated log. The check of leader epochs missed an external
broker that stays deposed for over 60 s, and a position without an epoch.

**Fix.** Such an end offset counts only if the partition is stopped. Otherwise the next table inherits the position with its leader
epoch, so a log that really was truncated stops it instead of losing records.

**Test.** `StartOffsetTest.inheritsAPositionBeyondTheEndOffsetOfAnUnrecognizedDeposedLeader`.

**Cost.** After a truncation that no writer had noticed before the drop, the next table needs `RESUME INGEST`.

**Retest** (independent model tester, Kafka and ingest). A DROP TABLE that reached only a deposed external leader took 61 s, and the next table had
none of the 1,200 saved rows.
