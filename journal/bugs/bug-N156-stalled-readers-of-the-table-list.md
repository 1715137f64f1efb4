# N156: stalled readers of /v1/tables ended a query node

- **Found by:** an independent model tester, scale and memory.
- **Symptom:** With 200 tables of 500 columns, about 150 clients that stopped reading `/v1/tables` exhausted the heap of a 4 GiB node.
  With 50,000 snapshots, `/health` waited up to 20 s during 300 concurrent Iceberg table loads.
- **Cause:** Each request held its own encoded copy of the list. Iceberg metadata was serialized on virtual threads, which are not preempted.
- **Fix:** The list is encoded from the catalog's shared definitions while the client reads it, and requests for `/v1/status` share one encoded copy.
  The table list, the Iceberg catalog and the S3 endpoint run on platform threads.
- **Test:** `StatusEndpointTest.holdsNoCopyOfTheTableListForStalledClients`, `HttpListenerTest.runsACpuBoundHandlerOnAPlatformThreadWithTheWriteTimeout`.
- **Cost:** The list is sent chunked. Each running request to these three endpoints holds a pooled platform thread, as a SQL request does.

**Retest** (independent model tester, query execution). 3,000 GET, HEAD and unauthenticated requests for /v1/tables from 200 clients got complete,
correct replies; stalled readers were not tried.

**Retest** (independent model tester, overload and memory). On a 4 GiB node with 200 tables of 500 columns, 1,000 clients stopped reading
/v1/tables (7.2 MB), then 4,000 each /v1/status, /metrics and an Iceberg table load: no exit, at most 452 MB of live heap and 1,662 MiB
resident, /health within 2.3 s, and SQL and a complete /v1/tables stayed correct. A history of 50,000 snapshots and the 5-minute disconnect
were not tried.
