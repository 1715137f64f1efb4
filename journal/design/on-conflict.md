# ON CONFLICT is a merge of the inserted rows

## Problem

Programs upsert with `INSERT ... ON CONFLICT`, which was refused. Any two transactions that stored rows in a table with a primary key also conflicted, whatever their keys.

## Execution

The `INSERT` runs first, into a write that is never committed. That write is then the source of a [merge](update-and-merge.md) by the key. The options were compared by reasoning.

| Option | Outcome |
|---|---|
| Rewrite the statement as a `MERGE` of its query | A key would be compared before its column rounds it, `NOT NULL` would miss skipped rows, and the query would have no row order. |
| Look up each row on the coordinator | A second evaluator for `SET` and `WHERE`, with their subqueries |
| Merge the converted rows | Chosen. Their offsets give the order. Rows past 2 MiB are stored twice. |

PostgreSQL handles one row at a time. Two windows over the key give its results: `DO NOTHING` keeps the first row of a key, and `DO UPDATE` fails with `21000` exactly if a row with an action precedes another of its key.

## Cost

Seven nodes shared 3 cores of a loaded host. The table had 5 million rows in 105 MB.

A join prunes no scan that is below a transaction's own changes. So up to 1,000 new rows also become a filter on the bucket key.

| A one-row upsert without its commit, median of 40 | Join alone | With the filter |
|---|---|---|
| First in its transaction | 75 ms | 74 ms |
| After other upserts | 2,680 ms | 118 ms |

Replacing 1,000 random keys took 1.5 to 2.0 s, and the blob node's files grew by 35 to 47 KB in the next 6 s (four statements). That is under 0.05% of the table.
It leaves out the purge, which rewrites every file with a deletion vector after `compaction.level1_delay`.

With 354 MB of query memory, an upsert of 300,000 rows took 2 s. One of a million rows failed with `53000`, as the same `MERGE` did.

## Duplicates that the first versions allowed

The statement checks its own snapshot, and the commit checks later ones. Two cases passed both.

| Case | Found by | Fix |
|---|---|---|
| A transaction inserts a key, another commits it, and the first then updates both rows. The update assigns no key column, so its check was skipped, and at the commit the other row counts as deleted. | Reading the commit's check | A transaction that has inserted rows checks each later update too, and fails with `40001`. |
| The commit's search returns one row for a key and ignored deletion vectors, so a deleted version could hide the live one. The same mistake made an upsert count as an erasure. | One of nine 1,000-key statements was followed by a rewrite of the whole table. Two racing inserts of a deleted key then both committed in one of eight attempts. | The search applies the vectors. |

## Order of records

| Source | Problem | Choice |
|---|---|---|
| HTTP | Requests went to the partitions in turn, so a later request could lose to an earlier one. | A `deduplicate` table takes all requests in partition 0. Routing by key would parse each record on the query node too. |
| Import | Files were loaded shortest first, so a small delta lost to the full export. | With a key, files load in the order of the arguments. |
| Debezium | A deletion's `before` can hold 0 for a `NOT NULL` sequence column that the source did not log, and would lose to every row. | 0 counts as no value. |

## Checks on running clusters

| Run, once each | Result |
|---|---|
| `bench faults --keys` with 12 faults, 16 nodes on 3 cores, before the search applied the vectors | All final rows of 1.04 million records equaled the model, as did the 18 snapshots that were checked. The run failed all the same: statements timed out on the overloaded cores, and the table without a key reached 301 s of freshness. |
| `bench faults --keys --sql-url` on 7 nodes, with four kills or pauses of writers and one kill of a query node | No violation in 213 snapshots of 181,000 records and 98 transactions |
| Six sessions and HTTP records racing for 30 keys for 45 s | No duplicate or lost increment in 77 snapshots |
| A funnel, a report and a lookup, repeated after each `UPDATE`, `DELETE` and upsert of 800,000 rows | 716 rounds equaled a copy without a key. `EXPLAIN ANALYZE` showed chain and span indexes and row bitmaps. |
