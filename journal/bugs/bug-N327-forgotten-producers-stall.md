# N327: many forgotten producers stall

**Found by.** An independent model tester of the late fixes. It came with the fix of N326.

**How it showed.** A topic of 1,000 partitions on one node was created again under 120 live Java producers. About 5,000 of 120,000 records were
acknowledged, and the others failed after 120 s. Before that fix all took under 16 s. 18,000 pairs of producer and partition pass.

**Cause.** `UnknownProducers` remembers 20,000 refusals, so each is evicted before its retry arrives.

**Fix.** None yet. N326's fix stays, because it prevents a silent loss, and this failure is reported to the producer. Admitting a batch while the map
is full would bring that loss back. Keeping the old entries until they are used or expire, and evicting none, would let the producers pass in turns.

**Test.** `UnknownProducersTest`, expected to fail.
