# N941: another replica's markers made an intact replica look corrupt, and the vote was abandoned

**Found by** a model developer, with the generated test for [N810](bug-N810-vote-on-record-counts.md). It was not reproduced on real brokers.

**How it showed.** A replica that had not compacted an aborted transaction was refused with "The transaction index is corrupt". If only its response could decide the vote,
the position was read without one, and a stale replica's response lost current records or added aborted ones.

**Cause.** The marker index held the markers of another replica, whose log compaction had removed the abort marker. The producer's next commit marker then contradicted the aborted batch.

**Fix.** If an index of several replicas contradicts an aborted batch before a gap, `MarkerVerifier` builds it again from the replica that served the batch. A contradiction within one log is still an error.

**Not changed.** A committed batch that another replica's abort marker contradicts is still refused: with two replicas, that refusal hides a stale replica's aborted batch.
If the batch is only superseded, the refusal can still end the wait for a majority. That happened in 1 of 6,000 seeds, whose result was exact.

**Cost.** One more search for the marker.

**Test.** `StaleReplicaTest`, seed 3085.
