# When a cursor ends

A comparison with PostgreSQL through real clients found four differences. One gave wrong rows.

## ROLLBACK TO left cursors open

A cursor declared after a savepoint kept the transaction's pending rows, and returned them after they were rolled back. So did a portal that JDBC reads with a fetch size.

- Rejected: a savepoint records how many portals had been opened. pgjdbc's autosave creates a savepoint for each query, and they fit the limit of 1,000 only because equal ones are stored once. A counter makes them all differ.
- Chosen: a portal records the number of open savepoints. `RELEASE` lowers it, and `ROLLBACK TO` closes the portals at or above the savepoint's depth. Each costs one pass over at most 100 portals.

## A cancel request between statements

It ended the cursor that was read last. Now the protocol's cancel request is ignored unless a request is running or a portal from Bind is open, which its client sees as an unfinished statement.
`pg_cancel_backend` still ends an idle cursor: it is listed as a running query, and holds memory and a snapshot.

## A partly read FETCH

PostgreSQL runs a FETCH to its end before it sends a row, so the cursor moves by the full count even if the client closes the result early. The next FETCH was refused here.
Now it first skips the unread rows. Skipping at the close would make `FETCH ALL` and a close read the whole result. A failed FETCH still closes its cursor.

## WITH HOLD is not evaluated at COMMIT (CU1, open)

PostgreSQL writes the remaining rows to a temporary file at COMMIT, so an error in them aborts the transaction. Here the transaction commits, as acknowledged, and FETCH reports the error. No row is wrong or lost.
Not built: buffering the result would refuse the large exports for which held cursors are used, and running the query twice doubles their cost and need not fail alike.
