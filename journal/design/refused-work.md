# Separating the fixes from the refused work

CI refused two submissions (25a2387 and 1d9efc5), each for one intermittent test. Their commits were lost. Their final tree survived and is
commit **451359f**, which 8e31969 keeps reachable without applying it. It mixes bug fixes with features and speed work in 1,273 files.

The fixes were taken from it module by module onto 48cf409. Each bug's file says what came from there. Row changes, views, grants, cursors,
COPY, JSON, secondary indexes, locality placement and the new scan kernels stayed out.

Code that fixes depend on, and that therefore came along:

| Code | Needed by |
|---|---|
| `TIMESTAMPTZ`, session time zones, intervals of three parts, `ALTER COLUMN TYPE` | A10 to A12 |
| The regular expression engine | A18 |
| Transactions for DDL | A8 |
| Spilling and the shared memory pool | B2, B3 |
| Cancellation across nodes, per-user limits | B4 |
| Store claims and catalog suspension | A1, A2 |
| Import history, `--columns` | A20, A25 |

Testing 451359f itself showed that several of its fixes had caused new bugs (N1, N3, N5, N9, N10, N15), and that B7 was only documented.
