# History check and open leads

An independent model tester recorded two histories on 37fc934: 17 faults, 707,880 acknowledged records and 3,235 checked answers. No row
was lost or repeated and no answer was wrong; the worst freshness was 38 s. The checker flagged two `58030` errors in the second run, both
while a majority was killed, which the promises allow.

The same tester judged `freesFullStoreAndKeepsNewestBackupRestorable` **less strict** than the test of 451359f that it replaced: that one kept
the files of a dropped table while a backup named them. Freeing a store that refuses every write (E11) conflicts with that;
bug-E11-partial-table-after-restore.md describes the tests that now cover both.

These leads were seen once or only read. None has a test.

| Area | Lead |
|---|---|
| Restore | One of nine restores on 48cf409 stayed at 2,580 of 14,300 rows; the producer was not ruled out. |
| Catalog | A leftover `catalog.trust_local_state` applies again if every peer that saw it is down. |
| Kafka | Transactional producers got fatal state and sequence errors under faults. |
| SQL | After `ALTER COLUMN TYPE`, a prepared untyped parameter with an offset selects other rows than in PostgreSQL. Not reproduced with libpq or pgjdbc, in both directions and two zones: both servers keep the prepared type. |
| Query | A full or hung spill disk is untested. Iceberg metadata for many snapshots reserves no memory. |

No new tester has tried the fixes of A3, A7, A9, A17, A18, B1, B6, B8, B9, C7, C15 to C17, C23, E3, E9, E12, E14, E15, F3, F11, most of
E8, the catalog's part of E5, N2, N16, N18 to N25, N28 and N38 to N45.
