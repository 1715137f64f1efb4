# Calcite parses; our own binder validates and plans

## Problem

Statements must behave as in PostgreSQL, plans must have the fixed shapes that the scan kernels match, and 200 lookups a
second arrive with fresh literals, so no plan cache helps and planning counts toward each lookup's CPU cost.

## Parser

| Option | Outcome |
|---|---|
| Calcite's core or Babel parser as shipped | `::` takes the whole comparison; no `INTERVAL '15 minutes'`, `$1`, `->>` or `DISTINCT ON`; reserves `time`, `value`, `count` and hundreds more. |
| Calcite's grammar template with only its extension points | Not built: they cannot change `SELECT`, `LIMIT` or function calls, and SQLAlchemy sends `LIMIT $1::INTEGER`. |
| The template with nine productions replaced, fed by a lexer of PostgreSQL's rules | Chosen. The lexer makes a word a keyword only where PostgreSQL does. It also splits statements and enforces the size limits before a tree exists. |

Failures on the way:

- JavaCC 7 generates code from Calcite's grammar that does not compile; 4.0, which Calcite uses, does.
- The generated lexer was 27,000 unused lines. `userTokenManager` removes it, and the template drops the lexical rules, which
  otherwise give 850 warnings a build.
- FMPP's `skipUnchanged` never skips, so every build recompiled the module and its dependents. The grammar now passes through
  a copy step that changes only with the content.
- FMPP's Maven plugin has version ranges that made each build query a snapshot repository. Its dependencies are pinned.

## Validation and planning

The starting design used Calcite's validator, `SqlToRelConverter` and rules. Thread CPU time a statement, warm, in three
alternating rounds in one JVM on a busy shared machine, over an 18-column table with fresh literals:

| Statement | Calcite: parse, validate, convert, 5 Hep rules | Ours: split, parse, bind, plan, session bookkeeping | Of which parsing |
|---|---|---|---|
| lookup | 660, 622, 415 µs | 36, 58, 42 µs | 10 to 15 µs |
| campaign | 654, 567, 481 µs | 129, 126, 109 µs | 32 to 37 µs |
| funnel | not measured; needs custom operators | 142, 157, 120 µs | 47 to 52 µs |

The round before these, while the JVM still compiled, gave 2,478 against 221 µs for a lookup. Calcite's figure leaves out the
translation to our plan nodes. Both are under a millisecond; the binder was chosen for the 11 to 18 times lower cost of a lookup and
because PostgreSQL's typing of quoted literals, column names, error positions and result types would each have needed an
override of Calcite's validator. The cost is about 6,000 lines of our own, including decorrelation, and no cost-based join
ordering: inner joins start at the largest input and follow equalities.

Choices inside the planner:

- Columns have statement-wide ids until the last pass, which prunes columns, merges projections and assigns indexes together.
- A correlated subquery first tries to lift its predicates into a join. Otherwise it is evaluated for the distinct outer values
  and joined back, which reads the outer relation twice.
- A relation that a plan reads twice and that may differ between evaluations [runs once beforehand](repeated-relations.md).
- An uncorrelated scalar subquery runs while binding and becomes a literal, so it prunes. It therefore also runs where
  PostgreSQL would never have evaluated it, so a data error becomes an expression that fails only when a row reaches it.
- Preparing and executing in one request share one snapshot and, without parameters, one bound query. That halves the catalog
  reads of a lookup. Describing against the local replica was rejected: `SELECT *` right after `ADD COLUMN` on another node would fail.
- `unnest` over a column first joined a table of (count, index) pairs, which needed no new operator but was limited to 256
  elements. A `Replicate` operator replaced it.
- Binding normalizes `NOT (y > 0)` and removes casts from comparisons, which hid group keys. Matching the negated key fixed
  only the first; keys are now wrapped while their enclosing expression is bound.
- A plan without a stored table runs on the coordinator outside admission control, so system tables answer under overload.

## Checking against PostgreSQL

275 queries with the recorded answers of PostgreSQL 15 run on a cluster in `PostgresConformanceTest`. About 34,000 random token
mutations of them were also run once on both systems; 7,500 were valid on both. They found two wrong answers, both fixed:

- A `FULL JOIN` with a filter that rejects NULL on the left kept its unmatched right rows.
- A query that was only described could be executed with NULL in place of a correlated `OFFSET` or series step.

The other differences were ties without a total order, the spacing of JSON text, the scale of decimals inside arrays, and a
string literal accepted as a column alias (now a syntax error).
