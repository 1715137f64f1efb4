# N450: scans of many long text columns end a query node

**Found by.** The developer of the fix for N390, on a node of 4 GiB.

**How it showed.** Eight concurrent sums of the lengths of 40 text columns, of 2,000 characters each, caused `OutOfMemoryError` within 10 s.

| Cause | Fix |
|---|---|
| An aggregate kernel reserves a batch of its widest column, but an expression holds a batch of each input: 330 MB | Past 8 MiB of inputs, the kernel leaves the scan to the engine |
| Batches are divided by their text, but coded text counted as none, although a dictionary of over 1 MiB is decoded by copying | It is measured, or bounded by the longest value if that has at most 256 bytes |
| A read from pages took up to 8,192 rows by the width of one column, and a series of such reads was decoded before the first batch was returned | Reads are divided by all their columns, and a series pauses at 8 MiB |
| The windows of streamed columns were accounted nowhere (CH19) | They count among the task's batches, which the scheduler bounds for waiting tasks |
| The scan of an idle cursor held its batches and windows without any bound (CH19) | It reserves what exceeds 8 MiB, or fails with `53000` |

The last three were found by reading. Two of them were the first guesses, and the node still ended after their fix.

**Cost.** Such expressions run in the engine. Batches of a coded column with long values read their codes twice.

**Test.** `WideRowBatchTest`, `DriverContextTest.reservesLargeBatchesWhileItWaitsForTheConsumer`, `StreamedColumnTest.accountsForItsWindowsUntilTheSegmentIsClosed` and `ScatteredRowsTest.readsManyColumnsInPartsThatFitASmallLimit`.
The last has the data on which `reservesTheDecodedValuesOfAllColumns` expected `53200`. That test now uses text of the same size that compresses well, which is still read at once.

**Retest** (independent model tester, memory). No node of 4 GiB exited under 15 query shapes with 8 to 32 clients over 40 to 120 text columns. Many statements timed out.
