# A13: a time filter through Iceberg returns no rows

**Found by.** A model tester that used the product as an adopter would.

**How it showed.** Spark 4 and Iceberg's Java reader returned 0 of 48 rows for `event_time >= X`, without an error.

**Cause.** Their row group filter compares the footer's millisecond bounds with a microsecond literal.

**Fix.** The S3 endpoint serves footers without timestamp bounds, and marks `TIMESTAMPTZ` columns as UTC. Stored files
are unchanged, so values stay annotated milliseconds. [iceberg-timestamps.md](../design/iceberg-timestamps.md) has the
alternatives.

**Test.** `EndpointTest.icebergJavaReadsFilteredRowsOfCommittedFiles`, on a file of 48cf409.

**Cost.** Two cached reads for each file and one catalog request for each download. Clients prune only by the time
column.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of A13.
