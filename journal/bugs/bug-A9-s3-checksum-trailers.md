# A9: S3 uploads carry framing that some servers store

**Found by.** A model reviewer, by reading the code.

**How it showed.** A server without `aws-chunked` support stores the chunk headers and the checksum trailer as content.

**Cause.** The SDK's defaults.

**Fix.** Uploads are plain bodies with `Content-MD5`.

**Test.** `S3ObjectStoreTest.uploadsUnframedContentWithChecksumHeader`.

**Cost.** One MD5 pass over each upload.

**Retest** (independent model tester, operator tools). S3 checksum trailers: all 316 uploads that a proxy saw during ingest, compaction and restores
had a correct Content-MD5 and no content encoding.
