# CH19: many wide tables end a query node

**Found by.** The developer of the fix for CH14, by reading. A model developer then showed it on the real programs.

**How it showed.** After 122 empty tables of 1,600 columns with long names, a query node with 458 MiB of heap exited with `OutOfMemoryError`.

**Cause.** The limits of 10,000 tables and 1,600 columns had none on their product. Most of that heap was not the definitions, though: each checkpoint of the cache
created a codec with two dictionaries, about 800 bytes, for every column of every table. A limit alone, set from the size of the definitions, would have left almost no margin.

**Fix.** A checkpoint and its restore create no codec for a column that has none. `TableDefinitionLimit` refuses, with `54000`, a change that would grow the columns of all tables past
64 Mi characters, where each column and former name counts 128 more. The sender checks each attempt to commit, so stored logs replay as before and concurrent creators cannot exceed the limit.

**Cost.** A catalog holds about 450,000 columns, such as 10,000 tables of 40. One above the limit opens, and can shrink. Columns that queries read still get a codec each.

**Test.** `TableDefinitionLimitTest`, `UnreadColumnTest`.
