# Fan-out: the cost of a scan that grows with the node count

**Problem.** Every coordinator sent one task to every worker and merged all replies. With 850 one-core workers and 100 to 300 scans/s, a node has
3 to 10 ms of CPU a scan for everything. The test machines spend 9 ms of CPU per MB on their tunnels, and delay the first packet to a peer after 30 s of silence.

**Harness.** `bench fan-out` runs the real query services and sockets in one process. Scans are replaced by results computed once from generated rows,
for the mean range of the workload. Limits: nodes share one RPC client, so connections are counted as pairs of nodes; eight samples repeat over all
workers, so the workers' top groups agree more than independent ones would; one query runs at a time; and there is no tunnel.

The first metric, process CPU time less idle time, was useless on a busy machine: compilation made the same shape cost 0.5 to 4.8 ms. It now sums Java threads.
That still varies by up to 1.6 times between runs. Bytes and calls repeat within a few percent.

## Each change alone

1,000 nodes, at about `415afab`, with temporary switches; one run unless several are listed. "Mix" weights the shapes as the workload does. Figures are per node and scan.

| Change | Mix: CPU (us) | kB | Calls | Top 20: CPU (us) | kB | By page: kB | MB to the coordinator, by page | Peers of the coordinator |
|---|---|---|---|---|---|---|---|---|
| None | 783, 1,103, 1,078 | 25.4 | 2.8 | 3,964, 4,712, 5,270 | 89 | 74 | 50 | 999 |
| Combiners | 560 | 24.4 | 1.7 | 1,385 | 87 | 62 | 5.4 | 32 |
| Top-N in two rounds | 634 | 18.0 | 1.9 | 1,903 | 12 | 71 | 49 | 999 |
| Compressed frames | 848 | 14.6 | 2.8 | 4,001 | 80 | 39 | 20 | 999 |
| No task for stripes outside the range | 736 | 23.6 | 2.5 | 3,886 | 87 | 71 | 49 | 999 |
| One pass over a stripe | 818 | 19.7 | 2.7 | 4,479 | 72 | 48 | 43 | 999 |
| All but combiners | 817 | 5.4 | 1.6 | 2,770 | 4.9 | 22 | 20 | 998 |
| All | 516, 841, 762 | 5.8 | 1.6 | 1,569, 2,069, 2,542 | 5.3 | 23 | 2.4 | 32 |

| Nodes | Mix before: CPU (us); kB | After |
|---|---|---|
| 4 | 963, 700, 653, 723, 790; 11.5 | 1,114, 1,120, 978, 933, 961; 3.3 |
| 100 | 913; 32.5 | 905; 7.2 |
| 300 | 688; 24.0 | 822; 6.4 |

**Without a tunnel, CPU time falls only at 1,000 nodes, and rises by 0.15 to 0.4 ms on 4.** Compression and bounds spend CPU to save bytes. By calculation, at 9 ms per MB on
each end, the saved bytes return 0.15 ms at 4 nodes and 0.35 ms at 1,000. On a small cluster the loss is about 1% of a scan, so there is one code path for all sizes.

## Combiners

Groups are those that hold a shard's owner and standby, so a combiner has fresh queue reports of both and does the routing. A group is one unit of
the coordinator's retries, and a shard one unit of the combiner's; the same class counts each exactly once on both levels.

| Which member combines | Assessment |
|---|---|
| One for all coordinators | It would handle 27 tasks for every scan, several cores' worth. |
| By the coordinator's rank | Even, but any joining node changes most connections at once. |
| Rendezvous hash of coordinator and member | Stable. On 57 real one-core nodes, stragglers kept combining for others, at a priority above their scans. |
| The better of the two highest hashes, by reported queue | Chosen. It doubles the pings to combiners. Its gain on real machines was not measured alone. |

Lookups go through combiners too: with direct calls nearly every lookup would open a connection on a silent path. Pings every 15 s keep the paths of
idle coordinators in use. Neither effect shows on one machine.

Combiners hold no state between rounds. Replies name the holders of outputs, and later requests carry those names back. Only the coordinator releases,
because a combiner that lost a hedge would drop the winner's outputs. A release can then overtake a task, so workers remember released queries for 30 s.

With `query.max_fan_out=4`, six query processes and 341 scans/s, killing one failed only its own 17 queries, and 60 of 60 sampled answers equalled the oracle.

## A relay that is down

With up to three of eight nodes stopped, a query failed in 1 of 150 runs of `DistributedQueryTest`'s combiner test, on two overloaded cores. A worker's call
failed because its relay refused the connection. Each node learns of a stopped relay on its own and forgets it after 5 s,
so one stopped relay could use up several of a query's three attempts.

| Option | Result |
|---|---|
| More attempts | Makes the failure rarer, and each attempt repeats the scan. |
| Repeat every failed relayed call directly | A second fetch of a streamed page would return no rows. |
| **Call directly if the relay accepted no connection** | Chosen. The target cannot have received the call, so this is safe for every method. |

## Top-N

| Option | Assessment |
|---|---|
| Three threshold rounds (TPUT) | Needs lower bounds, which negative sums, `HAVING` and distinct keys in stripes do not give. |
| Scan again for the candidates | No held state, but the top campaigns are a third of the rows. |
| Upper bounds, the candidates' rows, then a check | Chosen. Bounds merge at a combiner like a Misra-Gries summary. The check makes a bad choice of candidates cost time only. |

For the top 20, a task lists 256 groups and the coordinator fetches 128. A task with up to 2,048 groups returns them at once. The second round reads held rows
on threads of its own, so it has no position in the scan queue to lose.

Failure: the first cutoff used Guava's quickselect, which is quadratic when most counts tie. It is now a heap.

## Stripes

At 1,000 nodes stripes added 0.6 tasks a node to every scan. The coordinator now skips those without a cell in the range, taking the end of an open range from the
files; 0.3 remain at the mean range. A distinct count of the key scanned a stripe twice, once for the keys and once for the other aggregates; it now groups by the key once.
A funnel's main stage used to start only after the stripes' bounds had returned, and now starts with them (not measured alone).

## Small things tried

| Option | Result |
|---|---|
| Zstandard level 1, -1, -5 on a 35 kB result by page | 15.5, 19.0, 20.8 kB for 94, 79, 65 us on both ends. Level 1 is used, so hand-written bit packing was not tried. |
| Reusing Zstandard contexts | Creating them was 3.4% of the profile. Kept. |
| Fragments as JSON arrays without field names | 3.6 to 1.6 kB (582 to 391 B compressed), decoding 22 to 11 us when warm. Kept. |
| Starting a task on the I/O thread | 446 and 561 us against 436 and 603. No gain; dropped. |

**What is left** is about 0.3 ms a task, mostly thread wake-ups, system calls and JSON. Not tried: one task for a node's whole shards and its stripes,
which would save up to 0.3 of 1.4 calls, and skipping the hash table for bounds when a task's groups are known to be unique.
