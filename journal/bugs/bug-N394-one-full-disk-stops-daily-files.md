# N394: one nearly full blob disk stops all merges into daily files

**Found by.** A model developer, in the [design of daily files](../design/daily-files.md).

**How it showed.** With one of six disks under 15% free and the others nearly empty, the store reported no spare bytes, so no such merge started.

**Cause.** `BlobObjectStore.fetchSpareBytes` extrapolated from the fullest disk.

**Fix.** `SpareCapacity` excludes disks with under a tenth of the median spare space, if the others have the disks and zones for three replicas. A task that changes the layout
gives each output a path whose target nodes are not excluded: the path with its buckets if possible, and otherwise a random one without. The blob nodes do not change.

**What failed.** b1c18d22 excluded such disks but still wrote to them, which caused [N560](bug-N560-merge-fills-kafka-disk.md). Letting the node refuse the write was rejected by reading:
repair and backfill copy an object back to its primary targets, and may use their reserve.

**Cost.** The files that avoid a disk are not local to their scans, also after that disk has space again. Each such task asks all blob nodes for their space.
If the other disks cannot hold three replicas in as many zones, as with three nodes, the merges still wait. A write that a failing target hands off can still reach an excluded disk.

**Test.** `MinorityFaultTest.reportsSpareBytesWhileOneOfSixDisksIsNearlyFull`, `SpareCapacityTest`, and that of N560.

**Retest** (independent model tester, storage and SQL). N560's case writes daily files and leaves the full disk untouched. Two leads are in open-leads.md.
