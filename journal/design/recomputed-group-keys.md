# Recomputed keys of grouping sets (TS2)

**Problem.** An expression over a key of grouping sets read the key, which is NULL in the sets that lack it. PostgreSQL 15 searches for keys only
after its planner has rewritten the expression, and computes whatever it no longer recognizes from the operands. It does not recognize a key that

- has a subquery, because each mention becomes its own subplan;
- is an `AND` or `OR` that is flattened into its parent, or into the conjunct list of `HAVING`;
- is replaced by its negated form when `NOT` or `= false` is pushed down.

**Design.** `GroupingBinder` carries a `ConditionPosition` down the expression and recomputes a key in the same three cases. Keys are compared with
`NOT` pushed down and `AND` and `OR` flattened. `ANY`, `ALL` and row comparisons, which only this binder expands to `OR`, are marked as one operator.
This replaces the refusal of negated keys.

**Where PostgreSQL's answer cannot be given.** If an operand is an ungrouped column, PostgreSQL reads it from an arbitrary row of the group, so its
result depends on its plan and row order.

| Case | Result |
|---|---|
| The key is in every set and reads no optional key | The key: every row of the group gives that value |
| The key is only negated | The key, as in standard SQL. Refusing it was tried, and broke `NOT (x > 0) ... ROLLUP (x > 0)`, which `QueryFormTest` guards |
| Otherwise | `0A000` |

Two rare forms are refused although they could be modeled: a key with a subquery that is selected twice, and a `HAVING` from whose `OR` PostgreSQL
would factor a common conjunct while some key is an `AND` or `OR`.

**Results.** 4,000 generated statements over 34 boolean keys and 7 forms of `GROUP BY`, against PostgreSQL 15:

| Version | Same rows or error | `0A000` | Different rows |
|---|---|---|---|
| The three cases | 3,531 | 461 | 8 |
| No keys inside `ANY` and `ALL`; factored `HAVING` refused | 3,526 | 474 | 0 |

Both runs still refused a negated key over an ungrouped column; such a statement now differs from PostgreSQL's arbitrary value. Two of the seven forms of
`GROUP BY` leave columns ungrouped under several sets, and cause all but 9 refusals. The change is confined to binding.
