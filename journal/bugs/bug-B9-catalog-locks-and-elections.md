# B9: catalog reads took a lock, and slow disks elected no leader

- **Found by:** a model that read the code, and CI.
- **Symptom:** Five catalog tests elected no leader under load. No stall from the lock was observed.
- **Cause:** A vote needs three flushes, which can outlast the election timeout. Reads took the state lock on an I/O thread, and listeners ran under it.
- **Fix:** A member lengthens its timeout after five failed elections; see [the measurements](../design/catalog-recovery.md#elections-on-a-slow-disk). The position is one volatile value, and a client runs its listeners on their own thread.
- **Test:** `CatalogRecoveryTest.electsLeaderWhenVotesAreSlowerThanElectionTimeout`, `ReplicatedCatalogTest.readsEveryCommitOfAnotherClient`.
- **Cost:** Failover is up to eight times slower after such elections, until the member restarts. A statement may see a change before the listeners do.

Slow flushes reproduce the symptom, but we cannot show that they caused the CI failures. [Too many concurrent tests](bug-G4-lengthened-timeouts.md#elections-that-did-not-end) reproduce it too.

**Retest** (independent model tester, overload). 405 answers matched DuckDB while text, number and map dictionaries overflowed across three restarts
and a worker was paused for 4 s of every 5, and with flushes of 0.4, 0.8 and 1.5 s statements answered 11, 36 and 53 s after the catalog leader was
killed; shard moves were not measured.
