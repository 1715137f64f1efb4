# CH17: a cold start without three of seven blob nodes stops all writes

**Found by.** An independent model tester, by reading.

**How it showed.** After all blob nodes have stopped and three stay down, every write fails with "No admitted blob disk", also for tables whose files are all readable.

**Cause.** A disk was admitted once no file was unavailable, or a live peer was admitted. After a cold start no peer is, and one file on just the three dead nodes blocked every disk.
That state looked like a rollback of all disks, because nothing on a disk showed its age.

**Fix.** An admitted disk records the catalog's latest snapshot and backup. While a majority is live, the files of that snapshot no longer keep it from taking writes
([design](../design/blob-disk-admission.md#a-cold-start-beside-dead-nodes-ch17), which also has the rejected options and what is still refused).

**Cost.** Up to two small fsyncs a second on each blob disk.

**Test.** `MinorityFaultTest.acceptsWritesAfterAColdStartWithoutThreeOfSevenNodes`. `refusesWritesAfterAColdStartOnCopiesThatAreOlderThanAnUnavailableObject` keeps the guarantee of K3 for a majority.

**Still open.** The four disks stopped before the unavailable file was committed. They then have the bytes of K3's copies, so no rule admits only them. After a reboot of the catalog,
three down nodes of seven are [N515](bug-N515-power-loss-with-a-down-blob-node.md). The expected failure is in `ColdStartTest`.

**Retest** (independent model tester, availability). With three of seven nodes down, writes resumed after power losses and a restore. Rolled-back, blank and swapped disks took no write.
