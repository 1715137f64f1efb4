# N36: a lookup through a shared WITH query read the whole table

- **Found by:** independent model tester, SQL. The fix of A15 caused it.
- **How it showed:** Two lookups by user in a `WITH` query with `avg(double) OVER (PARTITION BY user_id)` failed on an idle cluster with `53000`, "retry later".
- **Cause:** No reader's filter reached a result that is evaluated once. Its stored rows and the plan that produces them have separate owners in the memory pool, so each took the other for another statement.
- **Fix:** `SharedFilters` pushes the disjunction of the readers' filters into the shared plan, as a whole and per column. A refusal while the statement itself stores more than half of its memory limit is `53200`.
- **Test:** `SharedFiltersTest`.
- **Cost:** A statement that stores that much also gets `53200` when other statements do cause the refusal.
- **Limits:** Volatile filters, and those that may raise an error, are not pushed. With one unfiltered reader, the whole result is stored, as documented.

**Retest** (independent model tester, Kafka and ingest). On 200,000 rows, 49 pairs of filters (NULL tests, negations, non-key and window columns) on a
shared WITH query with a window gave the same results as separate subqueries.
