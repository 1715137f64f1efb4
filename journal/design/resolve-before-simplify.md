# Resolve names and types before simplifying

**Problem.** Binding folded constants, mirrored comparisons, removed casts and dropped `COLLATE`. Output names and group keys were then
matched on a tree that had lost what the user wrote (N207, N209). Each fix added a marker or a refusal: a tenth of the generated
grouping queries below got `0A000`.

**Design.** `FunctionCatalog.resolveCall` only resolves and casts. `COLLATE`, unary plus, `now()`, `current_date` and an evaluated
subquery are nodes (`BoundExpressions`). `GroupingBinder` matches keys on that tree, and `ExpressionSimplifier` then produces the
canonical form. Constants that the binder needs, such as a limit or a zone, fold on demand. The markers, the second binding of each key,
`checkConstantKey`, `checkEqualConstants` and the check for conditions written in two ways are deleted.

## Options and wrong guesses

| Option | Result |
|---|---|
| One pass over the finished plan | Rejected by reading. Decorrelation, semi joins and the evaluation of scalar subqueries happen while the outer query is bound, and need canonical predicates. Each expression is simplified when it enters a relation. |
| `current_date` as a token of the grammar | Rejected by reading: the same words are valid aliases. One predicate in the binder decides. `user`, `current_time` and `localtime` still name an input column, because logs have such fields. |
| Match only the written tree | PostgreSQL 15 folds immutable constants before it matches inside an expression: `upper('a') \|\| 'x'` ignores the key `upper('a')`, but `current_date + 1` uses `current_date`. `GroupKeyMatcher` does the same. |
| Bind `= ANY (ARRAY[...])` differently after grouping | Failed: 25 of 12,000 queries no longer matched their key. An expression must bind alike in all clauses. |
| Leave the body of a built-in function unsimplified | Failed: the key `now()::date` matched inside `current_date`. |

The `date_bin` rewrite changes the result's unit, so it stays in resolution. Casts that only this engine needs, as in
`integer + bigint`, are tagged so that they match no written cast.

## Results

Generated statements on one table, against PostgreSQL 15:

| Statements | Count | Different rows before, after | `0A000` before, after |
|---|---|---|---|
| Aliases, keywords and `COLLATE` in `ORDER BY`, `DISTINCT ON` and `GROUP BY` | 1,798 | 55, 0 | 0, 0 |
| `IN` beside aggregates and windows (N230) | 1,025 | 234, 0 | 0, 0 |
| Expressions over the keys of grouping sets | 23,862 | 242, 216 | 2,369, 13 |

PostgreSQL contradicts itself in 207 of those 216: it returns our rows once the keys are computed in a materialized subquery. Otherwise it
recomputes a negated key, or one with a subquery, from an arbitrary row of the group. The other nine are unexplained: eight have a
subquery, and one partitions a window by a constant key. `SELECT DISTINCT` was removed from this generator, because PostgreSQL merges a
constant key with its NULL. In 34 statements we answer where PostgreSQL reports an error, as for an ungrouped `b` in `true OR b`.

## Cost

The plans of 116 queries in two time zones, with the three reference classes, are identical before and after, so pruning and the kernels
see the same input. Median microseconds to parse, plan and run on an empty table, in three alternating runs on a shared machine:

| Query | Before | After |
|---|---|---|
| Lookup | 68, 55, 41 | 74, 45, 43 |
| Campaign | 160, 128, 161 | 174, 174, 161 |
| Funnel | 263, 165, 227 | 250, 280, 186 |

The medians rise by at most 23 microseconds, less than the runs vary. Nothing stored changes, and availability is not affected.

## Independent test

Three query nodes, against PostgreSQL 15 and e72d234: 669 statements (filters, parameters and subqueries in keys, JSON, recursion, the new
functions), about 15,900 generated grouping queries, 276 plans, and 72 funnel queries against a brute-force model (six mode sets, one key with
60,000 of 72,000 rows). None of these regressed from e72d234; 18 plans prune more and none prunes less.

The generator gave differences of the same description as the nine, with these causes:

| Cause | Result |
|---|---|
| The key `a AND true` was not found inside a larger `AND`. | Fixed by removing neutral operands. Of 3,928 queries over conditions, different rows fell from 9 to 4, and answers where PostgreSQL reports an error rose from 181 to 299. |
| PostgreSQL recomputes a key that has a subquery, or that a nested `OR` absorbs; we use the key's NULL. | TS2, fixed in [recomputed-group-keys.md](recomputed-group-keys.md). |
| PostgreSQL omits the sort for `PARTITION BY` a constant key, and splits the NULL partition. | Its own error, seen in `EXPLAIN` and in its rows. No test. |

A subquery in `PARTITION BY` now parses. A map's origin survives `CASE`, `coalesce`, `UNION` and `jsonb_each`, but not a recursive term (TS3).
`regclass` stays a number (TS1). Not tried: funnels during node faults, and `jsonb_each` of maps inside views. A lead: `UNION`
of map values and JSON numbers keeps both `"1"` and `1`.
