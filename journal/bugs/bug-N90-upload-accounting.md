# N90: uploads in progress were counted wrongly against `blob.max_size`

- **Found by:** a model reviewer, who noticed that the test of reserved space had been reduced from three nodes to one to keep repair out of it.
- **How it showed:** A node accepted a second object beyond its limit while the first was being written, and refused a client with "disk is full" while repair copied the same object.
- **Cause:** An upload reserved only its unwritten bytes, and two uploads of one object each reserved them.
- **Fix:** An object counts once and in full from its first part until it is stored.
- **Test:** `BlobRecoveryTest.countsEachUploadedObjectOnceAgainstTheSizeLimit`. `acceptsWhatFreesSpaceOnFullNodes` runs on three nodes again; its intermittent failure did not recur in 300 runs before the fix, so that it had this cause is an inference from the code.
- **Cost:** Two file lookups for each upload.

**Retest** (independent model tester, operator tools). Two writers filled three blob nodes from four tables at once; the stored files then stayed
below blob.max_size, and the row counts were complete once the limit was raised.
