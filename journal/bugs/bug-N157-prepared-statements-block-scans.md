# N157: the prepared statements of idle connections blocked scans

- **Found by:** an independent model tester, scale and memory.
- **Symptom:** On a 4 GiB node with 1,140 idle connections, each with 256 prepared statements of 0.8 KB, every scan failed with `53000` until they closed.
- **Cause:** Prepared statements counted as small requests, which may fill 96% of the query memory. Scans may use only the first 80 to 86%.
- **Fix:** Named statements together take at most 50% of the query memory, or 60% for connections that hold few. The shares of scans and requests,
  and the point at which queries spill, apply to the rest. ASCII text counts one byte for each character, not two, and each statement adds 256 bytes for its objects.
- **Alternative:** A timeout or an eviction would break clients that expect a prepared statement to stay.
- **Test:** `PostgresServerTest.leavesMemoryForQueriesBesideThePreparedStatementsOfIdleConnections`.
- **Cost:** At the limit, preparing another named statement fails with `53000`. Existing and unnamed statements run, and so do the first 16 KiB of named statements of any connection.

**Retest** (independent model tester, query execution). With prepared statements at the node's limit, spilling statements and 40 concurrent scans
matched PostgreSQL 15, and DEALLOCATE, DISCARD and closing released all memory.
