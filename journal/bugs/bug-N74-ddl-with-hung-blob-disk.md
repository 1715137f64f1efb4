# N74: one hung blob disk slowed and failed DDL

- **Found by:** an independent model tester, history check.
- **Symptom:** With one of three disks frozen, each DDL statement took 5 s, and about once a minute one failed with `58030`.
- **Cause:** The hung node kept listing old claims and backups. Every backup deleted each of them again, one after another, before it was recorded.
- **Fix:** A backup starts those deletions and does not wait for them.
- **Test:** `CatalogRestorerTest.backsUpDefinitionsWhileDeletionsHang`.
- **Cost:** None. A write still waits 5 s for the hung node about once a minute.

**Retest** (independent model tester, storage). The original case was rerun with one frozen blob disk: 474 user changes in 330 s all succeeded, the
slowest in 5.4 s.

**Retest** (independent model tester, clients and connectors). With two blob disks frozen in turn for two minutes each, 403 concurrent table and user
statements and 28 imports all succeeded, the slowest statement in 6.3 s.
