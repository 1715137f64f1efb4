# Scans of old rows beside dashboards

**Problem.** On day 30 the cluster collapsed and stayed down: 59 of 250 scans/s finished ([the study](../studies/cache/README.md)). Suspended scans pinned old blocks without a bound, eviction dropped the dashboards' blocks instead,
and every allocation listed all blocks under the cache's lock. The dashboards then missed and were suspended too.

## Admission

| Option | Verdict |
|---|---|
| Never evict recent blocks for an allocation (the study's prototype) | 249 scans/s, but 505 MB resident under a limit of 331. Rejected, because `cache.memory_size` promises that unreferenced blocks go first. |
| A permit for each step on old rows | 35 scans/s in the study. It counts steps, which differ thirtyfold in size. |
| Bytes estimated from the plan, when a step starts | Not built. It cannot see that a scan streams, or that scans share blocks. |
| Bytes reserved when a shard is opened | Not built. Kernels open readers that they never use or close, and each would leak its reservation. |
| **Bytes reserved at the first old block, for as long as a reader is open** | Chosen. Each block counts once, and users take turns. |

A reservation expires after 10 s, because a scan may wait for its client. Indexes and wide columns are not reserved, so referenced blocks can still exceed the limit (CH18).

## Eviction

A request only raises a block's value, so a heap with stale keys is a lower bound: the first block is valued again, and evicted if it stays first. Decay rebuilds the heap, at most every 5 s and only if something is evicted.
A referenced block leaves the heap until its last reader releases it. Sampling 32 blocks was rejected, because in a tier that is 95% protected it often finds no other.

The study missed a second path to the recent blocks. An evicted block that waits for the disk frees nothing, and up to 32 MiB may wait, so the allocation went on evicting. Those writes are now canceled first.

## Overload

Delay alone is not enough: a backlog of old scans takes the coordinator's permits and its users' connections. A coordinator runs 32 of them, and refuses those that wait for 5 s, or for 1 s once the queue stands.
With 192 on one node of five cores, those that were admitted took 40 to 75 s. The first version held the permit until the result was closed, so 32 idle cursors blocked all old scans; it now ends with the first rows.

## Measurements

`bench history --scans 300 --warmup 60s --duration 30s` from new processes, on a 32-core virtual machine with 300 million rows, alternately, with a warm page cache. The measured 30 s have no burst, so 232 scans/s arrive.
The new build is `1a6fb939`, which also has stored segments, but not yet the queue for outliers. All 208 sampled answers equal the oracle.

| | 49c90383 | New |
|---|---|---|
| Scans/s that finish | 27; 41; 51 | 205; 211; 146 |
| Dashboard p50 | Most fail | 0.12; 0.07; 6.0 s |
| Dashboard p99 | Most fail | 18 s; 0.86 s; 17% unfinished |
| Ad hoc scans that fail or are refused | 88; 82; 79% | 78; 69; 87% |
| Seconds that the virtual cores waited for their host | 800; 67; 108 | 484; 124; 556 |

| Event, one run each | Result | Floor |
|---|---|---|
| Twice the rate for 45 s, after the burst | 173% of 300 scans/s finish; dashboard p99 0.15 to 0.18 s between bursts | 90% |
| A tenfold burst | Normal after 10 s, by the time of arrival; its last dashboards took 47 s | 20 s |
| All query nodes restart | **Not normal after 75 s** | 60 s |

**The collapse is gone, but 300 scans/s are not held.** The query nodes keep 24 to 25 cores busy and finish 7 to 18 of the 30 old scans a second. These runs end after 90 s, while the compiler is still busy.

The cause of the failed restart is not known. Two nodes at 50 scans/s served dashboards again after 30 s and were draining their backlog at 70 s. One guess is that all 1,800 clients reconnect to the first node that answers.

## Second round

The model is one `blob,query` node with a sixth of the rows, on four shared cores, at 120 scans/s. It coordinates all its scans. Runs of one build differ by a factor of two with the host's load.

| Finding | Change | Result |
|---|---|---|
| Under overload, a third of the threads of old scans waited for memory in one queue, cheap scans behind those that read pages. | Scans with a rare column get at most 60% of it. | Not measured alone |
| Loads of rare columns from pages took 19% of the node, while the disk tier held copies of stored segments. | The tier is planned by saved CPU time. | 7%, but the scan threads took over most of the difference. |
| A dashboard burst of 10 s made the coordinator refuse old scans, although their backlog was gone seconds later. | They wait 12 s, until the queue has stood for 20 s. | 17 refusals before and none after, in one run each |
| The optimizing compiler takes 25 to 31% of the node for over two minutes. No method has over 2.2% of that time, and no package over 11%. | None | This is most of a cold start. |

With the node's files dropped from the page cache every second, it read 381 MB/s from the disk. Dashboards had a p99 of 98 ms and nothing failed, but ad hoc scans had **a p99 of 16 s**.
That is one run at a load average of 85, of f100885f. An earlier build had 1.1 s in the same test, and 1.9 s with the page cache.

**The full benchmark became worse.** `bench history --scans 300 --warmup 100s --duration 60s` on 32 cores, alternately. The first run of 04129b54 did not end in 330 s, while the host withheld 293 s of CPU time.
It withheld 7 to 12 s from the other two, and 60 to 99 s from each run of the new build.

| | 04129b54 | 48484696 |
|---|---|---|
| Finished scans/s | 290 | 283; 274 |
| Dashboard p99 | 0.22 s | 3.3; 12.9 s |
| The first 10 s after which that p99 stays under 2 s end at | 90 s | 140 s; not within 160 s |
| Ad hoc scans that are refused | 35% | 50%; 53% |
| MB/s from the store; from the disk tier | 979; 523 | 757; 1,005 and 657; 1,011 |
| After a restart of all query nodes, 50 s into the load | Not normal in 110 s | The same; the benchmark's overload guard had tripped |

The new build also has the new indexes of funnels and reports, the new routing and sorted hot keys, and **the cause was not isolated**.
The changes above remain suspects: more loads in place of streaming, the 60% limit, and the longer wait, which holds the users' connections.
In the one-node model, a302afce was normal after 50 to 70 s in two runs, and f100885f still refused old scans at 130 s in one; the host's load differed. Index builds took under 2% of that last run.
In its first 40 s lookups took 31% of the node, the compiler 23% and scan threads 13%, so cold lookups are the next thing to cut.

**Wrong guess:** that all clients reconnect to the first node. After the restart the busiest of six coordinators had 28% of the queries, against an even 17%.
A restart is a cold start with a backlog, and a cold start alone takes longer than the floor allows.

## Third round

`bench history --scans 300 --warmup 100s` on 32 cores, with the CPU time of each thread pool read from `/proc`. **One run each.** The host withheld very different amounts of CPU time, which changes the results more than any commit did.

| Build | Withheld, s | Dashboard p99 | Ad hoc scans that fail | Idle cores | Dashboard p99 under 2 s from |
|---|---|---|---|---|---|
| 04129b54 | 1,045 | 3.7 s | 48% | 6.0 | 110 s |
| The main branch before this round | 6 | 0.25 s | 25%, and 3 to 5% in the last 30 s | 5.6 | 90 s |
| 5911f9c9: the first five changes below | 759 | 39 s | 73% | 6.8 | Never |
| The same with twice the reservations and no limit for slow scans | 712 | 15 s | 61% | 6.7 | Never |
| d8be96a7: all changes below, with `--warmup 120s` | 495 | The overload guard tripped | 47% | 7.7 | 30 to 40 s, then never |

**The regression of the second round does not exist on the main branch**: with a quiet host it repeats the 0.22 s of 04129b54, with fewer refusals. 04129b54 on a busy host is as bad as 48484696 was.
So the cause was the host or the reverted sort of hot keys; those two were not separated. The deleted streaming, the 12 s wait and the index budget are all in the good run.

**Wrong guess: old scans are refused for lack of CPU.** A sixth of the machine was idle meanwhile. In the third run, four of six nodes had 127 to 172 scans waiting for 33 to 41 MB of reservations, and ran 1.5 to 1.8 scan and load threads.
A shard of 9 million rows reserves 4 to 22 MB, so about three scans were admitted at a time. Those nodes also counted 198 to 244 MB as the last day's working set in a tier of 165 MB, and shared passes half of the time.

| Finding | Change | Its own gain |
|---|---|---|
| Until the cache is full, old scans counted as ordinary. They are a tenth of the first backlog's queries and most of its work. | They are limited in a coordinator's first minute if most scans read only the last day. | Not measured alone |
| Lookups took 5.9 cores in the first minute and 1.5 later. The keys that let them skip a file loaded after 60 misses, behind all scans. | Stored keys load after about 4 misses, ahead of scans. | 4.2 and 4.3 cores, on the slower host |
| A helper method of the vector prefix sum was not inlined, so its vectors were allocated: 1.2 of the 1.9% that the times took. | A scalar loop | Not measured alone |
| The disk tier held local times, whose block is twice their stored size. A rare column was evicted before any plan could give it a file. | Local times have no disk value, and a rare column is planned at its first load. | Load threads took 1.0 to 1.7 cores instead of 2.7, with half as many finished old scans |
| In the [whole day](whole-day.md), short costly scans waited as long as the largest. | They are ranked by their rows. | Not measured |
| Reservations bound the concurrency. | They may add up to twice the memory (d14bbe9d). **Reverted.** | The fourth run: a mean of 32 waiting scans a node instead of 110. The fifth collapsed. |
| The scores of shards that had left a node still counted as its working set, and old scans counted in the backlog that routes dashboards. | Neither counts, and old scans stay on owners. | Not measured alone |

**The fifth run collapsed.** Its dashboards had a p99 of 0.2 s from 30 to 40 s, which took 90 s before; that build also has higher compiler thresholds. Then their p99 rose by nearly a second each second, while few old scans were refused.
Load threads took 3.5 cores and the cache's other threads 2.2, against 2.1 and 0.6 in the second run, and resident bytes reached 11%. By inference, the admitted scans evicted the last day, as in the original collapse.
**The build after the revert has not been measured.** If it collapses too, the next suspect is aa229134, which keeps old scans on owners.

**What stands in the way of 300 scans/s.** Within the memory, too few old scans run; beyond it, they displace dashboards. A funnel references all segments of a shard at once.
It would have to read a part of the shard's buckets at a time, or old rows would need smaller shards. A restart was not normal within 70 s in the second run, whose coordinators refused most dashboards. One billion rows have not been run.

## After the third round

`bench history --scans 300 --warmup 100s --duration 45s --samples 12 --grace 15s` on a quiet 32-core machine, alternately. No sampled answer differed from the oracle.

| Three runs | 1d40fccf | 4166342c |
|---|---|---|
| Dashboard p99 (ms) | 5,880; 250; 301 | 97; 87; 85 |
| Ad hoc p50 (s) | 20, 22, 19 | 13, 14, 16 |
| Ad hoc scans refused or unfinished | 44%, 44%, 38% | 29%, 28%, 36% |
| CPU time that the host withheld (s) | 526, 6, 7 | 1, 8, 2 |

So the changes after 1d40fccf are a gain, and a host that withholds CPU time is enough to take the dashboards' p99 to seconds.
