# A11: AT TIME ZONE converted in the wrong direction

- **Found by:** an independent model tester who compared SQL results with PostgreSQL 15, before the last round.
- **How it showed:** 20:06 UTC in a `TIMESTAMPTZ` column became 01:06 in New York.
- **Cause:** The direction was guessed from the operand's syntax.
- **Fix:** It follows the [type](../design/time-types.md).
- **Test:** `TemporalComparisonTest`.
- **Cost:** That of A10.

**Retest.** A new independent model tester (SQL) found no new bug in a brief trial, which may not have covered every part of A11.
