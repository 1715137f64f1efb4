# N138: a corrupt transaction index dropped committed records and saved aborted ones

**Found by.** An independent model tester, with a history checker.

**How it showed.** After one bit flipped in the leader's `.txnindex`, 100 aborted records became rows and 100 committed ones did not.

**Cause.** Kafka's index of aborted transactions has no checksum, and writers relied on it alone.

**Fix.** The bundled broker derives a response's aborted transactions from their markers, reading batch headers beyond the response
if necessary (`MarkerScan`). A writer also refuses a batch that a marker in the same response contradicts, and asks the next replica.

**Test.** `CorruptBatchTest.fetchesTheCommittedBatchesDespiteACorruptTransactionIndex` and
`ExternalCorruptBatchTest.rejectsATransactionIndexThatAMarkerContradicts`.

**Cost.** While the fetched or a later segment has an aborted transaction, each fetch reads the batch headers up to its last marker.

**Limit.** With an external Kafka, a batch whose marker is in a later response still depends on the index; so does Kafka's log
cleaner. Expected failure: `ExternalCorruptBatchTest.rejectsACorruptTransactionIndexBeforeItFetchesTheMarker`. Left to try: the
writer reads ahead to the marker. That fetches a long transaction once more for each stripe, and needs uncommitted reads, because a
marker can lie beyond the last stable offset. It was not tried, because it changes every transactional fetch from an intact log: the
writer would have to hold or fetch again all batches up to the marker, without a bound on their size.

**Retest** (independent model tester, Kafka and ingest). With interleaved transactions larger than a fetch, flips in four fields of the index gave
correct rows on one and three Kafka nodes, but a flip in the version field stalled the only node and kept it from starting (N173).
