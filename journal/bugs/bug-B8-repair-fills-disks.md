# B8: repair fills the surviving disks

**Found by.** An earlier fault test by a model, on 26 machines.

**How it showed.** With 9 or 10 of 26 nodes down, repair filled three disks.

**Cause.** Repair and ingest had the same space limit.

**Fix.** A copy in place of an absent or full node leaves the last 15% of a disk free, unless the object has one replica. Repair
logs one failure in 10 s.

**Test.** `BlobRecoveryTest.keepsReserveUnlessAnObjectHasOneReplica`.

**Cost.** During an outage, objects on nearly full stores keep two replicas. `loglake_blob_unsettled_objects` counts them.

**Failed attempt.** A first version applied the reserve to all repair. An independent model tester showed that a replaced disk
then never refilled above 85% (N10). A node's own share is now exempt.

**Retest** (independent model tester, operator tools). With one of four blob nodes down on a 70% full store, repair stopped at 85 to 88%, the
unsettled metric rose and ingest continued.
