# N662: `nullif(NULL, smallint)` has the type `integer`

**Found by.** An independent model tester, as a lead; confirmed against PostgreSQL 15.

**How it showed.** `pg_typeof(nullif(NULL, smallint_column))` was `integer`, and arithmetic on such a value did not overflow at 16 bits.

**Cause.** The result took the declared type of the first operand, and an untyped NULL is not converted to that of the second.

**Fix.** It then takes the type of the second. `pg_typeof` refuses it with `0A000`, as it does every `smallint`.

**Test.** `StatementComparisonTest.givesNullIfOfAnUntypedNullTheTypeOfItsSecondOperand`.

**Cost.** None.

**Retest** (independent model tester, storage and SQL). Of 18 expressions, one is doubtful; it is in open-leads.md.
