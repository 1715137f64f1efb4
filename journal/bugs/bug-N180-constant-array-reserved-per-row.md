# N180: a constant array was measured and reserved for every row

- **Found by:** an independent model tester, retest of the query fixes. The fix of N135 caused it.
- **Symptom:** With an array of 5,000 constants in a `UNION ALL` branch over 400,000 rows, a statement of 0.1 s took over 30 s. With 500 elements and a limit of 16 MiB it failed with `53200`.
- **Cause:** A projection measured its constant columns like computed ones, and so walked and counted the one shared array for each row.
- **Fix:** A constant that is stored as an object counts one reference for each row.
- **Test:** `StatementMemoryTest.reservesNoCopyOfAConstantArrayForEachRow`.
- **Cost:** None.

**Retest** (independent model tester, query execution). The original statements took 1.2 s and 0.4 s, and constant arrays with casts, filters, groups
and unions gave the results of PostgreSQL or f1b6ba5.
