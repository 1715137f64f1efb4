# N471: `kafka_start` started at an aborted record

**Found by.** An independent model tester, by reading the fix of N305.

**How it showed.** A topic had an aborted record after the start time, then committed ones before and after it. The table had both committed records.

**Cause.** The search read the log without the list of aborted transactions.

**Fix.** Below the last stable offset, it fetches as a reader of committed records does. Later records count like any others, as they do for `'latest'`.

**Test.** `TableStartTest.startsAtNoAbortedRecord`.

**Cost.** One more request. The search reads through an aborted transaction, within its minute.

**Retest** (independent model tester, ingest). Nine start times over interleaved transactions matched a model.
