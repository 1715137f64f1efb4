# N394: one nearly full blob disk stops all merges into daily files

**Found by.** A model developer, in the [design of daily files](../design/daily-files.md).

**How it showed.** With one of six disks under 15% free and the others nearly empty, the store reports no spare bytes, so no such merge starts.

**Cause.** `BlobObjectStore.fetchSpareBytes` extrapolated from the fullest disk, although a full disk hands its share off.

**Fix.** `SpareCapacity` leaves out the fullest disks, up to a minority, while the others have the disks and zones for three replicas. Summing all disks was rejected:
a few empty ones would let merges use up the reserve of all others.

**Cost.** Merges can fill a disk that was left out, down to `blob.min_free_space`. Its files then go to other nodes and are not local. With three blob nodes, one nearly full disk still stops these merges, because their output would have two replicas.

**Test.** `MinorityFaultTest.reportsSpareBytesWhileOneOfSixDisksIsNearlyFull`, `SpareCapacityTest`.
