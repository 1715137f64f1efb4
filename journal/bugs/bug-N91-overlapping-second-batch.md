# N91: a writer accepted a corrupt second batch

**Found by.** An independent model tester, in the fix of N35.

**How it showed.** With one replica of an external Kafka and a lowered base offset, 50 intact records were skipped.

**Cause.** Withholding the first batch made the second look like a first one, which may start below the position.

**Fix.** The overlap is determined before the first batch is withheld.

**Test.** `ValidatedBatchesTest.acceptsNeitherOfTwoOverlappingBatchesFromInsideTheFirst`.

**Cost.** None.

**Retest** (independent model tester, Kafka and ingest). The original case now stalls with the corrupt batch's offset and skips nothing.
