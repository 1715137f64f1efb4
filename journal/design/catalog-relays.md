# The control plane at 1,000 nodes: relays and fewer deltas

**Problem.** In `bench nodes` the leader used 0.4 to 0.6 core, and a one-core machine may be twice as slow and pays for every packet.
By count, the members answered 1,000 heartbeats, 4,000 polls and 1,500 reads a second.

Reading the roles' code showed that the benchmark was too kind. Each Kafka node changes a property every 2 s, so 40 of them make 20 deltas a second, and
each delta completes every node's poll: over 20,000 polls a second. Each writer also tries the compaction lease. The benchmark now has both, and a 32 KiB layout every 10 s.

| Option | Assessment |
|---|---|
| A longer `catalog.node_timeout` | Fewer heartbeats, but slower failure detection, and polls stay. |
| Advance the Kafka counter less often | A shorter rollback of a disk would go unnoticed. |
| Reads of the latest snapshot through relays | Adds a hop to every lookup. Reads stay direct, and are now most of the members' calls. |
| Relays for polls and heartbeats, one per 32 nodes | Chosen. |
| Entries 200 ms apart and a commit interval of 1 s, in large clusters only | Chosen. With 100 nodes and 40 entries a second, Ratis was most of the leader's profile. |
| Relays hold property changes for up to 1 s | Chosen. They travel with the next snapshot. |

**Result.** `bench nodes --duration 15s` on a quiet 32-core machine, three alternating runs. The three chosen changes were measured only together, and the
new code under the heavier load. Both include JIT compilation, which was a third of the leader's CPU in a profile at 50 to 70 s.

| | `cf835a4` | `121adaa` |
|---|---|---|
| Leader, percent of a core | 38, 42, 38 | 25, 27, 24 |
| Calls a second to all members | about 6,500, by count | 1,780, of which 1,500 are reads |
| MB/s from the members | 2.9 to 3.2 | 1.2 to 1.3 |
| Read p99 (ms) | 39 to 41 | 5 to 7 |
| Commit p50 (ms) | 152 to 159 | 517 to 521 |
| Delivery p50 (ms) | 62, 18, 86 | 10, 204, 52 |
| Calls a second in the 15 s after the leader's death | | 5,500 |

The last two rows showed two faults:

- A follower learns of a commit only with the next entry, so its pollers were an entry late, and each worker that a scan reached first would call all members.
  Clients now poll the leader.
- An election failed every relayed heartbeat, so all nodes left their relays just as the new leader started. A node now leaves after two failures in a row
  while the leader is reachable.

With both fixes and `--duration 30s` the leader used 23, 24 and 24%, delivery p50 was 10 to 11 ms, and the calls after an election stayed under 1,700 a second.
Handling reads and heartbeats on the I/O thread, without two thread switches, gave 19, 20 and 18%.

With 260 clients and the members on three cores at a load average above 200, live nodes were reported down in the first seconds, relays included. Timing each
heartbeat showed calls with a 2 s timeout returning after 6 s, so the benchmark's threads were starved. Two weaknesses were removed anyway, and
did not end it: a heartbeat that waited for its relay then also slept a whole interval, and the leader dropped a queued heartbeat when its call timed out.

## A simultaneous start of 940 nodes

With three one-core members, about a quarter of 940 nodes were ready after 100 s; the members themselves took almost 4 minutes. 66 nodes took 31 s.

The Raft log excludes the first suspects. 935 nodes were UP 32 s after the start, in 13 `UpdateNodes` commands without a repeated entry. One live node was
DOWN for a second, and commits did not stall. The members' logs show that heartbeats were answered, but that no linearizable read of their clients
completed, so the replicas had no image. That includes the leader's own client, which calls over loopback. The leader's two threads for `catalog.catch_up` used
0.15 CPU-s in 108 s, so few requests reached them.

The probable cause is the accept queue. Heartbeats use an existing connection, but the image needs a new one for bulk methods. Netty accepts 16 connections
per iteration of the event loop, and on one core that loop also answers every waiting node, each of which sent up to four additional heartbeats a second. A client
whose connection is not accepted within `rpc.silence_timeout` closes it and queues another behind it. The length of the queue was not recorded, so this is an inference.

The server now accepts up to 4,096 connections per iteration, and a node sends only its periodic heartbeats while it loads the image. The startup warning names
the last read failure. `AcceptQueueTest` queues 120 connections and allows four iterations: 48 were accepted before, and all 120 are now.
The start of 940 nodes has not been repeated with these changes.

## Blob maintenance

Placement costs one hash per node and call, about 3,000 operations at 850 nodes, and scrubbing is local. Two things grew with the square of the
node count. Both were found by reading and not measured: any change of a blob node made every node call the peers of all its objects at the same moment, and again
every 3 s while one object was unsettled; and each starting node called 32 peers. Passes are now limited to the affected objects.
Left: proving that an object is missing asks every node, and so does the listing of orphans.
