# CH9: a merge of many text columns ends every writer

**Found by.** An independent model tester.

**How it showed.** A level-0 merge of a table with 250 text columns ended the writer with `OutOfMemoryError`, and again after each restart.

**Cause.** Each of 128 readers kept 32 MB of decoded dictionaries. The planner knows only stored sizes, and these compressed a thousandfold.

**Fix.** `MergeInputs` reads the decoded sizes from the dictionaries' page headers first. If they and the index segments exceed the target
size, groups that fit are merged into temporary sorted runs with small dictionaries, and the runs are merged. A new file's dictionaries
also have 32 MiB at most together, which bounds its writer and each reader. Stored files are read as before.

Two designs were rejected. Decoding a dictionary again for each page takes time in the product of both sizes. Planning fewer inputs needs
sizes that the catalog lacks for stored files, and two inputs may already be too many.

**Test.** `MergeHeapTest` with `LARGE_DICTIONARIES`.

**Cost.** One more request to each input of a task. A task above the limit encodes its rows twice and needs temporary space, which can exceed
the size of its inputs. Tables with more than 32 text columns (256 at level 0) have smaller dictionaries, and may have larger files.

**Retest** (independent model tester, memory). Tables of 120 and 200 text columns were right after merges, `DELETE`, `ADD COLUMN` and three writer kills. Whether a merge took two passes was not confirmed.
