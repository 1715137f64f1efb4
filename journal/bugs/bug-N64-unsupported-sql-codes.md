# N64: unsupported SQL was reported as the user's mistake

- **Found by:** independent model tester, clients.
- **How it showed:** `date 'Nov 1 2026'` and `'infinity'` failed with `22007`; `map @> ...`, `unnest` of two arrays and `array_agg` of arrays with `42883`.
- **Cause:** Nothing told these valid forms from invalid ones.
- **Fix:** They fail with `0A000`.
- **Test:** `StatementComparisonTest`.
- **Cost:** An invalid date in such a form is `0A000` too.
- **Iceberg:** Spark threw a `NullPointerException` on a table's `manifests`. The manifest list omitted the optional field `partitions`, which Iceberg exposes there as a required column. It is now an empty list. Test: `EndpointTest.listsEmptyPartitionSummariesInTheManifestsTable`.

**Retest** (independent model tester, query execution). Spark 4.0 and pyiceberg read the manifests of a filled and an empty table, and the files,
entries, partitions and rows of the filled one.

**Retest** (independent model tester, clients and connectors). Month names, slashed dates and infinity failed with 0A000, while supported forms still
parsed; the map operator ?| still fails with 42883.
