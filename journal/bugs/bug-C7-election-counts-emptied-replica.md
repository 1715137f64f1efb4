# C7: a Kafka election counted an emptied replica

**Found by** an independent model tester, ingest.

**Symptom.** One follower lagged, another got a new disk, and the intact leader was down for 25 s while both copied. 5,534 of 40,100
acknowledged records were left, with lag 0 and `verify` printing OK.

**Cause.** The forced election assumed that two live replicas of three hold every acknowledged record. A node declared its new disk
current, and itself ready, before it had copied anything.

**Fix.** `ReplicaCatchUp` writes a marker before the disk's generation advances, and deletes it once every replica has been in sync.
Until then the node is not ready and reports its log ends as incomplete, and `LeaderElection` counts them as missing. If all
replicas are live, the longest log still wins, because nothing better can arrive. The election now calls the local controller with
a deadline; the admin client could deliver an unclean election long after the logs were compared.

**Test.** `ReplicaRecoveryTest.electsNoReplicaThatIsStillCopyingToANewDisk`. The tester's script now waits in `cluster start` until
the copy ends, so only this test reaches the election.

**Cost.** Such a partition is unavailable until its leader returns. `/ready` and `cluster start` wait for the copy. The first
version kept the 180 s start timeout, which the script's throttled copy nearly reached; it now restarts while data arrives.

**Retest** (independent model tester, Kafka and ingest). With one follower lagging and one copying to a new disk, the leader was killed and the
copying node crashed and restarted; no leader was elected for 40 s, and all 40,100 records were saved after the leader returned.
