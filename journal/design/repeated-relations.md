# A relation with several readers is computed once, unless it is repeatable

## Problem

Plans are trees, so `WITH`, decorrelation, `NOT IN`, grouping sets and `DISTINCT` aggregates each evaluate a relation several times.
Only `LIMIT` and volatile functions were assumed to differ between evaluations. Floating-point sums, sketches, unordered
`array_agg` and window ties also depend on the order in which shards answer. A subquery that joined two evaluations of
`avg(double)` on equality sometimes found no row.

## Options

None was timed; they were judged by the plans they give.

| Option | Outcome |
|---|---|
| Store every repeated relation | Not built: a cohort query over a `WITH` query would move its rows to the coordinator and lose pruning. |
| Mark shared relations in the binder | The earlier design. It missed the decorrelator, and each new rewrite must remember it. |
| Find repeated instances in the finished logical plan | Chosen (`SharedRelations`). An allowlist names the operators that are repeatable, so a new aggregate is stored by default. |
| Store results on the workers | Not built. It would lift the coordinator's memory limit for a large per-user floating-point sum that is read twice. |

- The pass stores the used columns of the smallest results that cover all unrepeatable operators.
- Windows over raw rows are too large to store, so `row_number`, `lag` and `DISTINCT ON` sort ties by all used columns instead.
  The first version also did so above a sorted subquery, which changed `row_number() OVER ()`; such a window is stored.
- `count(*), count(DISTINCT x)` rereads only a deterministic scan, whose branches the scan kernels match. Other input is replicated
  once per branch. Leaving it unsplit would send all rows to one node.

## Check

`QueryFormComparisonTest` nests 25 query forms three deep and compares them with PostgreSQL 15. Its first 1,500 queries differed
only in `SELECT NOT (k > 2) ... GROUP BY ROLLUP (k > 2)`, where PostgreSQL 15 gives the grand total a value although its key
is NULL. LogLake returns NULL, which `QueryFormTest` asserts.
