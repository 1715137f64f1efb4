# Message overhead: packets and thread wake-ups

**Problem.** On 26 two-core machines, scan threads got 73 to 122 of 200% CPU. A packet, acknowledgements included, costs 100 to 150 us there in a userspace
tunnel. A connection carries about 7 tasks a second, so each message had its own packet, most had their own acknowledgement, and each woke a thread on both ends.

**Harness.** `bench peak --nodes query=9,blob=1,writer=1,catalog=3 --cores 18 --scale 0.0005 --history 4000s --scan-clients 104 --lookups 70`, with temporary switches
and a temporary sleep in each scan step. That gives 55 scans/s and a backlog of 1.8 s: the rates per connection and per coordinator of 26 nodes at 150 scans/s, on a third of the
connections. Figures are per query node and second, in windows of 6 to 17 s of one running cluster. Packets are TCP segments in both directions (`ss -ti`), and wake-ups are voluntary
context switches. The machine had a load average of 50 to 80, so CPU times vary by 15%. Nothing was measured behind a tunnel.

| Change, alone | Measure | Without | With |
|---|---|---|---|
| A reply waits for others: at most 200 ms, and a tenth of its task's duration and of the backlog | Packets | 592, 602 | 467, 475 |
| A first-stage request waits for a packet in either direction: at most 400 ms, and a fifth of its expected queue time | Packets | 522 | 484, 474 |
| A late worker is pinged only if its last reply is older than 0.3 of its backlog, or 1 s | Pings, with uneven queues | 26, 14 | 1.4 |
| A catalog read goes to the last majority, and to the other members after 10 ms | Packets to the catalog | 124 | 84, 83 |
| Checks of late tasks back off to a third of the time since the median task | Wake-ups of virtual-thread carriers, with uneven queues | 376, 488 | 209, 237 |
| | Their CPU (ms) | 58, 58 | 39, 41 |

All but the catalog change, alternately in one run, with one node 1.7 times slower and balanced queues:

| | Packets | CPU outside the compiler (ms) | Scans/s | Mean of the 10 s p99s (s) |
|---|---|---|---|---|
| Without | 546, 546, 561 | 236, 212, 218 | 57, 57, 55 | 2.33 |
| With | 358, 351, 362 | 226, 196, 192 | 55, 58, 56 | 2.53; 2.41 without the first window, at 90 to 110 s |

The sleep fixes the throughput, so this table shows the cost of the delays and not their gain: p99 rises by 3 to 9%. By calculation, 26 nodes save 580 packets a second each,
which is 6 to 9% of a core in the tunnel, and about 5% in the process. A worker without a backlog delays nothing, and lookups are never delayed.

**Why actions are deferred, and not encoded messages.** A coordinator subtracts a task's reported duration from its latency to judge the link, and a request carries a relative
deadline. A message that waited after encoding would look like a slow link, and would lose its position in the queue. `Coalescer` therefore defers the encoding, and runs a
batch on the connection's I/O thread, ahead of one write.

**Wrong guesses.** Top-N fetches and releases are under 8% of the task calls, so they were not merged with other messages. Virtual threads did not spin:
their wake-ups were the checks of late tasks, which run most often when half of the workers are idle.

**Not built.** JSON is a tenth of the Java samples of this harness, over half of it in headers. A binary header would save an estimated 2 to 3% of a core at 26 nodes, for a
hand-written codec. Compression is 3% of the samples. Nothing in the set-up of a task stood out.
