# N671: on S3, `verify` passes a file with a corrupt footer or index

**Found by.** An independent model tester, as a lead.

**How it showed.** After a bit of an object's Parquet footer was flipped, `verify` printed `OK`. SQL answers stayed right, but other Parquet readers depend on that footer.

**Cause.** `verify` read only what a scan reads. Blob nodes have checksums of all bytes; on S3 nothing covered the footer, the Parquet page index or the secondary indexes.

**Fix.** The directory of a new file ends with the CRC-32 of all other bytes, which `verify` checks on S3. Older readers ignore it. A level-1 file that differs from it is
encoded again instead of copied, because the copy's checksum would hide the damage. S3's ETag was rejected: it is no MD5 under some kinds of encryption, and an overwrite replaces it.

**Cost.** About 10 bytes and one CRC pass for each written file. On S3, `verify` reads each file twice.

**Remainder.** A file of an earlier version has no checksum until a merge rewrites it, and its footer and secondary indexes are not checked. A changed bound in its statistics is well-formed.

**Test.** `TableVerifierTest.reportsACorruptByteAtAnyOffset` and `FileChecksumTest`, whose `findsACorruptFooterInAFileWithoutAChecksum` is expected to fail.

**Retest** (independent model tester, storage and SQL). Files of 53112ab3 verify and merge. DuckDB and pyiceberg read new files, and `verify` reports a flipped footer bit.
