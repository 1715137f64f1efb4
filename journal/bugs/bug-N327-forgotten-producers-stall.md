# N327: many forgotten producers stall

**Found by.** An independent model tester of the late fixes. It came with the fix of N326.

**How it showed.** A topic of 1,000 partitions on one node was created again under 120 live Java producers. About 5,000 of 120,000 records were
acknowledged, and the others failed after 120 s. Before that fix all took under 16 s. 18,000 pairs of producer and partition pass.

**Cause.** `UnknownProducers` remembered 20,000 refusals, so each was evicted before its retry arrived.

**Fix.** A refusal stays until its retry arrives or ten minutes pass, and the map has no size limit. An expired producer is refused once more, so no batch is admitted without a refusal.
A limit without eviction would pass the producers in turns, but protects nothing: Kafka keeps a larger entry for each admitted pair, for a day and without a limit.

**Cost.** Heap for each waiting pair, about 200 bytes by estimate.

**Test.** `UnknownProducersTest`. On three nodes, a topic of 600 partitions was created again under 200 Java and 4 librdkafka producers. All 122,400 records were acknowledged within 80 s on an overloaded machine, and each was stored once.

**Retest** (independent model tester, Kafka). 30,000 forgotten pairs of Java producer and partition were acknowledged in 11 s, each stored once.
