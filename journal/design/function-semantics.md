# Functions: matching PostgreSQL

**Problem.** Functions were checked against DuckDB and against recorded PostgreSQL results for chosen arguments.
Other arguments gave other values without an error: `width_bucket(0.29, 0, 1, 100)` was 29, not 30, and
`regexp_count('one two three', '\m')` was 6, not 3.

`FunctionComparisonTest` now generates statements from a grammar and runs them on LogLake and on PostgreSQL 15.
The default of 100 samples a template finds the common faults. `-Dfunctions.sampleCount=1500` also found the text of
doubles above 2^53, a missing newline in base64, and `ILIKE` folding its escape character.

Figures are CPU ns a row: one thread evaluating one batch of 1,024 rows, best of six runs of 0.2 s, in one JVM for
each version, on a 32-core machine with a load average of 20 to 30. Differences below 1.5x are noise.

## Regular expressions

PostgreSQL takes the longest or shortest match as a whole, by the pattern's first quantifier, and then divides it among
the groups. RE2/J has no shortest match, divides by Perl's rules, and knows only ASCII word boundaries.

| Option | Assessment |
|---|---|
| Translate to RE2/J and refuse the rest | Needs a full parser too, and would refuse `\m`, `\y`, mixed greediness and alternatives in groups. Not built. |
| `java.util.regex` | Perl's rules, and exponential time. Not built. |
| A Thompson automaton that also runs backward | Chosen. A group's end is where a forward run of the group meets a backward run of the rest. |

| Pattern, on URLs of about 55 characters | RE2/J | Automaton |
|---|---|---|
| `~ 'ref=search'` | 217 | 132 |
| `~ '^ftp'` | 103 | 149 |
| `~ '.*page=4.$'` | 2,253 | 1,389 |
| `~ '(?i)error\|timeout\|refused'` | 3,655 | 473 |
| `regexp_match`, `item/(\d+)` | 1,278 | 592 |
| `regexp_replace`, `^https?://(?:www\.)?([^/]+)/.*$` | 7,172 | 2,355 |

## Exact numbers

Roots, powers and logarithms of decimals were doubles, so rounding them could give another integer than in PostgreSQL.
They are now `NUMERIC` with PostgreSQL's scale. Up to 28 digits they use double-double arithmetic, and beyond that
big-math's `exp`. Its `log` gave four wrong digits for 5e-61, so logarithms use Newton's method on `exp`.
The cost is large, and a cast to `DOUBLE PRECISION` avoids it:

| Of a `DECIMAL(12,2)` | As a double | As `NUMERIC` |
|---|---|---|
| `sqrt(x)` | 8 | 202 |
| `power(x, 2)` | 9 | 314 |
| `ln(x)` | 11 | 1,584 |
| `log(2, x)` | 20 | 2,476 |
| `power(x, 0.5)` | 9 | 4,540 |

Variances of exact types sum squares in 128 bits. For doubles, running means gave 2.5000000049670534 for 100000003, 4,
6 and 7; the updates of Youngs and Cramer give 2.5.

## Differences that were kept

- `CASE` and its relatives first kept one `DECIMAL` scale, which changed their text. A [scale for each value](../bugs/bug-C22-documented-differences.md) took
  `sum(CASE WHEN ... THEN price ELSE 0 END)` from 12 to between 25 and 36.
- `width_bucket` of `NUMERIC` is exact. PostgreSQL 15 rounds the quotient, and puts 542 outside the range from 6e65 to 1.
- Transcendental functions of doubles may differ in the last digit, as they do between C libraries. `Math` replaced
  `StrictMath`, whose `exp(1)` is 2.7182818284590455.
