# WA22: `CREATE TABLE AS` stored an exact constant as a double

- **Found by:** an independent model tester.
- **How it showed:** `CREATE TABLE t AS SELECT 123456789.0123456789` made a `DOUBLE PRECISION` column, and lost digits. The manual promises `22003`.
- **Cause:** Constant quotients and scalar subqueries are literals in the plan, so any literal with many decimal places was taken for a quotient.
- **Fix:** The binder records how each `NUMERIC` value was computed, and a literal is approximate only if an approximate computation gave it. Exempting just the written literals would miss `123456789.0123456789 + 1`.
- **Test:** `NumericResultTest`.
- **Cost:** A constant quotient or root with few digits, such as `10 / 4.0`, is now a double too, as the manual says. A query with a constant quotient spools its rows before the table is created.
- **Retest** (independent model tester, 53 statements against 53112ab3): literals compare by value, so an average that was 0 made every `0` of the statement approximate, and `coalesce(sum(amount), 0)` became a double. Now only a literal with over nine decimal places, as a quotient has, can be approximate. `NumericResultTest` has the case.
