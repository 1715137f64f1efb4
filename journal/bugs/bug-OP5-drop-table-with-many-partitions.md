# OP5: a table with thousands of partitions cannot be dropped

**Found by.** An independent model tester.

**How it showed.** `DROP TABLE` failed with `54000` at 6,000 partitions, and at 3,000 for a re-created table.

**Cause.** The drop stores up to two positions for each partition in one catalog property, which is limited to 1 Mi characters.

**Fix.** A property above 256 KiB is compressed (format version 2). 9,990 partitions with random offsets below 2^36 take 857,000 characters.
At Zstandard's level 9 and with the positions' read spans they took 1,333,000. A higher limit would have changed how an existing catalog log replays.

**Test.** `VersionedPropertyTest.storesThePositionsOfTheMostPartitions`.

**Cost.** Such a drop spends a few seconds on compression. Earlier versions refuse the new format.

**Retest** (independent model tester, sources, console and access). Only the reproduction was run again, and passed.
