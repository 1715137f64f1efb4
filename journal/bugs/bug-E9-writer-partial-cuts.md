# E9: partial cuts of writers stall ingest

**Found by.** An independent model tester, recorded histories; another, large clusters.

**How it showed.** With one writer cut from one broker, or the first three writers cut from the catalog leader but up
through a relay, partitions saved nothing for over 300 s.

**Cause.** A writer lost partitions only if all of them stalled. Any new assignment, or a broker that the coordinator
could not reach, reset the timers. Only three fixed writers competed for the coordinator's lease.

**Fix.** `PartitionProgress` times each partition with its current writer, and moves it after four intervals to one that
it has not tried. About three random writers also try for the lease in each round. The metric `stalled_partitions`
counts stalls.

**Test.** `WriterFailoverTest`, `PartitionProgressTest`, `PartitionAssignerTest`.

**Cost.** While a cut lasts, a partition can return to the cut writer after 12 intervals and stall for four again. When
no writer can commit, partitions move every four intervals. A writer that commits at least that often is never failed
over.

**Retest** (independent model tester, history check). Freshness held through 330 s of inbound cuts, an outbound cut of an ordinary broker and a
writer's cuts from one broker or two blob nodes, but ingest stalled after an outbound cut of the active controller or a cut between two brokers (N86),
and with one broker or the catalog leader cut from both writers (N88); relays and combiners were not tried.
