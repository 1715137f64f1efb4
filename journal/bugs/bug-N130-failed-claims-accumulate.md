# N130: claims whose write failed accumulated without bound

- **Found by:** a model developer, while testing the fix of N48.
- **Symptom:** With two of three blob disks refusing writes, the third gained 70 claims a minute. Each ownership check puts every stored claim in a log entry,
  so the catalog's log grew quadratically. By calculation, the check would exceed the entry size limit after about two days, and no backup would succeed again.
- **Cause:** A failed write leaves the replicas that it has stored, and old claims were deleted only after a successful one.
- **Fix:** A claim whose write fails is deleted. Nothing relies on it, because its writer stops at that failure. Deleting the old claims instead would leave no durable one.
- **Test:** `ClaimStoreTest`.
- **Cost:** One deletion for each failed claim.

**Retest** (independent model tester, storage). With two of three blob disks full for a minute, the number of claims stayed constant, and a restore
whose claim failed succeeded with every record once there was space.
