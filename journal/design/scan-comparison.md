# The merged scan path against independent oracles

The merge of 451359f replaced most scan kernels and the cache. Its authors compared them with the generic engine on small tables. This check used DuckDB, PostgreSQL 15 and a
separate funnel implementation in C, on three query nodes. It found **no wrong answer**.

## Data

- 3.5 million rows with an integer key and 650,000 with a text key. One key had a third of the rows and was striped. Times had ties and NULLs.
  One text column was unique, and another was drawn from 3 million values. e72d234 wrote and compacted the first million rows.
- Smaller tables: extreme integers, NaN, -0 and times before 1970; no `time_column` or `bucket_by`; dense times with a hot NULL key.
- 2.4 million rows whose top groups are hard to bound: a NULL sum, one large value, values that cancel, and 30 ties.

## Runs

| Check | Size |
|---|---|
| Generated aggregates, top lists, joins, cohorts, searches and funnels, in five zones, four times each | 3,042 queries; 48 ingests, DELETEs and column changes ran beside some of them |
| Some of those with a 20 or 48 MiB cache, frequent erasure, `query.max_fan_out=2`, `query.max_memory=48MiB` | About 850 |
| Searches after DELETE, DROP COLUMN and renames at the time of the copy to level 2 | 3,300 queries, 155 changes; `verify` passed on 22 tables. 95 of 330 sampled plans searched uncached files. |
| Expressions that may become derived columns, from sessions in five zones, against PostgreSQL | 75, of which 4 fail with `0A000` |
| Joins on keys of mixed types, and rare aggregates, against PostgreSQL | 294 |
| Hard top lists; funnels of up to 32 steps, in pairs or ranked, against the generic engine | 40; 68. Of the 48 top lists, 26 ranked from bounds. |

## Differences that were not bugs

- DuckDB 1.5.1 returned no rows for a join over an `EXCEPT`, and LogLake's rows with its optimizer off.
- The oracle identified units by DuckDB's `hash`, which collides for similar texts and for 0 and -1, and by text, which separates 0 and -0.
  It also mishandled times before 1970, NULL order and decimal division at first.
- PostgreSQL and LogLake chose different members of a group of equal numbers, `0` and `0.0`.

## Tests

The merge had deleted `storesColumnsWithoutCodesOnceDictionariesFillTheirBudget`, which restarts a node whose stored dictionaries no longer fit. It is back in `DictionaryBudgetTest`, for native
dictionaries, and passes. The other deleted cache tests have counterparts. `GrowingDictionaryTest` is as strict as before.

## Leads

- With `query.max_memory=48MiB`, a descending top list over a funnel by user and item fails with `53200` on the largest table. The ascending one answers, and so does one without the hot key.
  e72d234 fails too. The cause was not traced; the coordinator's bounds of the hot key's groups (`CandidateGroups`) cannot spill.
- Changes postpone the copy to level 2, and no run showed one landing while the copy was running.
- No counter shows whether a page filter or span index served a query. The queries were repeated so as to build them.
- Not tried: node faults and shard moves during these queries, retention, text of over 2 KB a row, and the replacement of stale dictionaries after 10 minutes.
