# LS15: a process with another `s3.bucket` committed files that nobody could read

**Found by.** An independent model tester.

**How it showed.** `loglake import` with the bucket of a restore rehearsal printed "Saved 100 records". Scans of the table then failed with `58030`.

**Cause.** Every process built its store from its own settings, and the catalog commits paths without reading them.

**Fix.** `StoreCheck` asks the catalog members for their bucket and endpoint before a writer, a query node, a member or a tool starts its work. Equal settings need no request to the store,
so an outage of the store delays no start. With the same bucket at another endpoint, the store must have all claims that the member lists.

Looking for the catalog's backup in the store was the first idea, but a copy of the bucket has it. Storing the location in the catalog would forbid moving a stopped cluster to a copy of its bucket.
No member objects if all are restarted with the same wrong bucket, so each also keeps its last store in `object-store.json`, and a new one must have claims of the same catalog.

The claims alone let a copy with the same name pass while it was under `catalog.claim_interval` behind, as a mirror always is. The process now also writes a probe object, which the member must list.
Waiting for a newer claim would not exclude a mirror.

Two buckets that replicate to each other within that one call pass the probe, and no check at the start can foresee that their replication will fall behind. So a process that needed the probe
now asks the members after each write, which fails unless one at another endpoint lists the object. No file is committed that exists only in the process's bucket.
Its reads from a bucket that is behind fail with `58030`. A member that starts before those with another endpoint has not needed the probe, so its own bucket counts as the cluster's.

**Test.** `S3StorageTest.refusesAProcessWithAnotherStore`.

**Cost.** A process with another endpoint needs write access, and each of its writes costs a listing by every member and fails while none answers; [N516](bug-N516-full-bucket-blocks-a-start.md) covers a full bucket. A crash during the check leaves a probe of one byte. Three RPC methods, and a file in the data directory of a catalog member. A start waits up to 3 s if most members do not answer. If two members with different stores see only each other, either or both may refuse to start.

**Retest** (independent model tester, restore and upgrade). A new endpoint for the same bucket worked after a restore. A wrong bucket was not tried.

**Retest** (independent model tester, restore). A mirrored second MinIO is refused. It found the regression N516.

**Retest** (independent model tester, catalog). A write through another endpoint gets `58030` while that endpoint leads to a stale copy, and succeeds otherwise.
