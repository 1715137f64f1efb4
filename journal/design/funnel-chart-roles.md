# The planner tells the console which columns are a funnel

**Problem.** A funnel result has two readings: each row counts those who stopped at its level (accumulate), or those who reached it (do not).
The console chose by tokenizing the SQL text and by column names. That rule was corrected for A26, N101, N110, N129 and N206, and a browser
session still found five wrong charts (V1): a step name beside the level, names that end in `_step`, a `CASE` label, a `ROLLUP` total, and user ids
summed as counts. Views make it hopeless, because their text is not in the statement.

**Options.**

| Option | Outcome |
|---|---|
| Another correction of the tokenizer | Rejected: each correction had produced the next bug. |
| Always ask the user | Never wrong, but the standard query would need two clicks on every run. Kept for results that the planner declines. |
| Mark a column that comes from `window_funnel`, and one that comes from `count` | Not enough. `count(*)` after `JOIN steps ON level >= step` is a plain count and already cumulative. `count(DISTINCT user_id)` over sessions counts a user at several levels. `HAVING` and `LIMIT` drop levels, so the sums are too low. |
| Follow roles through the bound operators | Chosen. |

**Design.** `FunnelAnalyzer` walks the bound tree once. The aggregate that calls `window_funnel` yields one row per unit and records the unit's keys.
An aggregate that groups by that level yields counts; a distinct count qualifies only if its argument and the group keys cover the unit's keys. A key
that depends only on the level is a label, not a group. Any filter, join, limit or union that could treat levels differently discards all roles, except
`level > 0` and grouping sets whose level is NULL. The HTTP response carries the result as `funnel`. The console shows a role selector for each column,
preset from it, and draws nothing without roles.

Labels are not drawn on accumulated bars: a label of level 2 often means "stopped at the cart", and the bar means "reached the cart".

**Cost.** One pass over the operators of each prepared query; not measured. Results that the old rule drew correctly by their shape (one row of counts,
a name and a count, an equality join with a table of steps) now need the user's choice.

**Tests.** `FunnelAnalyzerTest`, `FunnelChartTest`.

## Independent test

46 queries were drawn in Chromium and compared with `count(*) FILTER`: joins, grouping sets, `count(DISTINCT)` and a mode. Five charts were wrong or misleading, because a value that
depends on the level and on another column (`platform || level`), or on the level through a window function, counted as independent of it. As a key it made one funnel
per level, and as a filter it dropped levels. Such values are now labels. The cost: the best level per user, chosen with `row_number()` or `DISTINCT ON`, needs its roles
picked; `max(level)` does not. V2, V3 and V4's rejected records passed; blob nodes were not stopped.
