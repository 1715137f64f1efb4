# N940: an error later in a response let a stale replica's aborted batch skip the vote

**Found by** a model developer, with the generated test for [N810](bug-N810-vote-on-record-counts.md). It was not reproduced on real brokers.

**How it showed.** One stale replica of three served an aborted batch as committed, and it was read.

**Cause.** A later batch of that response contradicted the marker index, which was then cleared. The empty index reported no gap after the earlier batches, so they needed no vote.

**Fix.** `MarkerIndex.hasGapAfter` is true for an offset beyond the indexed range.

**Cost.** The transactional batches before such an error need a second replica's response.

**Test.** `StaleReplicaTest`, seeds 50 and 413.
