# N132: a large result row fails with 53000 on an idle node

**Found by.** A lead of an independent model tester, which the developer reproduced.

**How it showed.** On a node with 724 MiB of heap, a `string_agg` of 50 MB failed with "Other statements hold the query memory", although its
`length` succeeded. Clients retry that error, in vain.

**Cause.** Encoded rows had the priority of requests, which are refused once half of the pool is in use, even by their own query.

**Fix.** Rows may fill the pool as far as queries may. One that would not fit beside the node's largest query alone fails with `53200`.

**Test.** `PostgresServerTest.reportsNoOverloadForALargeRowBesideOneQuery`.

**Cost.** Unread rows of over 512 KiB can take 80% of the pool instead of 50%. The pool does not know which query is the row's own, so beside
another client's large query, such a row can get `53200` where a retry would succeed.

**Retest** (independent model tester, query execution). On an idle node with 756 MiB of heap, a string_agg of 40 MB was returned, and those of 80 to
200 MB failed with 53200, not 53000.
