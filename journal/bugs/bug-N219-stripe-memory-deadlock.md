# N219: the stripes of one writer deadlock on its memory budget

**Found by.** An independent model tester, history checking.

**How it showed.** A writer with 8 cores and 2 GiB returned to 90 million records in one partition, and got 7 stripes. It saved 2.4 million
records and then none, with `buffered_bytes` at the limit.

**Cause.** Exhausted memory sealed a buffer only if its pipeline had no pending checkpoint. The checkpoints of later stripes were pending
until the first stripe committed, and their unsealed buffers held the memory that its reader waited for.

**Fix.** Exhausted memory seals a buffer if none of the pipeline's pending checkpoints still holds memory. The backlog drains in 91 s.

**Test.** `WriterMemoryTest.readsTheFirstStripeAfterALaterStripeExhaustsTheMemory`.

**Cost.** At the memory limit, a pipeline with one partition or stripe can write smaller files. The limit on pending checkpoints still applies.

**Retest** (independent model tester, writers and memory). Three 768 MiB writers, 78.3 million rows in transactional batches of up to 8 MB
(4 codecs; 1, 2 and 24 partitions; up to 5 stripes) under 9 SIGTERM, 2 SIGKILL and 4 ADD COLUMN rounds: every id once, 77,690 rejections
once, no aborted row, no stall or OutOfMemoryError. A 1 GiB writer with 200 lagging tables at its memory limit survived SIGTERM and a
joining writer, also in a blob outage. r-writer: a second run with 512 MiB writers and 64.0 million rows was also exact.
