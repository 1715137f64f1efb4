# New files at 850 query nodes: push the slices

**Problem.** Fifty writers make five level-0 files a second, and every query node needs about 470 rows of each. A node read them in four requests from
the file's three replicas, which are one-core machines busy with scans. The replicas differ for every file, so most reads also opened connections to a peer that
had been silent for minutes; on the target network such a first packet can take seconds. Every scan of the newest snapshot waits for the slowest reader.

**Method.** `bench fresh-files`: real blob nodes, RPC and readers in one process on three cores of a busy machine; a file of 400,000 rows and 12 of its columns;
the round with the median delay of eight. Connections are already open, which favours pulling. Bytes are exact, calls include hedges, and times vary by up to 2 times.
A process here has 20,000 file descriptors, enough for 850 readers and not for 1,000.

## Options

| Option | Assessment |
|---|---|
| One request, sliced by the blob node | A quarter of the calls, but the same three hot spots, cold peers and wait after the commit. Not built. |
| One reader per group of nodes, which serves the others | Fewer cold peers, but two hops after the commit and more work on query nodes. Not built. |
| Nodes long-poll the writers | Keep-alives on 42,500 pending calls. Not built. |
| The writer pushes the byte ranges that a node would read, before the commit | Chosen. Each pair talks every 10 s, the work leaves the query nodes, and no query waits for the network. The reader and the format do not change. |
| Push rows encoded again for each node | About a quarter of the bytes, but a second way into the cache. Not built. |
| Smaller pages when slices are thin | Chosen too. A slice was a quarter of a page, and each scattered standby shard needs a page of its own. |

## Each change alone

| Readers | Delivery | Calls | MB | Sender CPU (ms) | CPU a reader (ms) | Last reader after the commit (ms) |
|---|---|---|---|---|---|---|
| 100 | Pull | 513 | 9.6 | 109 | 3.5 | 209 |
| | Push | 100 | 9.6 | 30 | 1.4 | 64 |
| 300 | Pull | 1,541 | 18.8 | 209 | 3.2 | 477 |
| | Push | 300 | 18.7 | 63 | 0.9 | 165 |
| | Push, pages of 1,335 rows | 300 | 15.5 | 42 | 0.6 | 108 |
| 850 | Pull | 6,136 | 43.9 | 729 | 2.1 | 1,294 |
| | Push | 850 | 43.7 | 105 | 0.6 | 262 |
| | Push, pages of 512 rows | 850 | 24.6 | 119 | 0.5 | 222 |
| 850, each with four scattered standby shards | Pull | 12,654 | 168.4 | 1,281 | 3.2 | 1,933 |
| | Push | 2,174 | 167.9 | 319 | 1.5 | 701 |
| | Push, pages of 512 rows | 850 | 68.9 | 210 | 0.9 | 430 |

After a push the delay is only the decoding of all readers on two shared threads; a real node decodes its own slice in under 1 ms. With full pages and standbys the writer hit its limit on pending bytes, and the other nodes pulled.
Pages of 512 rows make the file 11% larger (15.7 to 17.4 MB), so they are used only for slices that thin.

The messages are still writers times nodes: five a second for a node, 85 for a writer. Fewer, larger writers are the remedy beyond this size.

## The fixed cost on a query node

One real cache with 470 rows a file, in its second half-minute, so with much code not yet compiled:

| Shards | Files in a snapshot | CPU a file (ms) |
|---|---|---|
| 4 adjacent and 4 scattered | 1 | 15.6 |
| The same | 5 | 11.7, 12.9 |
| 4 adjacent | 5 | 7.2 |

That is 4 to 6% of the core. The profile is flat: building the segments 60%, of which translating dictionaries is a quarter; merges 16%; views 6%. Files of one snapshot share a segment, which is one
reason for the longer commit interval in [catalog-relays.md](catalog-relays.md).

## The output of level-0 compaction

One of 16 output files, 3.1 million rows, of which the 12 columns are 29 MB. It is read in the background while the cached input still answers, so it is still pulled.

| Nodes | Readers | Calls | MB | Replicas' CPU (ms) |
|---|---|---|---|---|
| 100 | 7 | 70 | 29.3 | 32 |
| 300 | 20 | 114 | 30.0 | 39 |
| 850 | 54 | 247 | 31.7 | 77 |
| 850 with scattered standbys | 267 | 1,436 | 71.4 | 178 |
