# N394: one nearly full blob disk stops all merges into daily files

**Found by.** A model developer, in the [design of daily files](../design/daily-files.md).

**How it showed.** With one of six disks under 15% free and the others nearly empty, the store reports no spare bytes, so no such merge starts.

**Cause.** `BlobObjectStore.fetchSpareBytes` extrapolates from the fullest disk.

**Fix.** None. b1c18d22 left a minority of the fullest disks out of the sum, and was undone because it caused [N560](bug-N560-merge-fills-kafka-disk.md), which is worse. No answer is affected.

**Test.** `MinorityFaultTest.reportsSpareBytesWhileOneOfSixDisksIsNearlyFull`, expected to fail.
