# One cost model, and classes by plan

**Problem.** Five places had their own figures: a column cost 10 ns a row in `Segment` and 15 in `ScanDemand`, and an unmeasured index 4.
The scheduler had none, and learned the cost of a *session* from four finished scans. From empty caches those take 30 s each, so for two minutes a 22 ms report
queued beside statements of minutes ([the study](../studies/cache/README.md)).

## The figures

`CostModel` has them all. They are the study's and those of [loads](loads.md) and [streamed scans](streamed-scans.md); none was measured again.

| CPU ns a row | Load | Streamed | Note |
|---|---|---|---|
| Row order | 50 | | |
| Narrow column | 10 | 3 | The 15 of `ScanDemand` was this plus the column's first indexes. |
| Derived column | 25 | 12 | Likewise 30 |
| Wide column | 60 | 60 | |
| Index; token index | 5; 280 | | `IndexCosts` replaces the 5 by measured builds. |

A plan adds 0.5 for a kernel, 10 for a large hash table and 50 for a sort or a window. **These three are guesses**, and only have to fall on the right side of a factor of five.

## Classes

| Option | Verdict |
|---|---|
| By session, after four scans | Deleted. Too late in a cold start, and every new connection started limited. |
| By plan, against a fixed cost | Rejected: on a table whose attributes are all map keys, every scan would be costly. |
| **By plan, against the median plan** | Chosen. The median moves by 1% a query. |
| By plan, and costly if a column is rare | Rejected by reasoning. Costly scans hardly count as uses, so a rare column could never become common. |
| By the measured cost of a plan's shape | Not built. The first runs of a shape measure its loads and its compilation. |

The catalog has no counts of distinct values, so a `BIGINT` other than the bucket key is taken to be an id, and a `LIKE` to read wide text. The CPU budgets therefore stay, and with them `TaskCosts`.
`LevelQueue` stays too: it lets a short statement pass the long ones of its own user, whatever their class.

## Levels above users

Each user's share was divided into a regular and a limited level. With 200 users who each have a scan of old rows waiting, that gives the old scans nearly everything,
and a user's dashboard waits until the other 199 have had as much time as its own old scan. Now the node is divided into levels, and each level among users.
The limited share is 17%, which is what a user with only costly scans had, and grows to the former 31% with 30 costly tasks. `SchedulingPolicyTest` keeps all its limits.

Loads run on other threads, so a core whose task waited for one looked free, and the limited level took it. A running regular load now counts as a busy core.

- **Wrong: count the regular tasks that wait for I/O.** Some wait for [memory](old-scans.md) that a limited task holds, which then got no core. A test with a 2 MiB cache took 133 s instead of 4.
- **Wrong: an outlier goes first only within its user.** A dashboard over its budget shared 17% with about 190 old scans. On 32 cores the dashboards' p99 stayed at 27 to 46 s beside a p50 of 0.1 s.
  That cause is by reasoning, not by a trace. Outliers now have a queue of their own.

## Token indexes

Three searches anywhere in a table made every later one index each segment that it read, and concurrent costly scans each built the same index. Now the third search *in a large segment* builds it, once.
A build in the background would run outside the limited share, and was not built. This change has no measured gain of its own.

## Measurements

`bench peak --scale 0.0045 --cores 6 --varied-clients 30` with one query node, from new processes and empty caches. Old (49c90383) and new (`d0d70c77`) ran side by side on eight cores each, three times, and swapped cores.
The new build has other changes too, such as stored segments. All sampled answers equal the oracle. Alone, both reach 430 to 520 scans/s.

| Ordinary scans/s beside `--heavy-clients 100` | 49c90383 | New |
|---|---|---|
| 20 to 30 s | 26; 34; 72 | 116; 176; 169 |
| 30 to 40 s | 26; 32; 22 | 189; 233; 276 |
| 80 to 100 s | 65; 56; 134 | 260; 305; 324 |

**The floor of half the normal rate within 30 s is missed**: it takes 40 to 60 s. Without any costly client it takes 20 to 30 s. In other runs the compiler took about a third of the node in that time.
On five shared cores and without stored segments, the rate at 100 to 120 s went from 26 to 137 (one run each).

| The first 45 s of the varied clients on a warm node | 49c90383 | New |
|---|---|---|
| Ordinary scans/s | 294; 330; 351 | 286; 311; 352 |
| Funnel p99, s | 1.44; 1.35; 1.36 | **2.15; 1.88; 1.58** |
| Varied p50, s | 9.3; 8.9; 8.6 | 5.2; 5.5; 4.4 |

**Something is lost.** Varied scans whose plans look ordinary now start as regular tasks. That brings their median within its floor, but the others' p99 is 1.4 to 1.9 times normal, against a floor of 1.5.
The likely cause is their first loads and compilation; it was not traced. In both builds some varied scans had not finished 5 s after the end.
