# N214: SQL clients that stop reading take a node past its memory

**Found by.** An independent model tester, memory.

**How it showed.** 3,600 clients that did not read a large `generate_series` result took a 4 GiB query node to 4,307 MiB resident.

**Cause.** Each held about 340 KiB outside the heap, in queued writes and a thread. A plan without a table does not count toward
`query.max_concurrency`.

**Fix.** A result that fills the 64 KiB buffer takes a permit until it ends or is suspended. A node has one for each 768 KiB of query
memory; without one, the statement fails with `53000`. Reserving from the pool was rejected: about a thousand stalled clients would then
cause the refusal of all scans.

**Test.** `PostgresServerTest.refusesOnlyLargeResultsWhileTooManyAreUnread`, which failed before the fix.

**Cost.** At the limit, clients that do read get `53000` for results of over 64 KiB too. Not counted: a finished result that is still
queued, and a client that pipelines small statements without reading. Either can still hold about 256 KiB.
