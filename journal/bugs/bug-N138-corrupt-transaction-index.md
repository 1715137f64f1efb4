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
cleaner. Expected failure: `ExternalCorruptBatchTest.rejectsACorruptTransactionIndexBeforeItFetchesTheMarker`.

**Withheld attempt.** The reader fetched ahead to each transaction's marker, kept only the markers, and fetched the batches again. All
of `ExternalCorruptBatchTest` passed, the expected failure included. But for an intact transaction of 100 MB it fetched 210 MB, and 107 MB
before its first batch. Every new session and stripe repeats that scan, and a partition without a commit for four intervals moves to
another writer, so a long enough intact transaction would never be saved (by reasoning). A marker beyond the last stable offset stayed
unchecked, because it needs an uncommitted read.

**Retest** (independent model tester, Kafka and ingest). With interleaved transactions larger than a fetch, flips in four fields of the index gave
correct rows on one and three Kafka nodes, but a flip in the version field stalled the only node and kept it from starting (N173).

**Later.** Read-ahead and a stop were added by [source-positions.md](../design/source-positions.md).
Closed there by a search for every marker.
