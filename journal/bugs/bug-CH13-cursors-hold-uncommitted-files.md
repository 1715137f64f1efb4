# CH13: cursors over a transaction's own rows ended a query node

**Found by.** An independent model tester.

**How it showed.** Five transactions each inserted 27 MB and declared cursors over the table. After about 240 cursors the node exited with `OutOfMemoryError`.

**Cause.** `InsertedFileStream` fetched a whole file and held it, without a reservation, for as long as the cursor was open.

**Fix.** It fetches windows of at most 1 MiB of pages, or one page, measured in the file's index. A query reserves each window before the fetch, with the reader's index and dictionaries.

**Test.** `InsertionMemoryTest.readsUncommittedFilesInWindows`. In the reproduction, cursors past the 270th get `53000`.

**Cost.** A read of uncommitted files takes a request for each window instead of one for each file.

**Retest** (independent model tester, memory). About 30 kinds of statement on a transaction's own rows were right, and excess cursors got `53000`.
