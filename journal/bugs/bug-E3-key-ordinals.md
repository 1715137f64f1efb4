# E3: one count of distinct keys ends every query node

**Found by.** Independent model tester, query execution.

**How it showed.** `count(DISTINCT device_id)` over 40 million bucket keys ended all 4 GiB nodes with `OutOfMemoryError`.

**Cause.** `KeyOrdinals` grew without a reservation and was weighed only every 5 s, at a fixed size for each text key.

**Fix.** All ordinals of a node reserve from a fifth of the heap, by each key's length. Past that, the kernel declines and the engine answers in
bounded memory.

**Test.** `GrowingDictionaryTest.countsKeysInTheEngineWhenTheirOrdinalsExceedTheHeapLimit`.

**Cost.** A second hash probe for each new key. Scans whose keys exceed the limit run at the speed of the engine.

With the ordinals bounded, the nodes still died: sorting a segment of 2 million distinct text keys takes about 500 MB, where 48 were reserved.
Loads now reserve for the case that every row has another key, and segments are no larger than that reservation allows. Small nodes therefore
load fewer segments at a time, and have smaller segments for tables with text keys.

The query then failed with `53200`, because an aggregate without groups has no key to divide into passes. A single distinct count now falls back
to counting a `SELECT DISTINCT`. Beside other aggregates, a distinct count of more keys than `query.max_memory` holds still gets `53200`.

**Retest** (independent model tester, query memory). With 6 million bucket keys of 200 bytes on 4 GiB nodes, distinct counts and a funnel were right,
12 at once finished, and 60 concurrent joins with a 1.5-million-row build side answered or got 53000; no node ended.
