# CH17: a cold start without three of seven blob nodes stops all writes

**Found by.** An independent model tester, by reading.

**How it showed.** After all blob nodes have stopped and three stay down, every write fails with "No admitted blob disk", also for tables whose files are all readable.

**Cause.** A disk is admitted once no file is unavailable, or a live peer is admitted. After a cold start no peer is, and one file on just the three dead nodes blocks every disk.
The rule exists because that state looks like a rollback of all disks ([design](../design/blob-disk-admission.md)).

**Fix.** None yet. Writes continue once one of the three returns, or with `blob.accept_data_loss`. A fix must tell intact disks from rolled-back ones:
`DiskAdmissionTest.rolledBackDisksAreNotAdmittedBeforeTheTargetsOfANewerObjectStart` expects the refusal after the same steps with two of five nodes, and rolls no disk back, so it must then do so.

**Test.** `MinorityFaultTest.acceptsWritesAfterAColdStartWithoutThreeOfSevenNodes`, expected to fail.
