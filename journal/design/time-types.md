# Time types

## Problem

Commit 48cf409 had one timestamp type, in UTC, and intervals of milliseconds. A comparison with PostgreSQL 15 showed wrong
answers that no local fix could remove: a JDBC client outside UTC got another day's rows, `AT TIME ZONE` guessed its direction
from the operand's syntax, and `sum(n * INTERVAL '1 microsecond')` was 0.

## Decisions

Only the chosen options were built.

| Question | Choice | Rejected |
|---|---|---|
| `timestamptz` | A flag of `DataType`. Ingest, files and the cache treat both types alike, and old definitions decode unchanged. | A new `TypeKind`, which every storage switch would have to repeat. |
| Precision | Stored columns keep milliseconds, and computed values have microseconds. `TemporalRewrites` turns a comparison or a bin back into the column's unit. | Microseconds everywhere, which changes every file and cache block. |
| The session's zone | A literal last argument of each call or cast that needs it. | A zone in the query's context: equal expressions would differ in value, and they are cache keys. |
| Intervals | Objects of months, days and microseconds. | A vector of three arrays, which every operator would need a case for. The fields do not fit one long. |
| Old `TIMESTAMPTZ` columns | `ALTER COLUMN ... TYPE`, which changes only the definition. Stored Parquet files show both types as a timestamp without zone, so all files of a table agree. | An automatic migration: the declared type was never stored. |

Converting a local time to an instant is not monotonic: a skipped hour converts to the same instants as the hour after it. A bound
inside that hour therefore becomes a wider bound plus the original comparison. PostgreSQL's merge join overlooks this: it
lost rows or failed with "mergejoin input data is out of order" in our tests, so they turn it off.

Hours, days and weeks of a zone are fixed bins unless a transition among the rows moves their bounds. `FixedTimeBins` checks that
against the files' time ranges, so local truncation usually stays on the time-bin kernel. Otherwise `ZoneConverter` keeps all offset
periods that it has seen, because rows are sorted by key and alternate between periods.

## Measurements

3 million rows over March 2024 (one transition in New York), one query node, cluster of 4 cores on a busy machine. Median
milliseconds (range) of 7 warm runs with a fresh literal; one series for each version, not alternated.

| Query | 48cf409 | Now |
|---|---|---|
| Count by local date in New York | 109 (80-148) | 39 (32-104) |
| Count by local week in New York | 568 (461-617) | 59 (56-65) |
| Count by `floor(extract(epoch FROM ts) / 86400)` | 150 (129-157) | 179 (174-192) |
| Count of `ts - lag(ts) > INTERVAL '30 minutes'` | 71 (59-79) | 124 (108-139) |
| `avg` of a difference of timestamps | 31 (26-42) | 53 (46-58) |
| Median of 300,000 differences | 73 (59-79) | 73 (68-80) |

The measured build also cached expression columns, which this version does not, so the first two gains are not this change's alone. Boxed intervals cost
1.7 times the time. The median took 1,099 ms in a map of boxed intervals; `IntervalCountsState` keeps differences as numbers.

## Wrong guesses

The generated comparison (`TemporalComparisonTest`) showed that `date_part` reads a date as a `timestamp`, although `date_trunc` and
`to_char` read it as a `timestamptz`, and that one switch over vector classes still took intervals for longs. Rewriting comparisons
while binding hid `ts::date` from `GROUP BY` matching, and missed comparisons that predicate pushdown creates later.
