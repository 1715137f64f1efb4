# N99: reads of a few rejected records were refused

- **Found by:** independent model tester, memory, who retested the fix of N68.
- **How it showed:** With five rejected records, 17 of 60 reads of `system.rejected_records` by 20 clients failed with `53000` on an idle node.
- **Cause:** That fix reserved the largest possible page for every file, whatever its size: 30 MiB for five tiny files.
- **Fix:** A fetch reserves at most the size of its file. The decoded batch is reserved by its actual size, as in a table scan.
- **Test:** `StatementMemoryTest.readsASmallRejectedFileWhileOthersHoldTheMemory`.
- **Cost:** None.

**Retest** (independent model tester, Kafka and ingest). 300 clients read five small and 40 compressible 900 kB rejected records without a refusal;
with 15 MB records, over half of the full scans got 53000, the others were right and the node stayed up.
