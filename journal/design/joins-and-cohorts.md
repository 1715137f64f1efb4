# Joins and cohorts under the scan kernels

## Problem

A kernel matched only an aggregate directly over a filtered scan. Any join in between sent every row through the generic engine, at 10 to
60 ns a row. On a cluster a join on the bucket key was worse: it read each hot bucket whole on one node, so a cohort query loaded 5% of the table
there, cold.

## Options

| Option | Result |
|---|---|
| A kernel per join shape | Not built. Funnels and aggregates would each need one. |
| Aggregate below the join, by the join key | Not built. It is wrong for distinct keys and funnels, which are the queries that matter. |
| **The coordinator replaces a small right side by expressions** (`JoinInliner`) | Kept. `in` and `lookup` are ordinary expressions, so dictionaries, indexes and derived columns apply, and no kernel knows of joins. |
| **A cohort as a bitmap of key ordinals** (`CohortPath`) | Kept for membership tests: one bit test a run. |
| A cohort as a `lookup` expression, built per shard | Kept only where the join has columns or NULL results matter. The same anti-join costs 235 ms this way and 159 ms as a bitmap. |
| For hot buckets, compute the right side on the stripes and inline it (`StripeStages`) | Kept. Hot buckets have a few thousand keys. A right side with repeated keys still reads the bucket on one node. |

## Figures

Task CPU in ms from `EXPLAIN ANALYZE`, fourth run of each query, 30 million reference rows, one run each on a busy machine. The first column had only single-key
membership tests and joins of up to 16,384 rows. The general aggregate and funnel kernels changed between the columns too, so the rows that
were already in a kernel show the noise. Answers were equal in both columns.

| Query | Before | After |
|---|---|---|
| Join to 300 rows (in a kernel before) | 38 | 37 |
| `NOT IN (subquery)`: its NULL check is a join to one row, now a literal | 920 | 159 |
| `count(DISTINCT b.user_id)` of the joined cohort | 528 | 64 |
| `LEFT JOIN buyers ... IS NULL` | 848 | 235 |
| Join to 20,000 campaigns | 783 | 74 |
| Join on two columns | 433 | 20 |
| A cohort inside a funnel step | 1,587 | 510 |
| `IN (subquery)` inside `FILTER` | 1,909 | 76 |
| A cohort of sessions, too large to inline: still in the generic engine | 444 | 516 |

## Wrong guesses

- The covering kernel does not use `ScanFilter`, so it ignored the cohort and counted all users from a shape's third use on. The differential test ran each plan once
  and passed; the comparison with DuckDB in `bench peers` failed. The test now repeats plans.
- A long `IN` list is decoded literal by literal on every node. Above 1,024 keys the match test is a `lookup` over one array.
