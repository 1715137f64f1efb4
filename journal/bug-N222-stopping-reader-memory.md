# N222: a stopping reader converts its whole response beyond the memory budget

**Found by.** An independent model tester, history checking.

**How it showed.** A writer with 2 GiB returned to 18 million records that six tables of 30 columns read. It died of `OutOfMemoryError`
seconds after the partitions were striped.

**Cause.** Reassignment, like shutdown, stops readers. A stopping reader no longer waited for memory, but still converted the rest of its
compressed response, here over 200 MiB of rows per table. In the heap dump, `MemoryBudget` counted 1,357 MiB against a limit of 345 MiB, in
a heap of 1,414 MiB. That ruled out the first guesses: the encoders' unreserved copies, and the early release of cancelled checkpoints.

**Fix.** A stopping reader ends conversion after the current segment. The next reader continues at that offset. The backlog drains in 61 s.

**Test.** `WriterMemoryTest.leavesTheRestOfAResponseToTheNextReaderWhenItStops`.

**Cost.** The rest of the response is fetched again.
