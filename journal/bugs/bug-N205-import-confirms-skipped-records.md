# N205: `import` confirms records that `RESUME INGEST` skipped

**Found by.** An independent model tester, clients.

**How it showed.** An import's records expired, or their topic was replaced, while the writer was down. After `RESUME INGEST` the
command printed "Saved 100 records" or "100 were already loaded", and the table had none.

**Cause.** The import compared only offsets with the positions of the table of that name. `RESUME INGEST` moves positions without
saving records, and a new topic or table reuses offsets.

**Fix.** Before it moves a position, `RESUME INGEST` confirms the imports that are saved, and clears the topic id of those with unsaved
records in a reset partition. An import whose topic id is not the current one reads the topic, and continues only if every sent record
is there. It also looks its table up by id. Refusing without reading was rejected: the state has no start offsets, so that would also
refuse a file when only older records expired.

**Test.** `ImportConfirmationTest`. Two of its tests are expected to fail:

- `refusesSuchAnImportIfTheTruncationStopsNoPartition`: Kafka loses only unsaved records, so nothing stops, and other producers reuse
  the offsets. The import still confirms them. Detecting that needs leader epochs in the stored state, or a read of the topic in every
  import; neither was tried.
- `confirmsSuchAnImportAfterItsSavedRecordsExpiredToo`: see the cost. It needs start offsets in the stored state.

Read, not run: progress that an import recovers from Kafka after a catalog restore has no end offsets, so it is not checked.

**Cost.** One more catalog read for each poll, and one read of the import's partitions after such a `RESUME INGEST`. If saved records
of that import have left Kafka before it is repeated, it fails with "not all may be saved", although all may be rows.

**Retest** (independent model tester, import and ingest). The finder's script now fails both lost imports. In two runs of RESUME INGEST
during sending, waiting, killed and concurrent imports, every confirmed import had exact rows and every one with lost records failed. ADD
COLUMN or a changed flag gives a false error: N228.

**Later.** An import no longer goes through Kafka, and its state keeps the first record: [import-commits-its-own-files.md](../design/import-commits-its-own-files.md).
