# A25: unambiguous input is rejected with exit status 0

**Found by.** A model tester that used the product as an adopter would.

**How it showed.** Log times such as `17/May/2015:08:05:32 +0000` and the output of `sql --format json` were rejected. A
zip file was called an encoding problem.

**Cause.** Only extended ISO 8601 and JSON Lines were read, and rejections did not affect the status.

**Fix.** `TimestampFormats` and `JsonDocumentReader` read them. Rejections give status 3, and binary formats are named.

**Test.** `RecordConverterTest`, `InputFileTest`; `IngestCommandsTest.importsTheOutputOfTheSqlCommand`.

**Cost.** A script that expects status 0 with rejections must accept 3.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of A25.
