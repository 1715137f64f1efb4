# CH3: Kafka stayed stopped after a full disk had space again

**Found by** an independent model tester, with LS7.

**How it showed.** The node stayed unready until its process was restarted.

**Cause.** A failed write ended the thread of the metadata log while the broker was starting. The halt procedure only requested a stop, which is read after the start, and the start waited for metadata forever.

**Fix.** The halt procedure marks the run as failed. That cancels the broker's start in each of its waits, and the only controller's wait for other leaders. The supervisor then starts Kafka again, even if the disk has space by then.

**Test.** `FailedRecoveryTest.startsAgainAfterTheMetadataQuorumFailedDuringAStart`. Its first version waited for a second start of a lone node, which rightly waits for a peer after a crash.

**Cost.** None.

**Retest** (independent model tester, Kafka). Full disks on one to three nodes lost no record, with only four partitions.
