# CH11: inserting one column of a wide table ended a query node

**Found by.** An independent model tester.

**How it showed.** Eight connections ran `COPY wide (id)` of 590 KB into a table of 300 columns. The node exited with `OutOfMemoryError`.

**Cause.** `InsertedRows.expandRows` created a vector of NULLs for each omitted column of a whole batch, before anything was reserved. The batch's size was bounded only by the listed columns.

**Fix.** `StatementInsertion` expands slices whose omitted columns take at most 2 MiB, reserves each first, and checks for cancellation between them. Omitted columns of one type share a vector.

**Test.** `InsertionMemoryTest.reservesOmittedColumnsBeforeItCreatesThem`.

**Cost.** Up to 2 MiB more is reserved while a statement inserts.

**Retest** (independent model tester, memory). Inserts into 400 to 1,590 columns from up to 100 connections ended no node. Of eight large concurrent ones, four got `53000`, against one at 53112ab3 (one run each).
