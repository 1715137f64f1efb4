# The whole day on two nodes

**Question.** Does a node of one core and 4 GiB work with the 75 million rows that it has among 1,000? `bench peak --whole-day` had run only with a tenth of that.

**Method.** `bench peak --whole-day --scale 0.002 --key-count 100000 --nodes query=2,blob=1,catalog=1,writer=1,kafka=1 --cores 2 --memory 12970MiB --lookups 1 --connections 600 --set blob.min_replicas=1 --set cache.disk_size=300MiB`,
with each query node pinned to a core. The page cache held all files, which that of a real node would not, and two nodes have no stripes. **One run each**, on a busy machine.

| Scans/s | Start | Load average | Result |
|---|---|---|---|
| 10 | Cold | About 30 | Normal after 80 s. Funnel p99 0.2 to 0.4 s, and varied p99 under 1 s from 110 s. |
| 40 | Cold | Not recorded | 37.5 finish. The backlog reaches 38 s, and is 14 s after six minutes. Every scan of the 15 costly shapes that arrived after 200 s was unfinished at the end. |
| 25 | Cold | 120 | The backlog reaches 47 s, and the overload guard ends it at 120 s. |
| 40 | After two minutes at 10 | 55 to 110 | About 30 finish. The nodes got three quarters of their core, and the compiler took a fifth of that. |

Nothing ran out of memory, and all 13 answers that were sampled in the second run were right. The memory tier of 1.8 GB is full, so no budgeted index is built. The table takes 38.6 bytes a row.

**The floor of 40 scans/s is missed: the core is full.**

| Percent of a node's CPU time in the second run, from 200 to 360 s | |
|---|---|
| Kernels on cached columns | About 40 |
| Pages of `url` for `LIKE` and groups, of which half is Zstandard | 12 |
| Loads of rare columns from pages | 13 |
| Background merges and indexes | 11 |
| Compiler; collector | 10; 4.5 |

The costly shapes are 5% of the scans. They got about a third of the core and finished about three fifths of their arrivals. A stored segment has no room for `url` or `item_id` within 40 bytes a row.

**Short costly scans did not pass long ones.** Thread dumps showed about 90 limited tasks, of which five had started. All unstarted tasks had one of two size classes, so the passing share went to the head of the queue.
A costly task now counts with at least 2.5 ns a row. A unit test shows the order. The last two runs have that change, but their ordinary scans queued too, so **its gain is not measured**.
