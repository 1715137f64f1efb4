# N123: a shorter copy of a loaded file is saved again

**Found by.** An independent model tester, clients and connectors, in the fix of N30.

**How it showed.** Rows were duplicated if the longer file had only blank lines or a header after them, or if `ADD COLUMN` or `--null` had
changed the conversion in between.

**Cause.** An equal record count meant another export, and the hashes covered the converted records.

**Fix.** The hashes of a CSV file cover only its header and cells, and a last hash covers all records.

**Test.** `FileImporterTest.sendsNothingForACopyThatLacksOnlyLinesWithoutRecords`, `sendsNothingForAnEarlierCopyAfterAColumnIsAdded`.
`refusesAShorterCopyWhoseLastRecordsHaveNoHash` expected an error for a copy that lacks only its last line break, which is now recognized as
loaded.

**Cost.** A shorter copy of a CSV file that an earlier version loaded is not recognized, as in 48cf409. Equal and longer files are.

**Retest** (independent model tester, clients and connectors). The original cases saved no row twice, but a shorter copy of a CSV file loaded by
f1b6ba5 did, as did a file that grew after it was reported as loaded (N175).
