# Funnels with combined dimensions

**Problem.** Funnels that vary one dimension cost a twelfth of the better peer, but random combinations (`bench peers --queries combined`) only a sixth, and some as much as the peer.
Profiles of the 57 combined shapes showed four causes:

| Cause | Share of the CPU time |
|---|---|
| Splitting mixed runs into pieces | 29%, 51% and 17% of the mean shape on `reference`, `no-sessions` and `visitors` |
| Hashing a million groups in the kernel, again in the outer aggregate, and again in the merge | Most of the shapes by item or text campaign |
| Encoding, exchanging and merging the events of every session | Over half of the session shapes |
| Conditions and group ids, which [aggregates](general-aggregates.md) share | About a quarter |

Figures are core-milliseconds a query without the JIT compiler: the mean of a shape's six queries over 30 million rows, the better of two passes. The machine was shared, at a load of 20 to 90 on 32 cores,
and one build varied by 30% between runs. The changes to conditions and groupings landed in between, so only large differences are due to the change in their row. A number is a `funnel_combined` shape.

## A row path beside the run path

| Change | Shapes | Before | After |
|---|---|---|---|
| Row bitmaps, ranges and one matching loop instead of pieces (4f1066a) | 12 on the three profiles | 183, 633, 419 | 94, 387, 165 |
| The same commit: outer sums of a side aggregate by cell, and no second hash table | 1 on the three profiles | 176, 481, 2,148 | 121, 208, 888 |
| The row path where nearly every unit needs its times | 15 on `no-sessions` | 261 | 325, a loss |
| Merging adjacent rows of a unit before hashing | 15 and 20 on `no-sessions` | 325, 222 | 271, 182 |
| No units for rows without a step, later steps only for keys with the first | 6 and 17 on `no-sessions`, 12 on `visitors` | 132, 213, 165 | 71, 129, 88 |

I expected 3 to 6 ns a selected row and that the row path would replace the pieces. It costs 15 to 30 ns, of which conditions and group ids are about half.
The pieces stay: they let a key with one mixed run keep its other runs unread, and they stop early on a hot key. Both matter to the reference mix.

Both paths forced, in consecutive runs:

| Shape | `reference`: rows, runs | `no-sessions` | `visitors` |
|---|---|---|---|
| Plain | 105, 30 | 191, 125 | 232, 127 |
| By a group that is constant in a run (14) | 103, 41 | 197, 151 | 278, 245 |
| Numeric ranges in steps | 49, 58 | 92, 171 | 88, 157 |
| A condition in step 1 and a side aggregate (11) | Always rows | 154, 298 | 247, 356 |

Hence the rule in `FunnelKernel`: the run path wins wherever its span index serves.

### Inner loops

Nanoseconds an element on synthetic parts of 8,000, on the loaded machine:

| Task | Design | Cost | Kept |
|---|---|---|---|
| Numbering units | Store every index in its slot, read back, repeat for the 8% that collide | 6 to 10 | Yes: it takes keys of any width and needs no clearing |
| | The same with the read and the comparison in separate loops | 0.7 less | Yes |
| | One loop with linear probing on keys packed in 64 bits | 6 to 8 | No: it needs a second path for wider keys |
| Matching | Order by unit, then one loop with the unit above the time's bits | 7 to 10 | Yes |
| | One pass a step over the surviving events | 0.2 to 2.8 less | No |
| | State per unit, without ordering | 3.5 to 6 | No: every unit whose runs overlap in time would be matched twice |

Parts of 5,000, 14,000 and 35,000 ranges gave 229, 240 and 243 on five shapes, so the loops are bound by instructions, not by the cache. Keeping the stages out of each other's compilation units changed nothing measurable.

## Sessions

An earlier estimate put a proof that no session spans keys at 1,800 core-ms. It costs about 500, because a funnel of one step lists each (session, key) once without reading a time or decoding a key.
Sessions with several keys, such as those that begin before a login, are split off by a predicate, so a few of them do not waste the proof.

| Shape | `reference` | `visitors` |
|---|---|---|
| By session | 216 to 139 | 1,965 to 753 |
| By session and item (16) | 1,463 to 527 | 3,671 to 1,045 |
| A few campaigns (10) | 35 to 46, a loss: `WHERE` runs twice | 210 to 146 |

Not built: caching the proof for a set of files, which would hit only on tables without ingest; and sending hashes instead of text ids, estimated at a quarter of the `visitors` cost.

## Top-N of very many groups

A dropped row lowers any count of its group by at most one unit, whatever it does to that unit's level. So the bounds of [aggregates](general-aggregates.md) hold for funnels too.

| Shape | Before | After |
|---|---|---|
| By item (2), on the three profiles | 218, 1,400, 480 | 148, 277, 323 |
| By text campaign and map value (1) on `visitors` | 860 | 486 |
| 1 on `no-sessions`, with the threshold for a second scan too low | 191 | 252 |

The last row is why a second scan needs an expected group for every 12 units. A plain row count as the bound would make the first scan cheaper, but is several times too high and has no levels; it was not built.

## Result

`bench peers --scale 0.0015 --cores 4 --queries combined,tuning --shapes 'funnel.*' --no-cold --warmup 150s` at 67856d1, one run, against saved costs of the peers. All answers were equal.
The three profiles ran at once at a load of up to 64, and these costs include the JIT compiler. **The combined shapes miss the floor of 10x.**

| Profile | Combined (least shape) | Tuning (least shape) |
|---|---|---|
| `reference` | 6.5x (1.9x) | 15.4x (6.4x) |
| `no-sessions` | 9.2x (1.2x) | 18.9x (4.7x) |
| `visitors` | 8.6x (1.1x) | 24.4x (6.3x) |

The load matters: the build before these changes took 94 and 218 core-ms on the first two profiles (geometric mean of the combined shapes) at a load of about 30, and 121 and 316 at about 50.
Beside that second run, 67856d1 took 90 and 159, with one more warm-up pass. So all changes together, those to conditions and groupings included, gain 1.35x and 2.0x.
On `visitors` the old build did not finish that run in time; it took 287 at the lower load, and 67856d1 206 at the higher.

## Left

- A top-N in which every count is 0 still creates, decodes and merges all groups.
- On `reference`, a shape with groups that are constant in a session and a condition in a step stays on the run path, and gained nothing.
- With a join to a few campaigns, a peer sorted by campaign reads only those rows. Here fixed costs and passes over whole bitmaps dominate.
- `count(DISTINCT key)` over a finer unit, and step times, still produce a row for each unit.
