# N154: an ungrouped aggregate over many scans fails with 53200

- **Found by:** independent model tester, SQL.
- **How it showed:** `count(*)` or a top-N over a union of 16 scans and a constant failed with a 128 MiB limit.
- **Cause:** All scans streamed at once and filled buffers that cannot spill, while the union read one at a time.
- **Fix, test and cost:** Those of [the second fix of N113](bug-N113-buffers-of-streamed-scans.md).

**Retest** (independent model tester, query execution). An ungrouped aggregate over 20 scans and a constant matched PostgreSQL 15 with limits from 16
MiB, also while workers were killed.
