# N421: a corrupt metadata snapshot was copied over the intact ones

**Found by** an independent model tester.

**How it showed.** After a power failure all nodes copied the longest metadata log, with its corrupt snapshot, and exited at every start. A replaced disk copied a corrupt leader's files too.

**Cause.** One kind of copy validated only segments, and the other nothing. No node validated its own files.

**Fix.** `MetadataLogScan` validates the local log and every copy. A corrupt snapshot that other files cover is dropped; any other corrupt copy is refused, and the next peer's is taken if it is as long. While a peer is starting, a running node repairs its own metadata batches every 20 s. See [the design](../design/kafka-disk-verification.md#validation-before-the-start).

**Test.** `MetadataLogScanTest`, `MetadataLogTransferTest.keepsTheLocalLogIfThePeersSnapshotIsCorrupt`, `omitsACorruptSnapshotThatThePeersSegmentsCover`, `MetadataRepairTest.repairsAMetadataBatchThatANewBrokerNeeds`. The peer in `restartsIfTheLogChangesBetweenChunks` now has the snapshot without which Kafka cannot load its trimmed log.

**Cost.** A verification waits while the longest metadata log has no intact copy. A running node does not validate its snapshots, so a broker that fetches a corrupt one through Raft repairs it only at its next start.

**Retest** (independent model tester, Kafka disks). Corrupt batches and snapshots on two nodes lost nothing. It found the remainder N526, and N527.

**Open.** A verification waits for `kafka.accept_data_loss` if the longest log is corrupt in batches that no other node has. One controller commits nothing alone, but the others may have been rolled back, so those batches may be committed.
`MetadataLogTransferTest.continuesIfTheLongestLogIsCorruptInBatchesThatNoOtherNodeHas` is expected to fail.
