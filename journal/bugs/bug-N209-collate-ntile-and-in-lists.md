# N209: `COLLATE` on an output name, `ntile(NULL)` and `IN` lists of mixed types

**Found by.** An independent model tester, SQL answers.

**How it showed.** `ntile(n)` stayed NULL after a first NULL. `d IN ('2024-11-03 10:00', '2024-01-01', t)` read its constants as timestamps
because of the column `t`. `SELECT upper(s) AS s ... ORDER BY s COLLATE "C"` sorted by the output, where PostgreSQL sorts by the input.

**Cause.** `ntile` read only a partition's first row. All candidates got one type. The tokenizer drops `COLLATE`, which leaves a bare name.

**Fix.** `ntile` starts at its first value, and candidates with columns are compared one by one. `COLLATE` is open; write `v.s`. Two
rewrites in the tokenizer were rejected by reasoning: a cast to text changes `char` and array operands, and `coalesce(s)` changes column
names. It needs an operator in the grammar, which was not tried.

**Test.** `StatementComparisonTest`; `sortsByTheInputColumnOfACollatedName` is expected to fail.

**Cost.** None.

**Retest** (independent model tester, query execution). The finder's ntile and IN cases and generated ntile statements equal PostgreSQL;
COLLATE stays open. Of 2,565 IN statements, 110 are repaired and 15 now fail (N226).

**Closed** by [resolving before simplifying](../design/resolve-before-simplify.md).
