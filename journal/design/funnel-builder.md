# A funnel builder and a lasting sign-in in the console

**Problem.** An analyst needed SQL for every funnel, and a reload asked for the password.
[docs/guide/console.md](../../docs/guide/console.md) describes the result.

## Decisions

These were reasoned; the alternatives were not built.

| Question | Chosen | Rejected |
|---|---|---|
| Content of a link | The form's names and values in the URL fragment, validated and compiled in the reader's browser | SQL with a read-only check, since a `SELECT` can call `pg_terminate_backend`; saved funnels in the catalog, which need owners and retention |
| Session | A token signed with `cluster.secret` over the user, the expiration time and the password's verifier | A map on each node, which fails behind a load balancer and after a restart; a catalog write for each sign-in. The cost: Sign out cannot revoke a copied token. |
| Storage of the token | Local storage | An HttpOnly cookie, which goes to every port of the host and cannot be deleted while the node hangs; session storage, with which each opened link asks for the password |
| Mode | `strict_once`, except that provably disjoint steps use the default mode | Always the default, in which "view, view" converts everybody |
| Time to convert | A second statement, after the counts | One statement: step times take the row path, about ten times the latency below |
| Breakdown | One funnel for each user and value, as the kernel groups | Attribution to the value at step 1, which `window_funnel` cannot return |

## Timing

Milliseconds per request as Chromium saw them, for three warm runs of a three-step funnel with three breakdown values. One query node in a 4-core test cluster on a busy
machine; generated rows, 20 for each user. Overall and breakdown statements run at the same time. Reuse of partial results was not disabled.

| Rows | Counts, overall and breakdown | Medians, overall and breakdown | User list | Timeline |
|---|---|---|---|---|
| 10,000 | 14 to 23 | 14 to 25 | 17 to 19 | 11 to 14 |
| 20 million | 24 to 115 | 357 to 705 | 20 to 54 | 10 to 13 |

The first breakdown by a BOOLEAN, DOUBLE and DATE column of the large table took 798, 563 and 192 ms.

## Checks

`FunnelBuilderTest`, `ConsoleTest` and `SessionTokensTest` cover it. An independent model tester compared 40 random funnels in Chromium with self-joins in DuckDB: counts, breakdowns (also NaN and NULL),
user lists and timelines were equal. Firefox, Safari and a real phone were not tried.

The builder was written before the console's writes became at-most-once, and was merged afterwards. One later test assumed that a reload signs out; it now ends the session instead.

Possible later: attribution of a breakdown to step 1, suggestions for map keys, paging of a timeline, and time zones other than UTC.
