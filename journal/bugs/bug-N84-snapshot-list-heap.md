# N84: Iceberg table loads and system.snapshots exhausted a query node's heap

- **Found by:** an independent model tester, memory.
- **Symptom:** With 45,000 retained snapshots, a 4 GiB node died from 71 clients that did not read a table load, from 100 concurrent loads, or from 300 concurrent queries of `system.snapshots`.
- **Cause:** Each request fetched its own copy of all snapshot summaries. A table load also held its entries and its 12 MB response.
- **Fix:** A node runs one request for the summaries at a time. Waiting callers share the next result, and successive results share equal segments.
  The leader compresses the reply while it encodes it. A table load computes its entries while it streams the response, and the same metadata on the S3 endpoint is held compressed.
  `system.tables` indexes only the commits that it shows.
- **Alternative:** Memory reservations or a concurrency limit would let idle clients cause the refusal of others, and system tables must answer under overload.
- **Test:** `SummaryFetcherTest`, `EndpointTest.servesLongHistoryWithoutBufferingItsText`.
- **Cost:** A caller can wait for two requests. Successful REST responses are chunked. Each 1 MiB read of `table.metadata.json` decompresses from the start of the file.

**Retest** (independent model tester, query execution). With about 12,000 snapshots (45,000 were not reached), 100 stalled table loads, 240 concurrent
requests and 100 idle SQL readers ended no node, new commits were always listed, and pyiceberg's time travel matched SQL.

**Retest** (independent model tester, query memory). 300 table loads by 100 clients succeeded on a short history, and the row count of each of 59
Iceberg snapshots of a dropped and recreated table matched SQL at that snapshot.

**Retest** (independent model tester, overload). With 50,104 snapshots on 4 GiB nodes, 300 concurrent table loads, 200 metadata reads, 300 concurrent
system table queries and 600 stalled readers ended no node, but /health waited 9 to 20 s during the loads, and stalled readers of a large /v1/tables
did end one (N156).
