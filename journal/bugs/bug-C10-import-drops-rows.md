# C10: import loses or changes rows without an error

**Found by.** An independent model tester, ingest.

**How it showed.** 1,000 of 2,000 rows from two joined gzip files with a damaged second header; rows of blank text
dropped; cells trimmed because a header name held ", "; a partial import at a line beyond the topic's limit.

**Cause.** `GZIPInputStream` takes a bad later header for the end. Blank cells counted as empty. The test for padding
looked inside quotes. Record sizes were not checked before sending.

**Fix.** Commons Compress reads gzip. Blank text in a text column is a value. Cells are trimmed only if every separator
of the header is padded. The check before sending compares each large record, compressed, with `max.message.bytes`.

**Test.** `InputFileTest`; `FileImporterTest.sendsNothingIfALineExceedsTheTopicsLimit`.

**Cost.** One more library. Padding after gzip data is an error.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of C10.
