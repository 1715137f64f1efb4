# SE3: EXPLAIN ANALYZE printed a value of an ungranted table

- **Found by:** independent model tester, sessions.
- **How it showed:** The plan of a view with `md5(email || (SELECT salt FROM secrets))` had the salt as a literal.
- **Cause:** An uncorrelated scalar subquery runs during binding, and its result becomes a constant so that it can prune.
- **Fix:** If a plan reads a view of ungranted tables and a subquery has run, each constant prints as `?`. Marking only the subquery's literal would miss the constants that are folded from it.
  Not evaluating such subqueries would lose the pruning, and break those in the arguments of `generate_series`.
- **Test:** `HiddenValueTest` searches `EXPLAIN` and `EXPLAIN ANALYZE` of each statement for marked values.
- **Cost:** Such a plan did not show the user's own constants either. Since [N660](bug-N660-plan-depends-on-hidden-rows.md) it is omitted.

**Retest** (independent model tester, sources, console and access). About 125 statements on 11 views showed no hidden value.
