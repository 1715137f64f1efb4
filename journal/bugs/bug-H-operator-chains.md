# H: valid operator chains failed

- **Found by:** independent model tester, SQL and query execution.
- **How it showed:** About 2% of generated chains that PostgreSQL answers failed, mostly with `42601`.
- **Cause:** Calcite's precedence parser cannot continue after a postfix operator or read `NOT` as a right operand.
- **Fix:** `OperatorChain` replaces it. A subscript may be any number.
- **Test:** `OperatorChainComparisonTest`.
- **Cost:** None.
