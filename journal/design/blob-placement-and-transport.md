# Blob placement, replica files and the RPC transport

Problem: on the target machines one TCP stream moves about 50 MiB/s for 0.45 core, 15 times less than the disk. Bytes on
the wire and failure detection matter; copies in memory (about 10 GB/s) do not. These choices were made by reasoning from
those figures, not by comparing implementations, except where a measurement is given.

- **Rendezvous hashing per object, without placement groups.** With 4,096 groups and 1,000 nodes a node has 12 ± 3.5 groups,
  so the fullest 24 GiB disk would hold about twice the mean. Per-object ranking costs one pass over the nodes, and
  `PlacementTest` shows ±12% at 1,000 replicas a node. Groups would bound the number of repair peers; a node's peers are
  already bounded by twice its object count, and a pass sends one batched call to each.
- **Plain files with a checksum file beside them**, not interleaved checksums. It costs a third fsync per object, and lets any
  Parquet reader open a replica when no cluster is running.
- **Verify on the node, send exact ranges.** `sendfile` would avoid two copies but must ship whole 16 KiB blocks for the client
  to verify: several times the bytes for the small pages of a lookup.
- **Client fan-out, not a chain.** Both move three copies; fan-out has one failure case instead of several.
- **Hedge on silence, not on latency.** When the network is saturated every read is slow, and latency-triggered hedges double
  the load. A node that answers nothing is hedged at once and avoided for 10 s.
- **Eviction marks.** Two nodes with different membership views could each drop a "surplus" copy because of the other's. A
  replica is marked before the confirming check, and marked replicas do not count.
- **Tombstones only in memory.** The catalog already sweeps unreferenced objects, so durable tombstones would be a second
  mechanism for the same job.
- **Server-driven keep-alives.** A ping queues behind a large upload on a slow link and causes false timeouts. Instead each end
  sends a keep-alive while it has work and has written nothing for a second. Timeouts count timer ticks, so a pause of the local
  process does not fail its healthy peers.

Measured on loopback, client and three nodes in one process, CPU of both ends: a write costs 2.6 ns per replica byte, a bulk read 2.4 ns a byte, and an
8 KiB read 0.13 to 0.27 ms. The target machines' network costs about 9 ns a byte, so zero-copy transfers would save at most a fifth. A first measurement
gave 12 ns a byte; that run held a 512 MiB object in an 800 MiB heap, and the cost went away with room for the collector. It did show that transfers
need no memory beyond the object. On 13 machines in zones of 5, 4 and 4, 450 files gave 5.7 to 11 GB a node: zones should be of equal size.
