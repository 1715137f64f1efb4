# N700: a covering index gives wrong groups after its group column is loaded again

**Found by.** An independent model tester of the fix for [N663](bug-N663-segment-with-large-codes-is-skipped.md), who looked for the same kind of mistake.

**How it showed.** A report by `page` for one campaign built a covering index. Later rows added pages, and other queries evicted the old segment's `page` block, but not the index.
Of 20 further reports, 5 had other rows' pages and 15 failed with `XX000`. It needs no fault and no concurrency, and 53112ab3 has the same code.

**Cause.** A coded column chose between its flat layout and constant runs by the width of a code, which grows with the shared dictionary. The index stores positions in the layout that it saw.
The choice changed if the mean run length times the share of rows in constant runs was between about 2 and 5. By reading, the entries of an index and its other parts could disagree in the same way.

**Fix.** The choice assumes 8 bits for every code, so it depends only on the segment's rows. The disk cache's layout version rose, because a stored block may have the other layout.
Adding the layout to the names of the index's parts would have left each new kind of index open to the same mistake.

**Test.** `ColumnLayoutTest.keepsTheEntriesOfCodesWhileTheirDictionaryGrows`.

**Cost.** Query nodes start cold once. Columns with over 256 values and runs in that range are now flat, which takes more memory; that was not measured.

**Retest** (independent model tester, scans). The finder's script passes twice, and fails on the code before. The second form was not reproduced.
Another tester saw the earlier disk cache discarded cleanly, and found N790 by reading the other indexes.
