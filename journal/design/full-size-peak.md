# The peak at full size

## Question

Does the brief's load hold on 512 cores through the last-level merges, and through the loss and return of a zone? That is 20 billion rows, 2 million records/s and 300 scan clients for 30 minutes.
It has run only for 4 minutes, on an older design. One machine cannot answer it: the table needs 2 TB of disk, the cost of a scan on each of 216 nodes and of the slowest among them does not exist with 6 processes,
and one machine has [mispredicted](separate-machines.md) merges and zone loss.

## The run

One run of 488af2b5, after 24 of 24 right answers on one machine with the same scripts. 510 cores in three zones: 216 `blob,query`, 3 catalog and 18 Kafka nodes of 2 cores, and 9 writers of 4.
Eight load machines of 4 cores. Defaults, except `catalog.snapshot_retention=3m` and `kafka.trim_delay=30s` to save disk. The backfill took 6 minutes. All 216 nodes then restarted at once and were ready in 34 to 48 s.
After 3 minutes of warm-up and 30 measured, one zone lost power for 4 minutes; the run ended 3 minutes after its restart. It took 509 core-hours.
[benchmarks-of-0.1.3.md](benchmarks-of-0.1.3.md#the-peak-benchmark-at-full-size) has the figures.

**The answer is no.** Scan p99 was 10.9 s at 73 scans/s, which also misses the brief's 8 s, and at only two thirds of the ingest rate. Single minutes had 4.7 to 20.9 s.
The floors were lost in the first minutes. The run continued because the merges, the outage and the sampled answers were still unknown.

## Bottlenecks

**Throughput.** Of a node's two cores, in percent of one, over all nodes and 30 minutes: scan threads 84, idle 40, kernel and tunnel 29, steal 21 (92 at worst), fresh rows 7, RPC 5.
A scan takes 2.5 core-seconds of scan threads. In profiles of three nodes, the funnel kernel has about half of the samples and the report kernel 19%; binding a shard's segments for funnels has 8 to 10%.
So 150 scans/s need kernels that are about 1.4 times cheaper even without idle time. The guess that the fixed cost of a task decides at this size was wrong: outside the kernels, scan threads have about 12% of the samples.

**The tail.** In bad windows the median node has no task, while two to six neighbours on the ring hold 300 to 580. In 17 of 24 such windows, the node with the longest queue had just opened new shards or missed its cache; 3% of all readings are like that.
So scans were routed to cold candidates, whose loads evict and pass the overload on. Caches were 80 to 100% full, which suggests that few standbys were warm.
The trigger is a guess: `Peer.isPersistentlyDegraded` after a few late replies, which moves all shards at once, or starvation by steal. Nodes that loaded merged files had twice the usual queue, and six nodes were always busy, perhaps with a hot key.

**Cold start.** In the second minute, sampled nodes were up to half idle, with a quarter of a core each in cache maintenance and the compiler. The cause is not established.

**The ingest rate.** Producers delivered about 1.5 of 2 million records/s, with no growth of the lag. Writers used 5.5 of 36 cores and Kafka 4.9 of 36. Eight load machines may be too few for the tunnels; that was not measured, and the progress lines do not show the rate.

## Faults that the outage showed

- **KZ1: two of the three Kafka controllers were in the lost zone.** The first three nodes to register become controllers, whatever their zones. No leader could be elected, and producers got almost no acknowledgement until the zone was back.
  Earlier clusters had one Kafka node a zone, which hid this.
- **KZ2: the topic then held more records than were produced.** When acknowledgements resumed, brokers refused batches whose sequence numbers they already had (`OutOfOrderSequenceException`: 1,817,121 against 1,818,567).
  That partition's offsets were afterwards ahead by exactly those 1,447 records, so the idempotent producer evidently sent them again under a new epoch. Unmodified Kafka does the same; [KZ2](../bugs/bug-KZ2-old-retry-stored-twice.md) has the cause and the fix.
  All 240 sampled answers equalled the oracle, which maps offsets to records; why no late sample shows the repeated ones was not examined.
