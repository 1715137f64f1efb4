# CH12: many single-row inserts into a wide table ended a query node

**Found by.** An independent model tester.

**How it showed.** 400 connections each inserted one row into 1,500 columns. In about half of the runs the node exited with `OutOfMemoryError`.

**Cause.** `WriteSize.estimateCommitBytes` reserved a multiple of the rows' bytes. A file's encoder also has a dictionary, buffers, bounds and metadata for each column, however few rows it gets.

**Fix.** A commit, and a statement that stores files while it runs, reserve 8 KiB for each column chunk and concurrent encoder. The figure is the sum of the initial arrays and objects, rounded up; it was not measured.

**Test.** `InsertionMemoryTest.reservesAnEncoderForEachColumnAtTheCommit`.

**Cost.** A commit into 1,500 columns reserves 12 MiB. Of the 400 simultaneous inserts on a node of 4 GiB, about nine in ten get `53000` and must be retried.

**Retest** (independent model tester, memory). Inserts into 400 to 1,590 columns from up to 100 connections ended no node. Of eight large concurrent ones, four got `53000`, against one at 53112ab3 (one run each).

**Retest** (independent model tester, memory). CH6, CH11 and CH12 ran twice at ten times their sizes on nodes of 4 GiB. No node exited, and counts were exact. Threads fell from 955 to 84 and the live heap to 51 MiB within three minutes.
