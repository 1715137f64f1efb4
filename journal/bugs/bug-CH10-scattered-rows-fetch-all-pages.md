# CH10: a dozen readers of the latest rows ended a query node

**Found by.** An independent model tester.

**How it showed.** 12 connections ran `SELECT * ... ORDER BY event_time DESC LIMIT 1000` on 690 MB. The node of 4 GiB exited with `OutOfMemoryError`, although each result had 3.8 MB.

**Cause.** Files are in key order, so the 1,000 rows lay in most of the pages. `SegmentReader.fetchValues` fetched all of those at once and accounted for none: its callers bounded only the selected rows, by the width of one column. Lookups and conditions on a few rows use the same function.

**Fix.** `PendingValues` measures the pages in the file index first. A read of up to 16 MiB starts at once if it fits the node's limit for pages that are read ahead, so a lookup still waits for all its segments together.
Any other read halves its rows until their pages have at most 4 MiB, and decodes one such window at a time, with a cancellation check for each. Windows count as batch memory. Decoded values of all columns past 16 MiB count toward the query's limit.

**Test.** `ScatteredRowsTest`. Its first version used a time filter, and saw a read of 36 MB with the fix too: that was a segment load, which has its own reservation.

**Cost.** One more pass over the index for each read. Large reads take a round trip for each window, and a page at the border of two windows is fetched twice. The 24 statements of the reproduction all answered, in 36 s on 2 cores of a busy machine.

**Not changed.** `StreamedColumn` still sizes its windows by the recorded width of a file's widest column. No failure was shown there.

**Retest** (independent model tester). A lookup of 4,000 rows of 200 dictionary-encoded columns failed with `53200`, because codes were counted as their text. They now count as codes while a column stays encoded (`reservesRepeatedTextOnce`).
With distinct values it still failed, because three copies of all columns were reserved. A column's parts are now freed once it is assembled, so only one column has copies (`reservesCopiesOfOnlyOneColumn`). A read whose values exceed the query's limit is still refused and not divided.
60 concurrent readers ended no node, but the files' dictionaries are still reserved nowhere (N390).
