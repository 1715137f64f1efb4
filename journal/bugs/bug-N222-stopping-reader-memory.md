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

**Retest** (independent model tester, writers and memory). Three 768 MiB writers, 78.3 million rows in transactional batches of up to 8 MB
(4 codecs; 1, 2 and 24 partitions; up to 5 stripes) under 9 SIGTERM, 2 SIGKILL and 4 ADD COLUMN rounds: every id once, 77,690 rejections
once, no aborted row, no stall or OutOfMemoryError. A 1 GiB writer with 200 lagging tables at its memory limit survived SIGTERM and a
joining writer, also in a blob outage. r-writer: a second run with 512 MiB writers and 64.0 million rows was also exact.
