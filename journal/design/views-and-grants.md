# Views and grants

A trial as a shop's data team could not save a query, and every user could read every table and its rejected records.

## What a view stores

| Option | Problem |
|---|---|
| Text, bound by name on each use | Wrong answers. `ADD COLUMN` changes `*` and `NATURAL JOIN`, and exposes the new column to everyone with a grant on the view. Two renames swap its meaning. |
| The bound plan | Every change to the planner's records would need a migration of stored views. |
| Text, with the id and the columns that each name had at creation (chosen) | The displayed definition keeps old names after a rename. |

The binder records which columns a view uses, so that `DROP COLUMN` is refused only for those, as in PostgreSQL. Reading them off the pruned plan
was rejected: constant folding depends on the session, so another user's plan can need other columns.

Views are catalog properties, like users, so they needed no new Raft command or backup format. At first a check and the DDL after it were not atomic, so
a table could be dropped while a view on it was created. They now [commit in one batch](atomic-writes.md). Views are not versioned with snapshots.

## The default role

Existing users read every table, including future ones, and the manual says so. A list of denied tables would keep that, but a table that is dropped and
created again, a copy or a new view would be readable at once. Grants are therefore a list of permitted ids under the new role `restricted`, and the first `REVOKE`
converts a user. The first version of that conversion also granted the views that did not read the revoked table. A second `REVOKE` then left its table readable
through such a view, so the conversion now grants no view.

## Rows that a view hides

Predicate pushdown lets `WHERE secret::int = 1` run on rows that a view excludes, and the error message prints the value. For a user who cannot read a view's tables,
a filter that can fail stays above the view. The first form was an unbounded `LIMIT`, and `EXPLAIN` showed that it sent every row of the view to the coordinator for
a plain `LIKE`. A view with one filter now gets `CASE WHEN filter THEN predicate END` on the shards. Views with joins or several levels of filters keep the `LIMIT`.
With comparisons alone, the plan equals that of the query without the view (`ViewTest`).

## Cost per statement

Opening the latest snapshot already updates the local replica of the users, so a check is a set lookup, and the decoded user is now cached. Only a statement on a pinned
snapshot adds a catalog call, the one that other statements make anyway, so that `REVOKE` cannot be missed.

One `pgbench` client counted one user's rows among a million, for 3 s per case in turn, four times after a warm-up, on a shared machine with a load of about 30 on 32 cores.
The cases do not differ by more than the noise:

| User | Mean latency of the four runs, ms |
|---|---|
| `admin`, which has no stored record | 6.8, 6.2, 7.6, 6.8 |
| `read_only` | 6.3, 7.0, 6.3, 6.7 |
| `restricted`, on the table | 5.8, 6.9, 7.1, 6.9 |
| `restricted`, through a view | 6.4, 7.3, 7.3, 7.6 |
