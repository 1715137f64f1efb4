# Memory limits and hedges in the merged query module

451359f and the main line changed the same mechanisms for different reasons. Git showed none of these conflicts.

| Conflict | Resolution | Cost |
|---|---|---|
| 451359f shrinks the memory pool as the cache's heap grows, and limits came from the initial capacity. A query alone could then get `53000` on every retry. | Limits follow the capacity, so it spills or gets `53200`. The capacity stays at a fifth of the heap, and large enough for the share of prepared statements (`MemoryPoolTest`). A fixed pool was rejected: with the dictionaries it can exceed the heap. | A running query's limit can fall. |
| Inlined joins and the value lists of funnels put rows into the plan. A worker reserves 8 bytes for each byte of its JSON, and cannot spill them. | They are bounded by a 128th of the query's limit (`inlinesNoRowsWhosePlanExceedsTheQueryLimit`). | Under a limit of 512 MiB, the largest of them take the general path. |
| 451359f waits for the median task before it hedges, so never for the only task of a stage (E8). | That task counts as due after 2 s. | None while its node is healthy and has no queue. |
| 451359f hedges only on a shard's candidates, and on cold ones only if they have spare cache. | The late task of a stalled or persistently degraded node goes to any healthy node, as on the main line. | Cache misses, within the hedge budget. |
| The main line's `FunnelBounds` declined every mode. | A stripe's level is a lower bound if more rows never lower a level. That holds for `strict_once` and `strict_increase`; `strict_order` stays declined. | |

Layouts have a new property key. Those of the earlier format are deleted and planned again, which costs one reload of the caches and no answer.
