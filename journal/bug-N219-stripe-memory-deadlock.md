# N219: the stripes of one writer deadlock on its memory budget

**Found by.** An independent model tester, history checking.

**How it showed.** A writer with 8 cores and 2 GiB returned to 90 million records in one partition, and got 7 stripes. It saved 2.4 million
records and then none, with `buffered_bytes` at the limit.

**Cause.** Exhausted memory sealed a buffer only if its pipeline had no pending checkpoint. The checkpoints of later stripes were pending
until the first stripe committed, and their unsealed buffers held the memory that its reader waited for.

**Fix.** Exhausted memory seals a buffer if none of the pipeline's pending checkpoints still holds memory. The backlog drains in 91 s.

**Test.** `WriterMemoryTest.readsTheFirstStripeAfterALaterStripeExhaustsTheMemory`.

**Cost.** At the memory limit, a pipeline with one partition or stripe can write smaller files. The limit on pending checkpoints still applies.
