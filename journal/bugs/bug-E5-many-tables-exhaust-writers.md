# E5: many tables with a backlog end every writer

**Found by.** An independent model tester, ingest.

**How it showed.** With 250 tables of 6 MB backlog each, every writer ran out of heap at each start.

**Cause.** Each table's reader held its own decoder, converter and fetch responses outside the memory budget.

**Fix.** Readers share a pool of buffers that is sized by the heap. A reader takes a set when a response above 16 KiB
begins to arrive, or before it converts, and gives it up once others wait. Idle readers hold none. The JVM no longer
caches large native copies for each thread.

**Test.** `ManyTablesTest`.

**Cost.** Busy tables beyond the pool's size take turns and rebuild their converters. A table still costs a thread and
its connections.

**Alternatives.** A permit for each fetch would make idle tables queue behind each other's long polls. Kafka's own
request timeout would count the wait for buffers, so the fetcher keeps its own.
