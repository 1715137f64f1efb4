# LS15: a process with another `s3.bucket` committed files that nobody could read

**Found by.** An independent model tester.

**How it showed.** `loglake import` with the bucket of a restore rehearsal printed "Saved 100 records". Scans of the table then failed with `58030`.

**Cause.** Every process built its store from its own settings, and the catalog commits paths without reading them.

**Fix.** `StoreCheck` asks the catalog members for their bucket and endpoint before a writer, a query node, a member or a tool starts its work. Equal settings need no request to the store,
so an outage of the store delays no start. With the same bucket at another endpoint, the store must have all claims that the member lists.

Looking for the catalog's backup in the store was the first idea, but a copy of the bucket has it. Storing the location in the catalog would forbid moving a stopped cluster to a copy of its bucket.
Not detected: a copy at another endpoint that is under `catalog.claim_interval` old, and a catalog of one member that is restarted with another bucket while other nodes run.

**Test.** `S3StorageTest.refusesAProcessWithAnotherStore`.

**Cost.** Two RPC methods. A start waits up to 3 s if most members do not answer. If two members with different stores see only each other, either or both may refuse to start.
