# CH19: merges and day splits of wide tables have no heap bound

**Found by.** Reading, by an independent model tester (day splits) and by the developer of the fix for CH9 (the others).

**How it showed.** Each case ends a JVM with a small heap in `MergeHeapTest`.

| Cause | Fix | Case |
|---|---|---|
| `PageCursor` sized a fetch by the file's mean row size, so adjacent wide rows were fetched at once | It adds up the pages' stored sizes | `ADJACENT_WIDE_ROWS` |
| A page decoded with 1,500 columns that were added later took 30 MB of NULLs, for each input | Such a page is decoded in parts | `ADDED_COLUMNS` |
| A page of NULLs counted as 40 bytes, but its header and bounds take over 200 in heap | A file is also closed by the heap of its pages | `ADDED_COLUMNS` |
| A day split counted neither the state of 32 open files nor the vectors of its many short batches | Both count; a file is opened at its first row, and partitions are copied one at a time | `DAY_SPLIT` |
| A task held a decoded page and two stored ones of each input, up to 6 MiB for each of 128 | Inputs whose pages exceed twice the target size, and 64 MiB, merge in two passes. A writer counts at least 128 MiB for each concurrent task. | `FULL_PAGES` |

The limit on a file's heap leaves dictionaries out on purpose. They have their own limit, and a file that they closed would be small
enough to be merged again, without end.

**Cost.** Tables of very many empty columns get files of about 40% of the target size. A day split of a wide table writes more small files,
which later merges join. Inputs of full pages are written once more, and a writer with a target under 32 MiB runs fewer tasks at once.

**Not shown on a real writer.** `FULL_PAGES` ended a heap of 288 MiB. Two attempts with full pages on a writer of 573 MiB, one with a target of 2 MiB, finished without the fix.
The second pass holds the pages of one temporary file for each group, which is no fewer than the inputs if the dictionaries of each input alone fill a group.

**Temporary files.** Those of a merge in two passes are never committed, so they become orphans after `catalog.upload_timeout`, 20 minutes. By reading, that is harmless:
a task times out after 15 minutes, a missing file fails its read, and a job compares row counts and checksums before it commits. With a shorter setting, such a merge fails and keeps its inputs.

**Retest** (independent model tester, memory). Merges of 1,500 sparse columns and a split of 45 days finished.

**Retest** (independent model tester, memory). Idle cursors over wide rows get `53000` from the seventh to ninth on, and query memory returned to 0.

**Retest** (independent model tester, storage and SQL). Merges in two passes stayed exact through a `DELETE`, a killed blob node and a killed writer. Twelve concurrent clients stopped at the column limit with `54000`, and no node ended. A restart at that limit was not finished.
