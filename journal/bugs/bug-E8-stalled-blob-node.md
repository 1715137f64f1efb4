# E8, E9: uploads wait for a hung disk or a cut zone

**Found by.** Independent model testers, storage and scale.

**How it showed.** One hung blob disk, or one zone cut off inbound, delayed records by over 300 s.

**Cause.** An upload waited 60 s for its third replica, and then tried the next node of the same zone, up to 24 times.

**Fix.** A transfer stalls after 5 s, and three times the slowest part of a finished one. The upload then prefers other zones, and
returns with two replicas if only stalled transfers are left or three have stalled. A node that has stalled gets 100 ms for the
next minute. Deletes and catalog listings do not wait for it either.

**Test.** `BlobRecoveryTest.doesNotWaitForStalledThirdNode`, `handsOffFromStalledZone`.

**Cost.** With a slow node, more files have two replicas until the next repair pass.
