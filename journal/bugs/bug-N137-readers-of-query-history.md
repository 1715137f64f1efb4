# N137: readers of `system.queries` end a node or are refused

**Found by.** An independent model tester, load and memory.

**How it showed.** 67 clients that stopped reading the table ended a lone 4 GiB query node. With two nodes, 11 of 20 concurrent reads got `53000` on an idle cluster.

**Cause.** A system table's batch had 4,096 rows of any width, without a reservation. A read from peers reserved 50 MiB whatever they sent.

**Fix.** Batches of system tables and `VALUES` have about 256 KiB and are reserved. A peer's reply is reserved by its size when it arrives.

**Test.** `StatementMemoryTest.reservesTheQueryHistoryInSmallBatches`, `ClusterSessionsTest`. In the tester's scripts, 500 idle cursors and 300 concurrent reads succeed.

**Cost.** A peer encodes its history even for a read that is then refused.

**Under overload**, over 8 MiB of history from peers was still refused, because a reply was reserved as JSON and decoded. It now consists of compressed pages of 64 queries.
The reader reserves the compressed reply and one decoded page. Cost: the compression, and a new version of the message.
Test: `ClusterSessionsTest.listsAFullHistoryOfLongStatementsWhileOthersHoldTheMemory`, now with random texts.

**Open.** A history that compresses to over 16 MiB is still refused while other queries hold the memory; `system.recent_queries` is not. Not built: fetching pages on demand would let
a slow cursor silently miss the queries that a peer evicts meanwhile, and spilling whole replies would leave them unreserved during the write.
Expected failure: `ClusterSessionsTest.listsAnIncompressibleHistoryWhileOthersHoldTheMemory`.

**Retest** (independent model tester, query execution). Sixty concurrent readers of system.queries on three query nodes succeeded, and joins and a
window over a VALUES list of several batches matched PostgreSQL 15.

**Retest** (independent model tester, planner). 4,500 entries were equal from three nodes. A read costs a peer about 50 ms of CPU time instead of 34, in one noisy run. Overload was not tested.
